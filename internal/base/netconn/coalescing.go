// Package netconn has net.Conn wrappers that save system calls and thread wakeups.
package netconn

import (
	"cmp"
	"net"
	"slices"
	"sync"
)

// maxCoalescedBytes is the default of Coalescing.FlushThresholdBytes.
const maxCoalescedBytes = 256 << 10

// buffers keeps large buffers also among many small writes, so that a rare large message allocates none.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Coalescing delays writes until the next read. The end of a TLS handshake and
// all records of a message then leave in one system call, and wake the peer
// once. It holds a buffer only between a write and the next read.
//
// Until StopCoalescing, only Close and the deadlines are safe for concurrent use.
type Coalescing struct {
	net.Conn
	// FlushThresholdBytes, unless 0, is the number of delayed bytes from which a Write flushes.
	FlushThresholdBytes int

	pending    *[]byte
	writeError error
	stopped    bool
}

// ReserveOutput returns an empty slice with a capacity of at least size. If the next Write passes it, that needs no copy.
func (c *Coalescing) ReserveOutput(size int) []byte {
	if c.stopped {
		return make([]byte, 0, size)
	}
	if c.pending == nil {
		c.pending = buffers.Get().(*[]byte)
	}
	*c.pending = slices.Grow(*c.pending, size)
	return (*c.pending)[len(*c.pending):]
}

// Write implements net.Conn. It reports the error of an earlier flush.
func (c *Coalescing) Write(data []byte) (int, error) {
	if c.stopped {
		return c.Conn.Write(data)
	}
	if c.pending == nil {
		c.pending = buffers.Get().(*[]byte)
	}
	*c.pending = append(*c.pending, data...)
	if len(*c.pending) >= cmp.Or(c.FlushThresholdBytes, maxCoalescedBytes) {
		return len(data), c.Flush()
	}
	return len(data), c.writeError
}

// Read continues after a failed write, because a server may answer and close
// before it has read the whole request.
func (c *Coalescing) Read(buffer []byte) (int, error) {
	_ = c.Flush()
	return c.Conn.Read(buffer)
}

// Flush sends the delayed bytes, and returns the first error of any flush.
func (c *Coalescing) Flush() error {
	if c.pending != nil {
		if c.writeError == nil {
			_, c.writeError = c.Conn.Write(*c.pending)
		}
		*c.pending = (*c.pending)[:0]
		buffers.Put(c.pending)
		c.pending = nil
	}
	return c.writeError
}

// StopCoalescing flushes, and makes every later write immediate.
func (c *Coalescing) StopCoalescing() {
	_ = c.Flush() // The next read or write reports a broken connection.
	c.stopped = true
}
