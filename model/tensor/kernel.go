package tensor

import "encoding/binary"

func readQuantized(payload []byte, index int) int64 {
	return int64(int16(binary.LittleEndian.Uint16(payload[quantizedSize*index:])))
}

// The portable kernels define the results that the vector kernels reproduce.

func addScaledPortable(sum []int64, payload []byte, weight int64) {
	for i := range sum {
		sum[i] += weight * readQuantized(payload, i)
	}
}

func addToTotalsPortable(totals []int32, payload []byte) {
	for i := range totals {
		totals[i] += int32(readQuantized(payload, i))
	}
}

func sumSquaresPortable(payload []byte) (total uint64) {
	for ; len(payload) >= quantizedSize; payload = payload[quantizedSize:] {
		value := int64(int16(binary.LittleEndian.Uint16(payload)))
		total += uint64(value * value)
	}
	return total
}

func expandBlocksPortable(values, blocks []byte, factorBits int) {
	for ; len(blocks) > 0; blocks = blocks[CompactBlockSize:] {
		step := binary.LittleEndian.Uint16(blocks)
		for endBit := factorBits; endBit <= 8; endBit, values = endBit+factorBits, values[quantizedSize*factorByteCount:] {
			for i, factors := range blocks[quantizedSize:CompactBlockSize] {
				binary.LittleEndian.PutUint16(values[quantizedSize*i:], step*uint16(int8(factors<<(8-endBit))>>(8-factorBits)))
			}
		}
	}
}

func addTotalsPortable(sum []int64, totals []int32) {
	for i, total := range totals {
		sum[i] += int64(total)
	}
}

// The block kernels take whole blocks of 8-bit factors.

func addBlocksToTotalsPortable(totals []int32, blocks []byte) {
	var values [quantizedSize * factorByteCount]byte
	for ; len(blocks) > 0; totals, blocks = totals[factorByteCount:], blocks[CompactBlockSize:] {
		expandBlocksPortable(values[:], blocks[:CompactBlockSize], 8)
		addToTotalsPortable(totals[:factorByteCount], values[:])
	}
}

func sumBlockSquaresPortable(blocks []byte) (total uint64) {
	var values [quantizedSize * factorByteCount]byte
	for ; len(blocks) > 0; blocks = blocks[CompactBlockSize:] {
		expandBlocksPortable(values[:], blocks[:CompactBlockSize], 8)
		total += sumSquaresPortable(values[:])
	}
	return total
}
