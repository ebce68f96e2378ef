package tensor

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
)

const (
	// MaxQuantized is the L2 norm, in quantization steps, of an update at the clip norm.
	MaxQuantized = math.MaxInt16

	maxSquaredNorm = MaxQuantized * MaxQuantized
	quantizedSize  = 2
)

// QuantizeDelta clips delta to the L2 norm clipNorm and rounds it to the nearest
// multiples of clipNorm / MaxQuantized. It returns one little-endian int16 per
// value. The result always passes CheckNorm.
func QuantizeDelta(delta []float32, clipNorm float64) ([]byte, error) {
	if err := checkClipNorm(clipNorm); err != nil {
		return nil, err
	}
	var squaredNorm float64
	for _, value := range delta {
		squaredNorm += float64(float64(value) * float64(value))
	}
	if math.IsNaN(squaredNorm) || math.IsInf(squaredNorm, 0) {
		return nil, errors.New("update contains a NaN or an infinity")
	}
	payload := make([]byte, quantizedSize*len(delta))
	if squaredNorm == 0 {
		return payload, nil
	}
	// Rounding can lift a clipped update above the bound. Each retry doubles
	// the margin, so the loop ends at the latest when the scale reaches 0.
	scale := MaxQuantized / max(math.Sqrt(squaredNorm), clipNorm)
	for margin := 0x1p-15; ; margin *= 2 {
		for i, value := range delta {
			binary.LittleEndian.PutUint16(payload[quantizedSize*i:], uint16(int16(math.RoundToEven(float64(value)*scale))))
		}
		rounded := sumSquares(payload)
		if rounded <= maxSquaredNorm {
			return payload, nil
		}
		scale *= math.Sqrt(maxSquaredNorm/float64(rounded)) * (1 - margin)
	}
}

// CheckNorm reports whether payload is a sequence of little-endian int16
// values with an L2 norm of at most MaxQuantized.
func CheckNorm(payload []byte) bool {
	return len(payload)%quantizedSize == 0 && sumSquares(payload) <= maxSquaredNorm
}

func checkClipNorm(clipNorm float64) error {
	if !(clipNorm > 0) || math.IsInf(clipNorm, 0) {
		return fmt.Errorf("clip norm is %v, expected a positive finite number", clipNorm)
	}
	return nil
}
