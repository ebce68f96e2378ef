package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// listDialTimes returns the virtual times at which a write that never succeeds dials a replica, within duration.
func listDialTimes(t *testing.T, duration time.Duration, dial func(context.Context) (net.Conn, error)) (dialTimes []time.Duration) {
	cluster := startMockExchange(t).cluster
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		startTime, searchCounts := time.Now(), map[string]int{}
		c, err := client.New(cluster, client.Options{Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			mutex.Lock()
			if slices.ContainsFunc(cluster.Ledgers, func(server protocol.Server) bool { return server.Address == address }) {
				dialTimes = append(dialTimes, time.Since(startTime))
			} else {
				searchCounts[address]++
				assert.LessOrEqual(t, searchCounts[address], 5+int(time.Since(startTime).Minutes()), "searches for a successor slow down to one a minute")
			}
			mutex.Unlock()
			return dial(ctx)
		}})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		_, err = c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy)
		require.Error(t, err)
		time.Sleep(time.Minute) // A search for a successor outlasts the call.
	})
	return dialTimes
}

func TestQueuedWriteOpensNoConnectionBeyondAMajority(t *testing.T) {
	dialTimes := listDialTimes(t, 50*time.Second, func(context.Context) (net.Conn, error) {
		local, remote := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		return local, nil
	})
	require.Equal(t, []time.Duration{0, 20 * time.Millisecond}, dialTimes)
}

func TestOldWriteRetriesEveryOneToTwoSeconds(t *testing.T) {
	const closeDelay = 400 * time.Millisecond
	for failureDelay, dial := range map[time.Duration]func(context.Context) (net.Conn, error){
		0: func(context.Context) (net.Conn, error) { return nil, syscall.ECONNREFUSED },
		closeDelay: func(context.Context) (net.Conn, error) {
			local, remote := net.Pipe()
			time.AfterFunc(closeDelay, func() { _ = remote.Close() })
			return local, nil
		},
	} {
		dialTimes := listDialTimes(t, 5*time.Minute, dial)
		require.Greater(t, len(dialTimes), 100)
		for i, previous := range dialTimes[:len(dialTimes)-1] {
			if previous > 16*time.Second {
				require.InDelta(t, 1.5, (dialTimes[i+1] - previous - failureDelay).Seconds(), 0.5)
			}
		}
	}
}

func TestRefusedWriteAsksTheNextReplicaToWait(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode client.ConnectionMode) {
		mock := startMockExchange(t)
		var refusalCount atomic.Int64
		mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if request.Header.Get("Fedfence-Wait") == "1" {
				next.ServeHTTP(writer, request)
				return
			}
			refusalCount.Add(1)
			writeConnectError(writer, request, connect.CodeUnavailable)
		})
		patient := mock.newClient(t, client.Options{Connections: mode}).NewPatient(protocol.NewID(), generateKey(t))
		_, err := patient.Revoke(t.Context(), mockStudy, client.MaxAttempts(2))
		require.NoError(t, err)
		require.EqualValues(t, 1, refusalCount.Load())
	})
}

func TestRelayedWriteStaysOpenWhileAnotherReplicaIsTried(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	var requestCount atomic.Int64
	laterRequests := make(chan struct{}, 64)
	mock.serveHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) > 1 {
			laterRequests <- struct{}{}
			stallRequest(request)
			return
		}
		select {
		case <-laterRequests:
			_, _ = io.WriteString(writer, "first")
		case <-t.Context().Done():
		}
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, body, err := mock.newClient(t, client.Options{AttemptTimeout: time.Second}).RelayJSON(ctx, fedfencev1connect.PatientServiceWriteProcedure, []byte("{}"))
	require.NoError(t, err)
	require.Equal(t, "first", string(body))
}

func TestWriteThatAReplicaHoldsRarelyDialsAStoppedMajority(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	isHeld := make(chan struct{})
	mock.serveHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		close(isHeld)
		stallRequest(request)
	}))
	var refusalTimes []time.Time
	c, err := client.New(mock.cluster, client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address == mock.cluster.Ledgers[0].Address {
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		<-isHeld
		if refusalTimes = append(refusalTimes, time.Now()); len(refusalTimes) == 3 {
			cancel()
		}
		return nil, syscall.ECONNREFUSED
	}})
	require.NoError(t, err)
	_, err = c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy, client.StartAt("ledger-0"))
	require.ErrorIs(t, err, context.Canceled)
	require.GreaterOrEqual(t, refusalTimes[2].Sub(refusalTimes[1]), 1500*time.Millisecond)
}

func TestWriteThatTwoReplicasHoldRedialsSlowlyUntilOneFails(t *testing.T) {
	const steadyTime, crashTime = 24 * time.Second, 48 * time.Second
	cluster := *startMockExchange(t).cluster
	cluster.Ledgers = nil
	for index := range 5 {
		cluster.Ledgers = append(cluster.Ledgers, protocol.Server{Name: fmt.Sprint("ledger-", index), Address: fmt.Sprint("ledger.invalid:", 1+index)})
	}
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		c, err := client.New(&cluster, client.Options{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
			if address > cluster.Ledgers[1].Address || time.Since(startTime) >= crashTime {
				return dialStoppedServer()
			}
			conn, err := dialSilentServer()
			time.AfterFunc(crashTime-time.Since(startTime), func() { _ = conn.Close() })
			return conn, err
		}})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var refusalTimes []time.Duration
		_, err = c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy, client.Observe(func(a client.Attempt) {
			if offset := a.StartTime.Sub(startTime); offset > steadyTime && errors.Is(a.Err, syscall.ECONNREFUSED) {
				refusalTimes = append(refusalTimes, offset)
			}
		}))
		require.Error(t, err)
		heldCount, _ := slices.BinarySearch(refusalTimes, crashTime)
		require.GreaterOrEqual(t, heldCount, 2)
		require.InDelta(t, 8.5, (refusalTimes[1] - refusalTimes[0]).Seconds(), 0.5)
		require.LessOrEqual(t, refusalTimes[heldCount], crashTime+2*time.Second)
	})
}
