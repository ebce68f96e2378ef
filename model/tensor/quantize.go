package tensor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	// MaxQuantized is the L2 norm, in quantization steps, of an update at the clip norm.
	MaxQuantized = math.MaxInt16

	maxSquaredNorm = MaxQuantized * MaxQuantized
	quantizedSize  = 2
)

// computeMaxSquaredNorm returns the squared clip norm in steps of the given exponent.
// From an exponent of 16 on, that is beyond the norm of any payload.
func computeMaxSquaredNorm(scaleExponent uint8) uint64 {
	return maxSquaredNorm << (2 * min(scaleExponent, 16))
}

func computeNorm(values []float32) float64 {
	var squaredNorm float64
	for _, value := range values {
		squaredNorm += float64(value) * float64(value)
	}
	return math.Sqrt(squaredNorm)
}

// quantizeValues clips values to the L2 norm clipNorm, and returns them as little-endian int16 at
// the largest scale exponent at which they fit. It rounds up with a probability equal to
// the fractional part, so the result has no bias.
func (r Rounder) quantizeValues(values []float32, clipNorm float64, maxScaleExponent uint8) (payload []byte, scaleExponent uint8, err error) {
	norm := computeNorm(values)
	if math.IsNaN(norm) || math.IsInf(norm, 0) {
		return nil, 0, errors.New("update contains a NaN or an infinity")
	}
	payload = make([]byte, quantizedSize*len(values))
	if norm == 0 {
		return payload, 0, nil
	}
	// Without the sign bit, floats have the order of their bits.
	var maxBits uint32
	for _, value := range values {
		maxBits = max(maxBits, math.Float32bits(value)&math.MaxInt32)
	}
	scale := MaxQuantized / max(norm, clipNorm)
	for scaleExponent < maxScaleExponent && 2*scale*float64(math.Float32frombits(maxBits)) <= MaxQuantized {
		scale, scaleExponent = 2*scale, scaleExponent+1
	}
	random := r.getSource()
	fitNormBound(scale, scaleExponent, func(scale float64) uint64 {
		for i, value := range values {
			binary.LittleEndian.PutUint16(payload[quantizedSize*i:], uint16(roundRandomly(float64(value)*scale, MaxQuantized, random)))
		}
		return sumSquares(payload)
	})
	return payload, scaleExponent, nil
}

// Rounder encodes payloads. Its zero value rounds with a new random seed each time, as the functions of the same names do.
type Rounder struct {
	// Source, unless nil, makes the payloads reproducible. Two updates must not get the same numbers, or their errors add up.
	Source *rand.PCG
}

func (r Rounder) getSource() *rand.PCG {
	if r.Source != nil {
		return r.Source
	}
	return rand.NewPCG(rand.Uint64(), rand.Uint64())
}

func roundRandomly(value float64, maxMagnitude int64, random *rand.PCG) int64 {
	rounded := (int64(value*(1<<32)) + int64(random.Uint64()>>32)) >> 32
	return max(-maxMagnitude, min(rounded, maxMagnitude))
}

// fitNormBound calls roundValues with decreasing scales until the squared norm that it returns is within the bound,
// which rounding can exceed. Each retry doubles the margin, so the loop ends at the latest when the scale reaches 0.
func fitNormBound(scale float64, scaleExponent uint8, roundValues func(scale float64) uint64) {
	bound := computeMaxSquaredNorm(scaleExponent)
	for margin := 0x1p-15; ; margin *= 2 {
		squaredNorm := roundValues(scale)
		if squaredNorm <= bound {
			return
		}
		scale *= math.Sqrt(float64(bound)/float64(squaredNorm)) * (1 - margin)
	}
}

func checkClipNorm(clipNorm float64) error {
	if !(clipNorm > 0) || math.IsInf(clipNorm, 0) {
		return fmt.Errorf("clip norm is %v, expected a positive finite number", clipNorm)
	}
	return nil
}
