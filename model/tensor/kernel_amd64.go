//go:build !purego

package tensor

import "golang.org/x/sys/cpu"

const (
	// blockValueCount is the number of int16 values in one iteration of a vector kernel.
	blockValueCount = 16
	// maxCallValueCount bounds one call to about 50 µs. The runtime cannot
	// preempt assembly, so a longer call would delay a garbage collection.
	maxCallValueCount = 1 << 16
)

// addScaledAVX2 requires that len(sum) is a positive multiple of blockValueCount.
//
//go:noescape
func addScaledAVX2(sum []int64, payload []byte, weight int32)

// addToTotalsAVX2 requires that len(totals) is a positive multiple of blockValueCount.
//
//go:noescape
func addToTotalsAVX2(totals []int32, payload []byte)

// sumSquaresAVX2 requires a positive multiple of blockValueCount values.
//
//go:noescape
func sumSquaresAVX2(payload []byte) uint64

// expandBlocksAVX2 requires a positive number of whole blocks.
//
//go:noescape
func expandBlocksAVX2(values, blocks []byte)

// expandNibbleBlocksAVX2 is expandBlocksAVX2 for factors of 4 bits.
//
//go:noescape
func expandNibbleBlocksAVX2(values, blocks []byte)

// addTotalsAVX2 requires that len(totals) is a positive multiple of blockValueCount.
//
//go:noescape
func addTotalsAVX2(sum []int64, totals []int32)

// addBlocksToTotalsAVX2 requires a positive number of whole blocks.
//
//go:noescape
func addBlocksToTotalsAVX2(totals []int32, blocks []byte)

// sumBlockSquaresAVX2 requires a positive number of whole blocks.
//
//go:noescape
func sumBlockSquaresAVX2(blocks []byte) uint64

func computeCallValueCount(valueCount int) int {
	return min(valueCount&^(blockValueCount-1), maxCallValueCount)
}

func addScaled(sum []int64, payload []byte, weight int64) {
	for cpu.X86.HasAVX2 && weight == int64(int32(weight)) && len(sum) >= blockValueCount {
		count := computeCallValueCount(len(sum))
		addScaledAVX2(sum[:count], payload[:quantizedSize*count], int32(weight))
		sum, payload = sum[count:], payload[quantizedSize*count:]
	}
	addScaledPortable(sum, payload, weight)
}

func addToTotals(totals []int32, payload []byte) {
	if count := computeCallValueCount(len(totals)); cpu.X86.HasAVX2 && count > 0 {
		addToTotalsAVX2(totals[:count], payload[:quantizedSize*count])
		totals, payload = totals[count:], payload[quantizedSize*count:]
	}
	addToTotalsPortable(totals, payload)
}

func sumSquares(payload []byte) (total uint64) {
	for cpu.X86.HasAVX2 && len(payload) >= quantizedSize*blockValueCount {
		size := quantizedSize * computeCallValueCount(len(payload)/quantizedSize)
		total += sumSquaresAVX2(payload[:size])
		payload = payload[size:]
	}
	return total + sumSquaresPortable(payload)
}

func expandBlocks(values, blocks []byte, factorBits int) {
	blockCount := len(blocks) / CompactBlockSize
	values, blocks = values[:quantizedSize*8*factorByteCount/factorBits*blockCount], blocks[:CompactBlockSize*blockCount]
	switch {
	case !cpu.X86.HasAVX2 || blockCount == 0:
		expandBlocksPortable(values, blocks, factorBits)
	case factorBits == 8:
		expandBlocksAVX2(values, blocks)
	default:
		expandNibbleBlocksAVX2(values, blocks)
	}
}

func addTotals(sum []int64, totals []int32) {
	if count := computeCallValueCount(len(totals)); cpu.X86.HasAVX2 && count > 0 {
		addTotalsAVX2(sum[:count], totals[:count])
		sum, totals = sum[count:], totals[count:]
	}
	addTotalsPortable(sum, totals)
}

func addBlocksToTotals(totals []int32, blocks []byte) {
	if blockCount := len(blocks) / CompactBlockSize; cpu.X86.HasAVX2 && blockCount > 0 {
		addBlocksToTotalsAVX2(totals[:factorByteCount*blockCount], blocks[:CompactBlockSize*blockCount])
	} else {
		addBlocksToTotalsPortable(totals, blocks)
	}
}

func sumBlockSquares(blocks []byte) uint64 {
	if blockCount := len(blocks) / CompactBlockSize; cpu.X86.HasAVX2 && blockCount > 0 {
		return sumBlockSquaresAVX2(blocks[:CompactBlockSize*blockCount])
	}
	return sumBlockSquaresPortable(blocks)
}
