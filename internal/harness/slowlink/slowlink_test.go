package slowlink

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// dialEchoServer connects to a server that reads byteCount bytes, returns them and closes.
func dialEchoServer(byteCount int) DialFunc {
	return func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			request := make([]byte, byteCount)
			_, _ = io.ReadFull(server, request)
			_, _ = server.Write(request)
			_ = server.Close()
		}()
		return client, nil
	}
}

func TestExchangeTakesHandshakeRoundTripAndTransferTime(t *testing.T) {
	for connectionCount, expected := range map[int]time.Duration{1: 56 * time.Second, 2: 106 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			request := bytes.Repeat([]byte("0123456789"), 20_000)
			dial := New(3*time.Second, 64).WrapDialer(dialEchoServer(len(request)))
			start := time.Now()
			var group sync.WaitGroup
			for range connectionCount {
				group.Go(func() {
					conn, err := dial(t.Context(), "tcp", "server")
					assert.NoError(t, err)
					assert.Equal(t, 3*time.Second, time.Since(start))
					_, err = conn.Write(request)
					assert.NoError(t, err)
					response, err := io.ReadAll(conn)
					assert.NoError(t, err)
					assert.Equal(t, request, response)
				})
			}
			group.Wait()
			require.InDelta(t, expected.Seconds(), time.Since(start).Seconds(), 0.5)
			time.Sleep(3 * time.Second)
		})
	}
}

func TestDeadlinesApplyAndCloseDeliversWrittenBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := net.Pipe()
		conn := New(time.Second, 64).WrapConn(client)
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Second)))
		writtenCount, err := conn.Write(make([]byte, 4*SendBufferBytes))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, minSegmentBytes+SendBufferBytes, writtenCount)
		require.NoError(t, conn.Close())
		received, err := io.ReadAll(server)
		require.NoError(t, err)
		require.Len(t, received, writtenCount)
		time.Sleep(time.Second)
	})
}

func TestProxyDelaysRequestByTwoRoundTrips(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	go New(50*time.Millisecond, 1000).ServeProxy(listener, server.Listener.Addr().String())

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String(), nil)
	require.NoError(t, err)
	start := time.Now()
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNotFound, response.StatusCode)
	require.GreaterOrEqual(t, time.Since(start), 100*time.Millisecond)
}
