package poller

import (
	"bytes"
	"net"
	"sync"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

// Rank is what a session has learned about its client.
type Rank int32

const (
	// Anonymous is the rank of a new connection.
	Anonymous Rank = iota
	// Authenticated connections may claim priority, and a few of them are never evicted.
	Authenticated
	// Node connections may claim priority, count toward no limit and are never evicted.
	Node
)

// GetProgress returns the measure to which the timeouts apply.
func (c *Conn) GetProgress() *netconn.Progress { return &c.progress }

// SetWaitsForClient makes the timeouts apply outside a Read or Write of c, or ends that. Any goroutine may call it.
func (c *Conn) SetWaitsForClient(waits bool) { c.waitsForClient.Store(waits) }

// ServeStream passes the socket and its unread input to start, as an unbuffered net.Conn with deadlines
// that is safe for concurrent use. It returns once that is closed, always with an error. The limits of
// Config still apply, and its timeouts unless SetWaitsForClient suspends them.
func (c *Conn) ServeStream(start func(net.Conn)) error {
	if err := c.Flush(); err != nil {
		return err
	}
	conn, err := c.moveToRuntime()
	if err != nil {
		return err
	}
	closed := make(chan struct{})
	s := &stream{Conn: conn, input: bytes.Clone(c.input), progress: &c.progress, reportClose: sync.OnceFunc(func() { close(closed) })}
	defer s.Close()
	c.releaseInput()
	c.SetWaitsForClient(true)
	start(s)
	return c.awaitEnd(closed)
}

type stream struct {
	net.Conn
	input       []byte
	progress    *netconn.Progress
	reportClose func()
}

func (s *stream) Read(buffer []byte) (int, error) {
	if len(s.input) > 0 {
		count := copy(buffer, s.input)
		s.input = s.input[count:]
		return count, nil
	}
	count, err := s.Conn.Read(buffer)
	s.progress.AddBytes(count)
	return count, err
}

func (s *stream) Write(data []byte) (int, error) {
	count, err := s.Conn.Write(data)
	s.progress.AddBytes(count)
	return count, err
}

func (s *stream) Close() error {
	defer s.reportClose()
	return s.Conn.Close()
}
