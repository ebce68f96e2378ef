package generator

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const sweepInterval = 500 * time.Millisecond

// connectionSet holds the devices' open connections. Real phones share no
// limit on open files, so the set keeps the generator's own limit out of the way.
type connectionSet struct {
	// maxCount reserves file descriptors for consent writes.
	maxCount int
	// byteCount counts the bytes that all connections sent and received.
	byteCount atomic.Uint64

	mutex       sync.Mutex
	connections map[*deviceConn]struct{}
	dialCount   int
}

type deviceConn struct {
	*net.TCPConn
	set *connectionSet
}

func (c *deviceConn) Read(buffer []byte) (int, error) {
	count, err := c.TCPConn.Read(buffer)
	c.set.byteCount.Add(uint64(count))
	return count, err
}

func (c *deviceConn) Write(data []byte) (int, error) {
	count, err := c.TCPConn.Write(data)
	c.set.byteCount.Add(uint64(count))
	return count, err
}

func (c *deviceConn) Close() error {
	c.set.mutex.Lock()
	delete(c.set.connections, c)
	c.set.mutex.Unlock()
	return c.TCPConn.Close()
}

func newConnectionSet(maxCount int) *connectionSet {
	return &connectionSet{maxCount: maxCount, connections: make(map[*deviceConn]struct{})}
}

func (s *connectionSet) dialConnection(ctx context.Context, network, address string) (net.Conn, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections)+s.dialCount >= s.maxCount {
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.EMFILE}
	}
	s.dialCount++
	s.mutex.Unlock()
	socket, err := dialServer(ctx, network, address)
	s.mutex.Lock()
	if s.dialCount--; err != nil {
		return nil, err
	}
	conn := &deviceConn{socket.(*net.TCPConn), s}
	s.connections[conn] = struct{}{}
	return conn, nil
}

// runSweeps calls releaseClosedConnections periodically, until ctx ends.
func (s *connectionSet) runSweeps(ctx context.Context) {
	for timeutil.Sleep(ctx, sweepInterval) == nil {
		s.releaseClosedConnections()
	}
}

// releaseClosedConnections frees the descriptors of connections that the server has
// closed, once the set is half full. An idle device learns of that only at its next request.
func (s *connectionSet) releaseClosedConnections() {
	var candidates []*deviceConn
	s.mutex.Lock()
	if len(s.connections) > s.maxCount/2 {
		candidates = slices.Collect(maps.Keys(s.connections))
	}
	s.mutex.Unlock()
	for _, conn := range candidates {
		if conn.isAtEndOfStream() {
			_ = conn.Close()
		}
	}
}

func (c *deviceConn) isAtEndOfStream() (isAtEnd bool) {
	if socket, err := c.SyscallConn(); err == nil {
		// The socket is nonblocking, and an error means that it is closed already.
		_ = socket.Control(func(descriptor uintptr) {
			byteCount, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
			isAtEnd = err == nil && byteCount == 0
		})
	}
	return isAtEnd
}
