package tlspsk

import (
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	bufferSize = 4 * (recordHeaderSize + maxCiphertextSize)
	// largeBufferSize saves system calls and window updates in a long transfer, and fits in a core's cache.
	largeBufferSize = 4 * bufferSize
	// maxLargeBufferCount bounds the memory that a process's stalled connections hold in large buffers.
	maxLargeBufferCount = 64
)

// recordBuffer lets one system call read several records.
type recordBuffer struct{ bytes []byte }

var (
	buffers      = sync.Pool{New: func() any { return &recordBuffer{make([]byte, bufferSize)} }}
	largeBuffers sync.Pool
	// largeBufferCount falls when one is garbage collected, because a connection that fails does not return its buffer.
	largeBufferCount atomic.Int64
)

func acquireBuffer() *recordBuffer { return buffers.Get().(*recordBuffer) }

// acquireLargeBuffer returns nil if maxLargeBufferCount exist and none is in the pool.
func acquireLargeBuffer() *recordBuffer {
	if buffer, isPooled := largeBuffers.Get().(*recordBuffer); isPooled {
		return buffer
	}
	if largeBufferCount.Add(1) > maxLargeBufferCount {
		largeBufferCount.Add(-1)
		return nil
	}
	buffer := &recordBuffer{make([]byte, largeBufferSize)}
	runtime.AddCleanup(buffer, func(count *atomic.Int64) { count.Add(-1) }, &largeBufferCount)
	return buffer
}

func (b *recordBuffer) isLarge() bool { return len(b.bytes) == largeBufferSize }

func (b *recordBuffer) returnToPool() {
	if b.isLarge() {
		largeBuffers.Put(b)
	} else {
		buffers.Put(b)
	}
}
