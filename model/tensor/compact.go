package tensor

import (
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"slices"
)

// A compact payload encodes the same int16 values as a plain one in half the bytes. Each block has an
// int16 step and compactBlockLength int8 factors, and a value is their product in 16-bit arithmetic.
// Any bytes are thus a valid encoding, and the norm bound and the sum apply to the decoded values.
// The last block is padded. The digits of statistics follow it as int16.
const (
	compactBlockLength = 128
	// CompactBlockSize is the size of a block in bytes. A payload may be split into parts at its multiples.
	CompactBlockSize = quantizedSize + compactBlockLength

	maxCompactFactor = 127
	maxCompactStep   = MaxQuantized / maxCompactFactor
	// expandedBlockCount decoded blocks stay in the L1 cache.
	expandedBlockCount = 64

	// MinLargeParameterCount is the model size from which updates may be compact and downloads
	// have 16-bit weights. Below it, a device's transfers cost a server less than its connections.
	MinLargeParameterCount = 1 << 16
)

// AllowsCompact reports whether payloads may be compact.
func (f UpdateFormat) AllowsCompact() bool { return f.ParameterCount >= MinLargeParameterCount }

func countCompactBlocks(valueCount int) int {
	return (valueCount + compactBlockLength - 1) / compactBlockLength
}

// GetCompactPayloadSize returns the size of a result of CompactPayload. The size tells the two encodings apart.
func (f UpdateFormat) GetCompactPayloadSize() int {
	if !f.AllowsCompact() {
		return f.GetPayloadSize()
	}
	return f.GetPayloadSize() - quantizedSize*f.ParameterCount + CompactBlockSize*countCompactBlocks(f.ParameterCount)
}

// CompactPayload returns the compact form of a plain payload, or plain itself unless f.AllowsCompact. The result passes
// CheckNorm. Blocks without a magnitude above 127 are exact. The others are rounded
// without bias, with a variance below 1% of their squared norm.
func (f UpdateFormat) CompactPayload(plain []byte, scaleExponent uint8) []byte {
	if !f.AllowsCompact() {
		return plain
	}
	values, digits := plain[:quantizedSize*f.ParameterCount], plain[quantizedSize*f.ParameterCount:]
	f.StatisticCount = 0
	compact, random := make([]byte, f.GetCompactPayloadSize()), newRoundingSource()
	fitNormBound(1, scaleExponent, func(scale float64) uint64 {
		rest := compact
		for block := range slices.Chunk(values, quantizedSize*compactBlockLength) {
			encodeBlock((*[CompactBlockSize]byte)(rest), block, scale, random)
			rest = rest[CompactBlockSize:]
		}
		return f.computeSquaredNorm([][]byte{compact})
	})
	return append(compact, digits...)
}

func encodeBlock(out *[CompactBlockSize]byte, values []byte, scale float64, random *rand.PCG) {
	count, maxMagnitude := len(values)/quantizedSize, int64(1)
	for i := range count {
		value := readQuantized(values, i)
		maxMagnitude = max(maxMagnitude, value, -value)
	}
	step := min((maxMagnitude+maxCompactFactor-1)/maxCompactFactor, maxCompactStep)
	binary.LittleEndian.PutUint16(out[:], uint16(step))
	scale /= float64(step)
	for i := range count {
		factor := readQuantized(values, i)
		if scale != 1 {
			factor = roundRandomly(float64(factor)*scale, maxCompactFactor, random)
		}
		out[quantizedSize+i] = byte(factor)
	}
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
			expanded = make([]byte, quantizedSize*compactBlockLength*expandedBlockCount)
		}
		index := 0
		for _, part := range parts {
			for len(part) > 0 {
				values, consumedSize := part, len(part)
				if remainingCount := f.ParameterCount - index; remainingCount > 0 {
					consumedSize = min(len(part), quantizedSize*remainingCount)
					if expanded != nil {
						blockCount := min(len(part)/CompactBlockSize, expandedBlockCount, countCompactBlocks(remainingCount))
						values, consumedSize = expanded[:quantizedSize*compactBlockLength*blockCount], CompactBlockSize*blockCount
						expandBlocks(values, part[:consumedSize])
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
