package tensor

import (
	"iter"
	"sync"
)

// windowLength values stay in the L1 cache, both decoded and as int32 totals. It is a multiple of each block length.
const windowLength = 4096

type windowBuffer struct {
	values [quantizedSize * windowLength]byte
	totals [windowLength]int32
}

var windowBuffers = sync.Pool{New: func() any { return new(windowBuffer) }}

// payloadReader decodes a plain or compact payload that is split at multiples of CompactBlockSize.
type payloadReader struct {
	// part is the unread rest of the part that precedes laterParts.
	part                             []byte
	laterParts                       [][]byte
	index, parameterCount, valueBits int
}

// newPayloadReader requires that the parts add up to a valid payload size.
func (f UpdateFormat) newPayloadReader(parts [][]byte) payloadReader {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	return payloadReader{laterParts: parts, parameterCount: f.ParameterCount, valueBits: f.findValueBits(size)}
}

// readBlocks is readValues for undecoded blocks of 8-bit factors without padding. It returns none if the next value is in no such block.
func (r *payloadReader) readBlocks() (index int, blocks []byte) {
	if r.valueBits != 8 || r.index >= r.parameterCount {
		return r.index, nil
	}
	r.skipEmptyParts()
	blockCount := min(len(r.part)/CompactBlockSize, min(windowLength-r.index%windowLength, r.parameterCount-r.index)/factorByteCount)
	index, blocks = r.index, r.part[:CompactBlockSize*blockCount]
	r.index, r.part = index+factorByteCount*blockCount, r.part[len(blocks):]
	return index, blocks
}

// skipToLastParameter moves a new reader to the last parameter, or to the start of its block.
func (r *payloadReader) skipToLastParameter() {
	r.index = r.parameterCount - 1
	offset := quantizedSize * r.index
	if r.valueBits < 16 {
		blockIndex := r.index / getBlockLength(r.valueBits)
		r.index, offset = blockIndex*getBlockLength(r.valueBits), blockIndex*CompactBlockSize
	}
	for ; offset >= len(r.laterParts[0]); r.laterParts = r.laterParts[1:] {
		offset -= len(r.laterParts[0])
	}
	r.part, r.laterParts = r.laterParts[0][offset:], r.laterParts[1:]
}

func (r *payloadReader) skipEmptyParts() {
	for len(r.part) == 0 {
		r.part, r.laterParts = r.laterParts[0], r.laterParts[1:]
	}
}

// readValues returns the index of the next value, and little-endian int16 values from there, which may alias
// buffer. They are within one window, and are either all parameters or all digits.
func (r *payloadReader) readValues(buffer *windowBuffer) (index int, values []byte) {
	r.skipEmptyParts()
	index, maxCount := r.index, windowLength-r.index%windowLength
	if index < r.parameterCount {
		maxCount = min(maxCount, r.parameterCount-index)
	}
	values, consumedSize := r.part, min(len(r.part), quantizedSize*maxCount)
	if index < r.parameterCount && r.valueBits < 16 {
		blockCount := min(len(r.part)/CompactBlockSize, countBlocks(maxCount, r.valueBits))
		values, consumedSize = buffer.values[:quantizedSize*getBlockLength(r.valueBits)*blockCount], CompactBlockSize*blockCount
		expandBlocks(values, r.part[:consumedSize], r.valueBits)
	}
	if consumedSize == 0 {
		panic("tensor: payload is not split at a multiple of CompactBlockSize")
	}
	values = values[:min(len(values), quantizedSize*maxCount)]
	r.index, r.part = index+len(values)/quantizedSize, r.part[consumedSize:]
	return index, values
}

// iterateValues yields each result of payloadReader.readValues, which is valid until the next iteration.
func (f UpdateFormat) iterateValues(parts [][]byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		buffer := windowBuffers.Get().(*windowBuffer)
		defer windowBuffers.Put(buffer)
		for reader := f.newPayloadReader(parts); reader.index < f.countValues(); {
			if !yield(reader.readValues(buffer)) {
				return
			}
		}
	}
}
