package poller

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// startEchoServer returns the address of a server whose connections end after
// idleTimeout, the errors that ended its sessions, and a function that stops it.
func startEchoServer(t *testing.T, config Config, idleTimeout time.Duration) (address string, sessionErrors <-chan error, stop func()) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	errs := make(chan error, 1000)
	config.StallTimeout, config.IdleTimeout = idleTimeout, idleTimeout
	config.NewSession = func(conn *Conn) Session {
		conn.MarkIdle()
		return func() error {
			_, err := io.Copy(conn, conn)
			if errors.Is(err, ErrIdle) {
				return nil
			} else if err == nil {
				conn.MarkBusy() // The end of the input counts as the first request.
				err = io.EOF
			}
			errs <- err
			return err
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	var server errgroup.Group
	address = listener.Addr().String()
	server.Go(func() error {
		return ServeListener(ctx, listener, config)
	})
	stop = func() { cancel(); require.NoError(t, server.Wait()) }
	t.Cleanup(stop)
	return address, errs, stop
}

func dialAndSendByte(t *testing.T, address string) net.Conn {
	conn, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	_, err = conn.Write([]byte{1})
	require.NoError(t, err)
	return conn
}

func readByte(conn net.Conn, timeout time.Duration) error {
	_ = conn.SetReadDeadline(time.Now().Add(timeout))
	_, err := conn.Read(make([]byte, 1))
	return err
}

// checkEcho sends data in pieces with pauses, closes its side, and requires the same bytes back.
func checkEcho(address string, data []byte) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	var writer errgroup.Group
	writer.Go(func() error {
		for rest := data; len(rest) > 0; time.Sleep(rand.N(15 * time.Millisecond)) {
			count, err := conn.Write(rest[:1+rand.IntN(len(rest))])
			if rest = rest[count:]; err != nil || len(rest) == 0 {
				return errors.Join(err, conn.(*net.TCPConn).CloseWrite())
			}
		}
		return nil
	})
	// A late reader fills the server's send buffer.
	time.Sleep(50 * time.Millisecond)
	received, err := io.ReadAll(conn)
	if err == nil && !bytes.Equal(received, data) {
		err = errors.New("received bytes differ from those sent")
	}
	return errors.Join(err, writer.Wait())
}

func TestEveryByteArrivesOnConcurrentAndReusedDescriptors(t *testing.T) {
	address, _, _ := startEchoServer(t, Config{MaxConnectionCount: 1000}, time.Minute)
	var clients errgroup.Group
	clients.SetLimit(50)
	for i := range 300 {
		data := make([]byte, []int{1, 1000, bufferSize, bufferSize + 1}[i%4])
		if i%100 == 0 {
			data = make([]byte, 24<<20)
		}
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(data)
		clients.Go(func() error { return checkEcho(address, data) })
	}
	require.NoError(t, clients.Wait())
}

func TestTimeoutClosesAnIdleConnection(t *testing.T) {
	address, sessionErrors, _ := startEchoServer(t, Config{MaxConnectionCount: 10}, 100*time.Millisecond)
	conn := dialAndSendByte(t, address)
	require.ErrorIs(t, <-sessionErrors, os.ErrDeadlineExceeded)
	_, err := io.ReadAll(conn)
	require.NoError(t, err)
}

func TestConnectionAboveTheLimitWaitsForAnother(t *testing.T) {
	address, _, _ := startEchoServer(t, Config{MaxConnectionCount: 1}, time.Minute)
	first := dialAndSendByte(t, address)
	require.NoError(t, readByte(first, time.Minute))
	second := dialAndSendByte(t, address)
	require.ErrorIs(t, readByte(second, 100*time.Millisecond), os.ErrDeadlineExceeded)
	require.NoError(t, first.Close())
	require.NoError(t, readByte(second, time.Minute))
}

func TestStopClosesIdleConnectionsAndTheListener(t *testing.T) {
	address, sessionErrors, stop := startEchoServer(t, Config{MaxConnectionCount: 10}, time.Minute)
	conn := dialAndSendByte(t, address)
	require.NoError(t, readByte(conn, time.Minute))
	stop()
	require.ErrorIs(t, <-sessionErrors, net.ErrClosed)
	require.ErrorIs(t, readByte(conn, time.Minute), io.EOF)
	_, err := net.Dial("tcp", address)
	require.Error(t, err)
}
