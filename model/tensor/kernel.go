package tensor

import "encoding/binary"

// The portable kernels define the results that the vector kernels reproduce.

func addScaledPortable(sum []int64, payload []byte, weight int64) {
	for i := range sum {
		sum[i] += weight * int64(int16(binary.LittleEndian.Uint16(payload[quantizedSize*i:])))
	}
}

func sumSquaresPortable(payload []byte) (total uint64) {
	for ; len(payload) >= quantizedSize; payload = payload[quantizedSize:] {
		value := int64(int16(binary.LittleEndian.Uint16(payload)))
		total += uint64(value * value)
	}
	return total
}
