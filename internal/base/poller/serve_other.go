//go:build !linux

package poller

import (
	"cmp"
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

// acceptRetryDelay follows a failed accept, such as one at the limit on open files.
const acceptRetryDelay = 10 * time.Millisecond

type socket struct {
	conn                               net.Conn
	openCount                          *atomic.Int64
	config                             *Config
	isBetweenRequests, hasBegunRequest bool
	lifetime                           context.Context
	// progress and waitsForClient serve only streams.
	progress       netconn.Progress
	waitsForClient atomic.Bool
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
			conn := &Conn{socket: socket{conn: accepted, openCount: &openCount, config: &config, lifetime: ctx}}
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

// IsLate reports false, as IsOverloaded.
func (*socket) IsLate() bool { return false }

// HasClientLeft reports whether the client is known to have closed the connection. It is not known here.
func (*socket) HasClientLeft() bool { return false }

// EvictIfStalled implements admission.Holder. Only Config.StallTimeout applies here.
func (*socket) EvictIfStalled() bool { return false }

// GrowReceiveWindow does nothing here.
func (*socket) GrowReceiveWindow(int) {}

// ResetOnClose does nothing here: the connection closes as usual.
func (*socket) ResetOnClose() {}

// IsBehind reports false, as EvictIfStalled.
func (*socket) IsBehind(*netconn.Progress) bool { return false }

// EvictConnection evicts nothing, as EvictIfStalled.
func (*socket) EvictConnection() {}

// SetRank does nothing here: all connections are equal.
func (*socket) SetRank(Rank) error { return nil }

// NewContext returns the context of the current request. Here it ends only at the stop.
func (s *socket) NewContext() (context.Context, context.CancelFunc) {
	return context.WithCancel(s.lifetime)
}

func (s *socket) moveToRuntime() (net.Conn, error) {
	s.progress.Restart()
	return s.conn, s.conn.SetDeadline(time.Time{})
}

func (s *socket) awaitEnd(closed <-chan struct{}) error {
	for ticks := time.Tick(time.Second); !s.waitsForClient.Load() || s.progress.GetStallDuration() <= s.config.StallTimeout; {
		select {
		case <-closed:
			return net.ErrClosed
		case <-s.lifetime.Done():
			return net.ErrClosed
		case <-ticks:
		}
	}
	return os.ErrDeadlineExceeded
}

func (s *socket) beginRequest(bool) { s.isBetweenRequests, s.hasBegunRequest = false, true }

func (s *socket) endRequest() { s.isBetweenRequests = true }

func (*socket) awaitInput(bool) error { return nil }

func (s *socket) transferBytes(transfer func([]byte) (int, error), p []byte) (int, error) {
	timeout := s.config.StallTimeout
	if s.isBetweenRequests {
		timeout = s.config.IdleTimeout
	} else if !s.hasBegunRequest {
		timeout = cmp.Or(s.config.HandshakeTimeout, timeout)
	}
	_ = s.conn.SetDeadline(time.Now().Add(timeout)) // The transfer reports a closed connection.
	return transfer(p)
}

func (s *socket) receiveBytes(p []byte) (int, error) { return s.transferBytes(s.conn.Read, p) }

func (s *socket) sendBytes(p []byte) error {
	_, err := s.transferBytes(s.conn.Write, p)
	return err
}

func (*socket) sendLastBytes(flush func() error) { _ = flush() } // The peer may be gone already.

func (s *socket) closeSocket(bool) {
	_ = s.conn.Close()
	s.openCount.Add(-1)
}
