package client_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestLateHandshakeIsHedgedAfterThreeRoundTrips(t *testing.T) {
	cluster := startMockExchange(t).cluster
	for roundTrip, expected := range map[time.Duration]time.Duration{0: 20 * time.Millisecond, 100 * time.Millisecond: 420 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var dialCount, hedgeTime atomic.Int64
			startTime := time.Now()
			c, err := client.New(cluster, client.Options{Connections: client.PerDevice, Dial: func(context.Context, string, string) (net.Conn, error) {
				if dialCount.Add(1) == 2 {
					hedgeTime.Store(int64(time.Since(startTime)))
				}
				time.Sleep(roundTrip)
				return dialSilentServer()
			}})
			require.NoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err = c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy)
			require.Error(t, err)
			require.Equal(t, expected, time.Duration(hedgeTime.Load()))
			require.EqualValues(t, 2, dialCount.Load())
		})
	}
}

func TestAuditKeepsItsPositionsInTheQueuesOfBusyReplicas(t *testing.T) {
	cluster := startMockExchange(t).cluster
	synctest.Test(t, func(t *testing.T) {
		var dialCount, closeCount atomic.Int64
		c, err := client.New(cluster, client.Options{Connections: client.PerDevice, Dial: func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			silent, err := dialSilentServer()
			return closeSignalingSocket{silent, func() { closeCount.Add(1) }}, err
		}})
		require.NoError(t, err)
		go func() { _, _ = c.NewPatient(protocol.NewID(), generateKey(t)).GetAudit(t.Context()) }()
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 2, dialCount.Load())
		require.Zero(t, closeCount.Load())
	})
}

// closeSignalingSocket calls signalClose when it is closed.
type closeSignalingSocket struct {
	net.Conn
	signalClose func()
}

func (s closeSignalingSocket) Close() error {
	s.signalClose()
	return s.Conn.Close()
}

func TestFirstConnectionToBeReadyEndsTheOtherHandshake(t *testing.T) {
	t.Parallel()
	m, closed := startMockExchange(t), make(chan struct{})
	var dialCount atomic.Int64
	c, err := client.New(m.cluster, client.Options{Connections: client.PerDevice, AttemptTimeout: 30 * time.Second, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		switch dialCount.Add(1) {
		case 1:
			silent, err := dialSilentServer()
			return closeSignalingSocket{silent, sync.OnceFunc(func() { close(closed) })}, err
		case 2:
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		return nil, syscall.ECONNREFUSED
	}})
	require.NoError(t, err)
	m.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, routes http.Handler) {
		select {
		case <-closed:
			routes.ServeHTTP(writer, request)
		case <-t.Context().Done():
		}
	})
	var attempts []client.Attempt
	mustSucceed(c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(t.Context(), mockStudy, recordAttempts(&attempts)))
	require.Len(t, attempts, 1, "the other attempt has sent no request")
}

func TestLateAnswerIsHedgedOnAConnectionThatTheServerMayDecline(t *testing.T) {
	t.Parallel()
	for _, isDeclined := range []bool{false, true} {
		m, declined := startMockExchange(t), make(chan struct{})
		var dialCount, requestCount atomic.Int64
		c, err := client.New(m.cluster, client.Options{Connections: client.PerDevice, AttemptTimeout: 50 * time.Second, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if dialCount.Add(1) == 1 || !isDeclined {
				return new(net.Dialer).DialContext(ctx, network, address)
			}
			local, remote := net.Pipe()
			server := tls.Server(remote, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
				assert.Contains(t, hello.SupportedProtos, protocol.HedgeALPN)
				return nil, net.ErrClosed
			}})
			go func() { _ = server.Handshake() }()
			return closeSignalingSocket{local, sync.OnceFunc(func() { close(declined) })}, nil
		}})
		require.NoError(t, err)
		m.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, routes http.Handler) {
			if requestCount.Add(1) == 1 && !isDeclined {
				stallRequest(request)
				return
			} else if isDeclined {
				<-declined
			}
			routes.ServeHTTP(writer, request)
		})
		// The attempt would count as slow only after this timeout.
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		var attempts []client.Attempt
		mustSucceed(c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy, recordAttempts(&attempts)))
		require.Len(t, attempts, int(requestCount.Load()))
		require.EqualValues(t, 2, dialCount.Load())
	}
}

func TestPoolHedgesOneWriteInTen(t *testing.T) {
	t.Parallel()
	const attemptTimeout, earningCount, lateCount = 20 * time.Second, 20, 8
	m := startMockExchange(t)
	c := m.newClient(t, client.Options{Connections: client.Pooled, AttemptTimeout: attemptTimeout})
	revokeStudy := func() {
		mustSucceed(c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(t.Context(), mockStudy))
	}
	var requestCount atomic.Int64
	late, released := new(atomic.Bool), make(chan struct{})
	m.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, routes http.Handler) {
		if requestCount.Add(1); late.Load() {
			<-released
		}
		routes.ServeHTTP(writer, request)
	})
	// A write that the machine's load delays spends its credit at once.
	for range earningCount {
		revokeStudy()
	}
	late.Store(true)
	var writes sync.WaitGroup
	for range lateCount {
		writes.Go(revokeStudy)
	}
	const expectedCount = earningCount + lateCount + earningCount/10
	require.Eventually(t, func() bool { return requestCount.Load() >= expectedCount }, attemptTimeout/2, time.Millisecond)
	close(released)
	writes.Wait()
	require.EqualValues(t, expectedCount, requestCount.Load())
}

// A replica holds the first attempt without an answer, and the hedge ends without a request after the first attempt has become slow.
func TestWriteReplacesAHedgeThatEndsAfterTheFirstAttemptIsSlow(t *testing.T) {
	t.Parallel()
	const attemptTimeout = 500 * time.Millisecond
	for name, isDeclined := range map[string]bool{"declined": true, "superseded": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMockExchange(t)
			var dialCount, requestCount atomic.Int64
			c, err := client.New(m.cluster, client.Options{Connections: client.PerDevice, AttemptTimeout: attemptTimeout, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				number := dialCount.Add(1)
				if number == 2 {
					local, remote := net.Pipe()
					go func() { _, _ = io.Copy(io.Discard, remote) }()
					if isDeclined {
						time.AfterFunc(3*attemptTimeout, func() { _ = remote.Close() })
					}
					return local, nil
				}
				socket, err := new(net.Dialer).DialContext(ctx, network, address)
				if number == 1 && !isDeclined && err == nil {
					return delayedSocket{socket, time.Now().Add(3 * attemptTimeout)}, nil
				}
				return socket, err
			}})
			require.NoError(t, err)
			m.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, routes http.Handler) {
				if requestCount.Add(1) == 1 {
					stallRequest(request)
				} else {
					routes.ServeHTTP(writer, request)
				}
			})
			// The timeout of the first attempt is 112 times attemptTimeout.
			ctx, cancel := context.WithTimeout(t.Context(), 60*attemptTimeout)
			defer cancel()
			_, err = c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy)
			require.NoError(t, err)
		})
	}
}

// delayedSocket reads nothing before readyTime.
type delayedSocket struct {
	net.Conn
	readyTime time.Time
}

func (s delayedSocket) Read(buffer []byte) (int, error) {
	time.Sleep(time.Until(s.readyTime))
	return s.Conn.Read(buffer)
}
