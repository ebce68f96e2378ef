package retention

import (
	"bytes"
	"sync"
)

// heapBlocks serves Buffers while the store's budget is used up.
var heapBlocks = sync.Pool{New: func() any { return new([BlockSize]byte) }}

// Buffer is the payload of one upload. It is received into the store's blocks, so that
// a Log can retain it without a copy. It is not safe for concurrent use.
type Buffer struct {
	store *Store
	parts [][]byte
	size  int
	// borrowedCount is the number of leading parts that belong to the store's budget.
	borrowedCount int
}

// NewBuffer returns an empty buffer, which the caller must release.
func (s *Store) NewBuffer() *Buffer { return &Buffer{store: s} }

// WrapBytes returns a buffer that aliases parts. It must be neither extended nor released.
func WrapBytes(parts ...[]byte) *Buffer {
	buffer := &Buffer{parts: parts}
	for _, part := range parts {
		buffer.size += len(part)
	}
	return buffer
}

// AppendPart extends the buffer by size bytes, at most BlockSize. The caller must overwrite all of the result.
func (b *Buffer) AppendPart(size int) []byte {
	var block []byte
	if b.borrowedCount == len(b.parts) {
		block = b.store.allocateBlock()
	}
	if block != nil {
		b.borrowedCount++
	} else {
		block = heapBlocks.Get().(*[BlockSize]byte)[:]
	}
	b.parts, b.size = append(b.parts, block[:size]), b.size+size
	return block[:size]
}

// GetParts returns the content.
func (b *Buffer) GetParts() [][]byte { return b.parts }

// GetSize returns the number of bytes in all parts.
func (b *Buffer) GetSize() int { return b.size }

// ReleaseBlocks frees the buffer's memory, unless a Log has taken it.
func (b *Buffer) ReleaseBlocks() {
	if b.store != nil {
		b.store.releaseBlocks(b.parts[:b.borrowedCount])
		for _, part := range b.parts[b.borrowedCount:] {
			heapBlocks.Put((*[BlockSize]byte)(part[:BlockSize]))
		}
	}
	*b = Buffer{}
}

// Entry locates one payload in a Log.
type Entry struct {
	// parts is nil for a payload that was copied to offset.
	parts  [][]byte
	offset int64
	size   int
}

// FindStableParts returns the payload of an entry that is in memory, and was not split by its copy.
// Unlike the result of ReadEntry, it is valid until the log is released.
func (l *Log) FindStableParts(entry Entry) (parts [][]byte, isFound bool) {
	if entry.parts != nil {
		return entry.parts, true
	}
	index, start := int(entry.offset/BlockSize), int(entry.offset%BlockSize)
	block := l.getBlock(index)
	if start+entry.size > len(block) || index == len(l.blocks) && l.hasHeapTail {
		return nil, false
	}
	return [][]byte{block[start : start+entry.size]}, true
}

// RetainBuffer takes the blocks of a buffer that is within the budget, and copies any other.
// The buffer stays readable until it or the log is released.
func (l *Log) RetainBuffer(buffer *Buffer) (Entry, error) {
	if buffer.store == l.store && buffer.borrowedCount == len(buffer.parts) {
		l.borrowed, buffer.store = append(l.borrowed, buffer.parts...), nil
		return Entry{parts: buffer.parts}, nil
	}
	entry := Entry{offset: l.getSize(), size: buffer.size}
	for _, part := range buffer.parts {
		if _, err := l.appendBytes(part); err != nil {
			return Entry{}, err
		}
	}
	return entry, nil
}

// EraseEntry overwrites the parts of a payload that are in memory. Its space is freed with the log.
func (l *Log) EraseEntry(entry Entry) {
	for _, part := range entry.parts {
		clear(part)
	}
	for offset, end := entry.offset, entry.offset+int64(entry.size); offset < end; offset += BlockSize - offset%BlockSize {
		if block := l.getBlock(int(offset / BlockSize)); block != nil {
			clear(block[offset%BlockSize : min(offset%BlockSize+end-offset, BlockSize)])
		}
	}
}

// ReadEntry returns a retained payload, either whole or in its original parts. It is valid until the next call on l.
func (l *Log) ReadEntry(entry Entry) ([][]byte, error) {
	if entry.parts != nil {
		return entry.parts, nil
	}
	if len(l.readBuffer) < entry.size {
		l.readBuffer = make([]byte, entry.size)
	}
	payload := l.readBuffer[:entry.size]
	return [][]byte{payload}, l.readAt(payload, entry.offset)
}

// IsEntryEqual reports whether a retained payload has the content of buffer.
func (l *Log) IsEntryEqual(entry Entry, buffer *Buffer) (bool, error) {
	parts, err := l.ReadEntry(entry)
	if err != nil || WrapBytes(parts...).size != buffer.size {
		return false, err
	}
	var rest []byte
	for _, part := range buffer.parts {
		for len(part) > 0 {
			if len(rest) == 0 {
				rest, parts = parts[0], parts[1:]
			}
			count := min(len(part), len(rest))
			if !bytes.Equal(part[:count], rest[:count]) {
				return false, nil
			}
			part, rest = part[count:], rest[count:]
		}
	}
	return true, nil
}
