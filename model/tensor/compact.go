package tensor

import (
	"encoding/binary"
	"iter"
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

	// expandedValueCount decoded values stay in the L1 cache.
	expandedValueCount = 4096

	// MinLargeParameterCount is the model size from which updates may be compact and downloads
	// have 16-bit weights. Below it, a device's transfers cost a server less than its connections.
	MinLargeParameterCount = 1 << 16
)

// AllowsCompact reports whether payloads may be compact.
func (f UpdateFormat) AllowsCompact() bool { return f.ParameterCount >= MinLargeParameterCount }

// getFactorBits is 4 in a private round, whose noise is thousands of times any rounding error.
func (f UpdateFormat) getFactorBits() int {
	if f.Charge > 0 {
		return 4
	}
	return 8
}

func (f UpdateFormat) getBlockLength() int { return 8 * factorByteCount / f.getFactorBits() }

func (f UpdateFormat) countBlocks(valueCount int) int {
	return (valueCount + f.getBlockLength() - 1) / f.getBlockLength()
}

// GetCompactPayloadSize returns the size of a result of CompactPayload. The size tells the two encodings apart.
func (f UpdateFormat) GetCompactPayloadSize() int {
	if !f.AllowsCompact() {
		return f.GetPayloadSize()
	}
	return f.GetPayloadSize() - quantizedSize*f.ParameterCount + CompactBlockSize*f.countBlocks(f.ParameterCount)
}

// CompactPayload returns the compact form of a plain payload, or plain itself unless f.AllowsCompact. The result passes
// CheckNorm. A block whose values fit its factors is exact, and any other is rounded without bias.
func (f UpdateFormat) CompactPayload(plain []byte, scaleExponent uint8) []byte {
	if !f.AllowsCompact() {
		return plain
	}
	values, digits := plain[:quantizedSize*f.ParameterCount], plain[quantizedSize*f.ParameterCount:]
	f.StatisticCount = 0
	compact, random := make([]byte, f.GetCompactPayloadSize()), newRoundingSource()
	fitNormBound(1, scaleExponent, func(scale float64) uint64 {
		rest := compact
		for block := range slices.Chunk(values, quantizedSize*f.getBlockLength()) {
			*(*[CompactBlockSize]byte)(rest) = encodeBlock(block, scale, f.getFactorBits(), random)
			rest = rest[CompactBlockSize:]
		}
		return f.computeSquaredNorm([][]byte{compact})
	})
	return append(compact, digits...)
}

func encodeBlock(values []byte, scale float64, factorBits int, random *rand.PCG) (out [CompactBlockSize]byte) {
	count, maxMagnitude, maxFactor := len(values)/quantizedSize, int64(1), int64(1)<<(factorBits-1)-1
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
		out[quantizedSize+i%factorByteCount] |= byte(factor&(2*maxFactor+1)) << (i / factorByteCount * factorBits)
	}
	return out
}

// iterateValues yields the index of a value, and little-endian int16 values from there, which are valid until the
// next iteration. No run has both parameters and digits. The parts must add up to one of the two payload sizes.
func (f UpdateFormat) iterateValues(parts [][]byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		size := 0
		for _, part := range parts {
			size += len(part)
		}
		var expanded []byte
		if size != f.GetPayloadSize() {
			expanded = make([]byte, quantizedSize*expandedValueCount)
		}
		index := 0
		for _, part := range parts {
			for len(part) > 0 {
				values, consumedSize := part, len(part)
				if remainingCount := f.ParameterCount - index; remainingCount > 0 {
					consumedSize = min(len(part), quantizedSize*remainingCount)
					if expanded != nil {
						blockCount := min(len(part)/CompactBlockSize, expandedValueCount/f.getBlockLength(), f.countBlocks(remainingCount))
						values, consumedSize = expanded[:quantizedSize*f.getBlockLength()*blockCount], CompactBlockSize*blockCount
						expandBlocks(values, part[:consumedSize], f.getFactorBits())
					}
					values = values[:min(len(values), quantizedSize*remainingCount)]
				}
				if consumedSize == 0 {
					panic("tensor: payload is not split at a multiple of CompactBlockSize")
				}
				if !yield(index, values) {
					return
				}
				index, part = index+len(values)/quantizedSize, part[consumedSize:]
			}
		}
	}
}
