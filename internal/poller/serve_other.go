//go:build !linux

package poller

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// acceptRetryDelay follows a failed accept, such as one at the limit on open files.
const acceptRetryDelay = 10 * time.Millisecond

type socket struct {
	conn      net.Conn
	openCount *atomic.Int64
}

// ServeListener serves the listener until ctx ends, then closes it and every connection,
// and waits for the running sessions.
func ServeListener(ctx context.Context, listener *net.TCPListener, config Config) error {
	var sessions sync.WaitGroup
	defer sessions.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var openCount atomic.Int64
	for ctx.Err() == nil {
		if openCount.Load() >= int64(config.MaxConnectionCount) {
			time.Sleep(acceptRetryDelay)
			continue
		}
		accepted, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) && ctx.Err() == nil {
			return err
		} else if err != nil {
			time.Sleep(acceptRetryDelay)
			continue
		}
		openCount.Add(1)
		sessions.Go(func() {
			conn := &Conn{socket: socket{accepted, &openCount}}
			defer conn.flushAndCloseSocket()
			defer context.AfterFunc(ctx, func() { _ = accepted.Close() })()
			// A Read never returns ErrIdle here, so the session returns only with an error.
			_ = config.NewSession(conn)()
		})
	}
	return nil
}

// GetOpenCount returns the number of open connections of the listener.
func (s *socket) GetOpenCount() int { return int(s.openCount.Load()) }

// IsOverloaded reports whether input waits for CPU time. It is not measured here.
func (*socket) IsOverloaded() bool { return false }

// SetDeadline implements net.Conn.
func (s *socket) SetDeadline(t time.Time) error { return s.conn.SetDeadline(t) }

func (*socket) awaitInput(bool) error { return nil }

func (s *socket) receiveBytes(p []byte) (int, error) { return s.conn.Read(p) }

func (s *socket) sendBytes(p []byte) error {
	_, err := s.conn.Write(p)
	return err
}

func (s *socket) closeSocket() {
	_ = s.conn.Close()
	s.openCount.Add(-1)
}
