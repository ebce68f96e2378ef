package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// testHandler counts envelopes, and blocks a snapshot until snapshotResult has a value.
type testHandler struct {
	envelopeCount  atomic.Int32
	snapshotResult chan error
}

func (h *testHandler) ReceiveEnvelopes(_ string, envelopes []*peerv1.Envelope) {
	h.envelopeCount.Add(int32(len(envelopes)))
}

func (h *testHandler) ReceiveSnapshot(string, *bufio.Reader, io.Writer) error {
	return <-h.snapshotResult
}

// newLoopback returns a transport that reaches handler, except that its first blackHoleCount connections are never read.
func newLoopback(t *testing.T, handler Handler, blackHoleCount int) (*Transport, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	transport := New(func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}, func(timeout time.Duration) time.Duration { return timeout }, slog.New(slog.DiscardHandler))
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			if blackHoleCount--; blackHoleCount >= 0 {
				defer conn.Close()
			} else {
				go transport.ServeConnection(conn, "ledger-0", handler)
			}
		}
	}()
	t.Cleanup(func() {
		transport.Close()
		require.NoError(t, listener.Close())
	})
	return transport, listener.Addr().String()
}

func sendUntilReceived(t *testing.T, transport *Transport, address string, handler *testHandler) {
	require.Eventually(t, func() bool {
		transport.SendEnvelope(address, &peerv1.Envelope{RaftMessages: [][]byte{make([]byte, 1<<20)}})
		return handler.envelopeCount.Load() > 0
	}, 30*time.Second, 50*time.Millisecond)
}

func TestBlackHoleIsRedialed(t *testing.T) {
	handler := new(testHandler)
	transport, address := newLoopback(t, handler, 1)
	sendUntilReceived(t, transport, address, handler)
}

func TestBlockedSnapshotDelaysNoEnvelope(t *testing.T) {
	for _, result := range []error{nil, errors.New("disk full")} {
		handler := &testHandler{snapshotResult: make(chan error)}
		transport, address := newLoopback(t, handler, 0)
		sent := make(chan error)
		go func() { sent <- transport.SendSnapshot(address, func(io.ReadWriter) error { return nil }) }()
		sendUntilReceived(t, transport, address, handler)
		handler.snapshotResult <- result
		require.Equal(t, result == nil, <-sent == nil)
	}
}
