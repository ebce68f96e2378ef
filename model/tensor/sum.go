package tensor

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const (
	sumValueSize = 8
	// maxSumWeight is the total of the multipliers up to which a Sum cannot overflow.
	maxSumWeight = 1 << 48
)

// Sum is the weighted sum of quantized updates, one value per int16 of their payloads.
// Integer arithmetic is exact, so the order of additions is irrelevant and
// subtracting an update leaves no residue.
type Sum []int64

// AddUpdate adds weight times the update in payload. A negative weight subtracts.
// payload needs no alignment. AddUpdate panics unless it has one int16 per value of s.
func (s Sum) AddUpdate(payload []byte, weight int64) {
	if len(payload) != quantizedSize*len(s) {
		panic(fmt.Sprintf("tensor: payload has %d bytes, expected %d", len(payload), quantizedSize*len(s)))
	}
	addScaled(s, payload, weight)
}

// AppendEncoding appends s as little-endian int64 values.
func (s Sum) AppendEncoding(out []byte) []byte {
	out = slices.Grow(out, sumValueSize*len(s))
	for _, value := range s {
		out = binary.LittleEndian.AppendUint64(out, uint64(value))
	}
	return out
}

// MergeEncoding adds a Sum that AppendEncoding encoded. After an error, s is unchanged.
func (s Sum) MergeEncoding(encoded []byte) error { return s.addEncoding(encoded, 1) }

func (s Sum) addEncoding(encoded []byte, factor int64) error {
	if len(encoded) != sumValueSize*len(s) {
		return fmt.Errorf("encoded sum has %d bytes, expected %d", len(encoded), sumValueSize*len(s))
	}
	for i := range s {
		s[i] += int64(binary.LittleEndian.Uint64(encoded[sumValueSize*i:])) * factor
	}
	return nil
}
