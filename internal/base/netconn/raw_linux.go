package netconn

import (
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxTransferBytes keeps one system call short, since the scheduler cannot preempt it.
const maxTransferBytes = 256 << 10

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
	c.reads.attempt, c.writes.attempt = c.reads.makeCall, c.writes.makeCall
	return c
}

type rawConn struct {
	net.Conn
	raw           syscall.RawConn
	reads, writes direction
}

func (c *rawConn) NetConn() net.Conn { return c.Conn }

// direction holds the arguments and results of a call, so that it needs no closure.
type direction struct {
	mutex   sync.Mutex
	trap    uintptr
	attempt func(descriptor uintptr) bool
	buffer  []byte
	count   uintptr
	errno   unix.Errno
}

// makeCall returns false if the caller must wait for the socket.
func (d *direction) makeCall(descriptor uintptr) bool {
	for d.errno = unix.EINTR; d.errno == unix.EINTR; {
		d.count, _, d.errno = unix.RawSyscall6(d.trap, descriptor, uintptr(unsafe.Pointer(&d.buffer[0])), uintptr(len(d.buffer)), unix.MSG_NOSIGNAL, 0, 0)
	}
	return d.errno != unix.EAGAIN
}

func (d *direction) transferBytes(operation string, await func(func(uintptr) bool) error, buffer []byte) (int, error) {
	d.buffer = buffer[:min(len(buffer), maxTransferBytes)]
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
		writtenCount += count
	}
	return writtenCount, err
}
