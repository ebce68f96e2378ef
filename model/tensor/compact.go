package tensor

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
)

// A compact payload encodes int16 values in fewer bytes than a plain one. Each block has an int16 step
// and signed factors, and a value is their product in 16-bit arithmetic. Any bytes are thus a valid
// encoding, and the norm bound and the sum apply to the decoded values. Factors of 4 bits fill the low
// halves of the block's bytes, and then the high halves. The last block is padded. The values
// that are not parameters follow it as int16.
const (
	factorByteCount = 128
	// CompactBlockSize is the size of a block in bytes. A payload may be split into parts at its multiples.
	CompactBlockSize = quantizedSize + factorByteCount

	// MinLargeParameterCount is the model size from which a study without noise has compact updates and
	// 16-bit downloads. Below it, a device's transfers cost a server less than its connections.
	MinLargeParameterCount = 1 << 16
	// minPrivateValueCount is the size from which a private study rounds an update or a tensor. Less fits a packet anyway.
	minPrivateValueCount = 256
)

// AllowsCompact reports whether payloads may be compact.
func (f UpdateFormat) AllowsCompact() bool {
	return !f.IsQuery && (f.ParameterCount >= MinLargeParameterCount || f.Charge > 0 && f.ParameterCount >= minPrivateValueCount)
}

// findValueBits returns the bits per parameter of a payload, or 0 if payloadSize is invalid.
// Only devices of cluster version 2 send 4 bits, whose rounding takes up to a tenth of the squared norm bound.
func (f UpdateFormat) findValueBits(payloadSize int) int {
	switch {
	case payloadSize == f.GetPayloadSize():
		return 16
	case payloadSize == f.GetCompactPayloadSize():
		return 8
	case payloadSize == f.computeCompactSize(4) && f.Charge > 0 && f.ParameterCount >= MinLargeParameterCount:
		return 4
	}
	return 0
}

// IsValidPayloadSize reports whether a plain or compact payload has payloadSize bytes.
func (f UpdateFormat) IsValidPayloadSize(payloadSize int) bool {
	return f.findValueBits(payloadSize) > 0
}

func getBlockLength(factorBits int) int { return 8 * factorByteCount / factorBits }

func countBlocks(valueCount, factorBits int) int {
	return (valueCount + getBlockLength(factorBits) - 1) / getBlockLength(factorBits)
}

func (f UpdateFormat) computeCompactSize(factorBits int) int {
	return f.GetPayloadSize() - quantizedSize*f.ParameterCount + CompactBlockSize*countBlocks(f.ParameterCount, factorBits)
}

// GetCompactPayloadSize returns the size of a result of CompactPayload. The size tells the encodings apart.
func (f UpdateFormat) GetCompactPayloadSize() int {
	if !f.AllowsCompact() {
		return f.GetPayloadSize()
	}
	return f.computeCompactSize(8)
}

// CompactPayload returns the compact form of a plain payload, or plain itself unless f.AllowsCompact. The result passes
// CheckNorm. A block whose values fit its factors is exact, and any other is rounded without bias. The rounding
// variance counts toward the norm, so an update at the bound is first scaled down, typically by 0.02%.
func (f UpdateFormat) CompactPayload(plain []byte, scaleExponent uint8) []byte {
	return Rounder{}.CompactPayload(f, plain, scaleExponent)
}

// CompactPayload is the method of f with r's random numbers.
func (r Rounder) CompactPayload(f UpdateFormat, plain []byte, scaleExponent uint8) []byte {
	if !f.AllowsCompact() {
		return plain
	}
	values, digits := plain[:quantizedSize*f.ParameterCount], plain[quantizedSize*f.ParameterCount:]
	f.StatisticCount = 0
	compact, random := make([]byte, f.GetCompactPayloadSize()), r.getSource()
	fitNormBound(1, scaleExponent, func(scale float64) uint64 {
		rest := compact
		for block := range slices.Chunk(values, quantizedSize*factorByteCount) {
			*(*[CompactBlockSize]byte)(rest) = encodeBlock(block, scale, random)
			rest = rest[CompactBlockSize:]
		}
		return f.computeSquaredNorm([][]byte{compact})
	})
	return append(compact, digits...)
}

func encodeBlock(values []byte, scale float64, random *rand.PCG) (out [CompactBlockSize]byte) {
	const maxFactor = math.MaxInt8
	count, maxMagnitude := len(values)/quantizedSize, int64(1)
	for i := range count {
		value := readQuantized(values, i)
		maxMagnitude = max(maxMagnitude, value, -value)
	}
	step := min((maxMagnitude+maxFactor-1)/maxFactor, MaxQuantized/maxFactor)
	binary.LittleEndian.PutUint16(out[:], uint16(step))
	scale /= float64(step)
	for i := range count {
		factor := readQuantized(values, i)
		if scale != 1 {
			factor = roundRandomly(float64(factor)*scale, maxFactor, random)
		}
		out[quantizedSize+i] = byte(factor)
	}
	return out
}
