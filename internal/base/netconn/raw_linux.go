package netconn

import (
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxTransferBytes keeps one system call short, since the scheduler cannot preempt it.
	maxTransferBytes = 256 << 10
	// maxBulkTransferBytes replaces it after EnableBulkWrites. Such a call takes under a millisecond.
	maxBulkTransferBytes = 1088 << 10
)

// UseRawCalls returns a connection that reads and writes without telling the Go
// scheduler. An ordinary system call in an otherwise idle process wakes the
// runtime's monitor thread, which costs more CPU time than a small message.
// The socket is non-blocking, so the monitor has nothing to do.
func UseRawCalls(conn net.Conn) net.Conn {
	socket, ok := conn.(syscall.Conn)
	if !ok {
		return conn
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return conn
	}
	c := &rawConn{Conn: conn, raw: raw}
	c.reads.trap, c.writes.trap = unix.SYS_RECVFROM, unix.SYS_SENDTO
	c.reads.maxBytes, c.writes.maxBytes = maxTransferBytes, maxTransferBytes
	c.reads.attempt, c.writes.attempt = c.reads.makeCall, c.writes.makeCall
	return c
}

type rawConn struct {
	net.Conn
	raw           syscall.RawConn
	reads, writes direction
	// reportPartialWrite may be nil. writes.mutex guards it.
	reportPartialWrite func() error
}

// EnableBulkWrites lets conn pass about 1 MiB to the kernel at once. Whenever the kernel has taken only a part of
// a Write, it calls reportPartialWrite, which may change the deadlines, and whose error ends the Write.
// It returns false, and does nothing, unless conn is a result of UseRawCalls, or wraps one with a NetConn method.
func EnableBulkWrites(conn net.Conn, reportPartialWrite func() error) bool {
	switch conn := conn.(type) {
	case *rawConn:
		conn.writes.mutex.Lock()
		defer conn.writes.mutex.Unlock()
		conn.writes.maxBytes, conn.reportPartialWrite = maxBulkTransferBytes, reportPartialWrite
		return true
	case interface{ NetConn() net.Conn }:
		return EnableBulkWrites(conn.NetConn(), reportPartialWrite)
	}
	return false
}

func (c *rawConn) NetConn() net.Conn { return c.Conn }

// direction holds the arguments and results of a call, so that it needs no closure.
type direction struct {
	mutex    sync.Mutex
	trap     uintptr
	maxBytes int
	attempt  func(descriptor uintptr) bool
	buffer   []byte
	count    uintptr
	errno    unix.Errno
}

// makeCall returns false if the caller must wait for the socket.
func (d *direction) makeCall(descriptor uintptr) bool {
	for d.errno = unix.EINTR; d.errno == unix.EINTR; {
		d.count, _, d.errno = unix.RawSyscall6(d.trap, descriptor, uintptr(unsafe.Pointer(&d.buffer[0])), uintptr(len(d.buffer)), unix.MSG_NOSIGNAL, 0, 0)
	}
	return d.errno != unix.EAGAIN
}

func (d *direction) transferBytes(operation string, await func(func(uintptr) bool) error, buffer []byte) (int, error) {
	d.buffer = buffer[:min(len(buffer), d.maxBytes)]
	err := await(d.attempt)
	d.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case d.errno != 0:
		return 0, &net.OpError{Op: operation, Net: "tcp", Err: d.errno}
	}
	return int(d.count), nil
}

func (c *rawConn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.reads.mutex.Lock()
	defer c.reads.mutex.Unlock()
	count, err := c.reads.transferBytes("read", c.raw.Read, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *rawConn) Write(data []byte) (writtenCount int, err error) {
	c.writes.mutex.Lock()
	defer c.writes.mutex.Unlock()
	for writtenCount < len(data) && err == nil {
		var count int
		count, err = c.writes.transferBytes("write", c.raw.Write, data[writtenCount:])
		if writtenCount += count; err == nil && writtenCount < len(data) && c.reportPartialWrite != nil {
			err = c.reportPartialWrite()
		}
	}
	return writtenCount, err
}
