package tensor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
)

// A packed Sum is a sequence of blocks of packedBlockLength values, of which the last may be
// shorter. A block has a byte with a width, a byte with a shift, and then each value divided by
// 2^shift, in width bits of two's complement. The bits fill little-endian 64-bit words from the lowest.
//
// The difference of two sums by a few updates packs into about as many bits as one update has.
const (
	packedBlockLength = 256
	packedHeaderSize  = 2
	wordSize          = 8
)

func getPackedSize(valueCount int, width byte) int {
	return (valueCount*int(width) + 63) / 64 * wordSize
}

func measureBlock(block Sum) (width, shift byte) {
	var setBits, magnitudeBits uint64
	for _, value := range block {
		setBits |= uint64(value)
		magnitudeBits |= uint64(value ^ value>>63)
	}
	if setBits == 0 {
		return 0, 0
	}
	shift = byte(bits.TrailingZeros64(setBits))
	return byte(bits.Len64(magnitudeBits>>shift)) + 1, shift
}

// PackValues returns the packed encoding of s.
func (s Sum) PackValues() []byte {
	chunks := make([][]byte, len(s)/chunkLength+1)
	_ = processChunks(len(s), func(start, end int) error {
		chunks[start/chunkLength] = s[start:end].packBlocks()
		return nil
	})
	return bytes.Join(chunks, nil)
}

func (s Sum) packBlocks() (packed []byte) {
	for block := range slices.Chunk(s, packedBlockLength) {
		width, shift := measureBlock(block)
		if packed == nil {
			packed = make([]byte, 0, packedHeaderSize+getPackedSize(len(s), width+1))
		}
		if packed = append(packed, width, shift); width == 0 {
			continue
		}
		var word uint64
		var bitCount byte
		mask := ^uint64(0) >> (64 - width)
		for _, value := range block {
			field := uint64(value>>(shift&63)) & mask
			word |= field << (bitCount & 63)
			if bitCount += width; bitCount >= 64 {
				bitCount -= 64
				packed, word = binary.LittleEndian.AppendUint64(packed, word), field>>(width-bitCount)
			}
		}
		if bitCount > 0 {
			packed = binary.LittleEndian.AppendUint64(packed, word)
		}
	}
	return packed
}

// AddPacked adds factor times the result of PackValues. After an error, s is undefined.
func (s Sum) AddPacked(packed []byte, factor int64) error {
	rest := packed
	for block := range slices.Chunk(s, packedBlockLength) {
		if len(rest) < packedHeaderSize || rest[0] > 64 || len(rest) < packedHeaderSize+getPackedSize(len(block), rest[0]) {
			return fmt.Errorf("packed sum of %d values has an invalid block at byte %d", len(s), len(packed)-len(rest))
		}
		if width := rest[0]; width > 0 {
			addPackedBlock(block, rest[packedHeaderSize:], width, factor<<rest[1])
		}
		rest = rest[packedHeaderSize+getPackedSize(len(block), rest[0]):]
	}
	if len(rest) > 0 {
		return fmt.Errorf("packed sum of %d values has %d trailing bytes", len(s), len(rest))
	}
	return nil
}

func addPackedBlock(block Sum, words []byte, width byte, factor int64) {
	var word uint64
	var bitCount byte
	unusedCount := (64 - width) & 63
	for i := range block {
		field := word
		if bitCount < width {
			word, words = binary.LittleEndian.Uint64(words), words[wordSize:]
			field |= word << (bitCount & 63)
			word, bitCount = word>>(width-bitCount), bitCount+64-width
		} else {
			word, bitCount = word>>(width&63), bitCount-width
		}
		block[i] += factor * (int64(field<<unusedCount) >> unusedCount)
	}
}
