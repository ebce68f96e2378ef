package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func writeConnectError(writer http.ResponseWriter, request *http.Request, code connect.Code) {
	_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(code, errors.New("mock failure")))
}

func TestWriteFailsOverFromStalledAndUnavailableReplicas(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode client.ConnectionMode) {
		mock := startMockExchange(t)
		mock.setMiddleware(func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
			switch server {
			case "ledger-0":
				stallRequest(request)
			case "ledger-1":
				writeConnectError(writer, request, connect.CodeUnavailable)
			default:
				next.ServeHTTP(writer, request)
			}
		})
		var attempts []client.Attempt
		c := mock.newClient(t, client.Options{Connections: mode, AttemptTimeout: time.Second, Observer: func(attempt client.Attempt) { attempts = append(attempts, attempt) }})
		receipt, err := c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(t.Context(), mockStudy, client.StartAt("ledger-0"))
		require.NoError(t, err)
		require.EqualValues(t, 1, receipt.GetPosition())

		last := attempts[len(attempts)-1]
		require.Equal(t, client.Attempt{Operation: "Write", Server: "ledger-2", Number: last.Number, StartTime: last.StartTime, SendTime: last.SendTime, ReplyTime: last.ReplyTime, Answered: true}, last)
		stalled := attempts[slices.IndexFunc(attempts, func(attempt client.Attempt) bool { return attempt.Number == 1 })]
		require.Equal(t, "ledger-0", stalled.Server)
		require.False(t, stalled.Answered)
		require.Error(t, stalled.Err)
		requireSeparateAttemptsPerServer(t, attempts)
	})
}

func TestWriteWaitsAndRotatesAfterEachFailure(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode client.ConnectionMode) {
		mock := startMockExchange(t)
		mock.serveHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			writeConnectError(writer, request, connect.CodeUnavailable)
		}))
		var attempts []client.Attempt
		patient := mock.newClient(t, client.Options{Connections: mode}).NewPatient(protocol.NewID(), generateKey(t))
		_, err := patient.Revoke(t.Context(), mockStudy, client.MaxAttempts(5), recordAttempts(&attempts))
		require.ErrorAs(t, err, new(*client.UnavailableError))
		require.Len(t, attempts, 5)
		for i := 1; i < len(attempts); i++ {
			require.NotEqual(t, attempts[i-1].Server, attempts[i].Server)
			require.GreaterOrEqual(t, attempts[i].SendTime.Sub(attempts[i-1].ReplyTime), 100*time.Millisecond)
		}
	})
}

func TestWriteOpensAtMostThreeAttemptsAmongManyGateways(t *testing.T) {
	cluster := addTenGateways(*startMockExchange(t).cluster)
	// The servers either stay silent, or shed each connection after 400 ms.
	for closeDelay, maxDialCount := range map[time.Duration]int64{time.Hour: 25, 400 * time.Millisecond: 400} {
		synctest.Test(t, func(t *testing.T) {
			var dialCount, openCount, probeCount atomic.Int64
			callDeadline := time.Now().Add(10 * time.Minute)
			c, err := client.New(cluster, client.Options{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
				dialCount.Add(1)
				// Only a probe has a deadline before that of the call. It is no attempt, and none follows an unanswered one.
				if deadline, _ := ctx.Deadline(); deadline.Before(callDeadline) {
					assert.EqualValues(t, 1, probeCount.Add(1))
				} else {
					assert.LessOrEqual(t, openCount.Add(1), int64(3))
				}
				local, remote := net.Pipe()
				time.AfterFunc(closeDelay, func() { _ = remote.Close() })
				return local, nil
			}, Observer: func(client.Attempt) { openCount.Add(-1) }})
			require.NoError(t, err)
			ctx, cancel := context.WithDeadline(t.Context(), callDeadline)
			defer cancel()
			_, err = c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy)
			require.Error(t, err)
			require.Less(t, dialCount.Load(), maxDialCount)
			require.Greater(t, dialCount.Load(), int64(13), "the attempts continue")
		})
	}
}

func TestLostConnectionRequestsDoNotLengthenTheNextDialsOfAWrite(t *testing.T) {
	cluster := startMockExchange(t).cluster
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		c, err := client.New(cluster, client.Options{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			if dialCount.Add(1) > 1 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			// The fourth connection request is answered, and the replica then closes the connection.
			time.Sleep(3 * time.Second)
			local, remote := net.Pipe()
			return local, remote.Close()
		}})
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err = c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy)
		require.Error(t, err)
		require.Greater(t, dialCount.Load(), int64(24), "two of the three attempts are replaced within 5 s")
		time.Sleep(time.Minute) // A search for a successor outlasts the call.
	})
}

func requireSeparateAttemptsPerServer(t *testing.T, attempts []client.Attempt) {
	replyTimes := map[string]time.Time{}
	for _, attempt := range attempts {
		require.False(t, attempt.StartTime.Before(replyTimes[attempt.Server]), "%s has two open attempts", attempt.Server)
		replyTimes[attempt.Server] = attempt.ReplyTime
	}
}

func TestSlowWriteStaysOpenWhileOtherReplicasAreTried(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode client.ConnectionMode) {
		mock := startMockExchange(t)
		otherRequests := make(chan struct{}, 16)
		mock.setMiddleware(func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if server != "ledger-0" {
				otherRequests <- struct{}{}
				stallRequest(request)
				return
			}
			<-otherRequests
			next.ServeHTTP(writer, request)
		})
		var attempts []client.Attempt
		c := mock.newClient(t, client.Options{Connections: mode, AttemptTimeout: 2 * time.Second})
		_, err := c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(t.Context(), mockStudy, client.StartAt("ledger-0"), recordAttempts(&attempts))
		require.NoError(t, err)
		require.Equal(t, 1, attempts[len(attempts)-1].Number)
		require.ErrorIs(t, attempts[0].Err, context.Canceled)
	})
}

func TestWriteReplacesAttemptsThatAnOutageLost(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	var requestCount atomic.Int64
	mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if requestCount.Add(1) <= 3 {
			stallRequest(request)
		} else {
			next.ServeHTTP(writer, request)
		}
	})
	var attempts []client.Attempt
	c := mock.newClient(t, client.Options{AttemptTimeout: 200 * time.Millisecond})
	_, err := c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(t.Context(), mockStudy, recordAttempts(&attempts))
	require.NoError(t, err)
	require.ErrorContains(t, attempts[0].Err, "attempt timeout")
	requireSeparateAttemptsPerServer(t, attempts)
}

func TestCheckInDoublesItsTimeoutAndEndsWithinItsBudget(t *testing.T) {
	t.Parallel()
	const attemptTimeout = 50 * time.Millisecond
	mock := startMockExchange(t)
	mock.serveHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { stallRequest(request) }))
	var attempts []client.Attempt
	_, err := mock.newClient(t, client.Options{AttemptTimeout: attemptTimeout}).NewDevice(generateKey(t)).CheckIn(t.Context(), mockStudy, 0, recordAttempts(&attempts))
	require.ErrorAs(t, err, new(*client.UnavailableError))
	require.Len(t, attempts, 5)
	for i, attempt := range attempts {
		require.ErrorContains(t, attempt.Err, "attempt timeout")
		require.GreaterOrEqual(t, attempt.ReplyTime.Sub(attempt.SendTime), attemptTimeout<<i)
		if i > 0 {
			require.NotEqual(t, attempts[i-1].Server, attempt.Server)
			require.GreaterOrEqual(t, attempt.SendTime.Sub(attempts[i-1].ReplyTime), 100*time.Millisecond)
		}
	}
}

func TestUnavailableErrorNamesEveryServer(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode client.ConnectionMode) {
		mock := startMockExchange(t)
		for _, server := range mock.servers {
			server.Close()
		}
		patient := mock.newClient(t, client.Options{Connections: mode}).NewPatient(protocol.NewID(), generateKey(t))
		_, err := patient.Revoke(t.Context(), mockStudy, client.MaxAttempts(3))
		var unavailable *client.UnavailableError
		require.ErrorAs(t, err, &unavailable)
		require.Equal(t, 3, unavailable.AttemptCount)
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		for _, ledger := range mock.cluster.Ledgers {
			require.ErrorContains(t, err, ledger.Name+" ("+ledger.Address+")")
		}
	})
}

func TestCancellationEndsAStalledCall(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode client.ConnectionMode) {
		mock := startMockExchange(t)
		c := mock.newClient(t, client.Options{Connections: mode})
		for _, send := range []func(context.Context) error{
			func(ctx context.Context) error {
				_, err := c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy)
				return err
			},
			func(ctx context.Context) error {
				_, err := c.NewDevice(generateKey(t)).CheckIn(ctx, mockStudy, 0)
				return err
			},
		} {
			ctx, cancel := context.WithCancel(t.Context())
			mock.serveHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				cancel()
				stallRequest(request)
			}))
			require.ErrorIs(t, send(ctx), context.Canceled)
		}
	})
}

func TestFinalErrorIsNotRetried(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	c := mock.newClient(t, client.Options{})
	for _, code := range []connect.Code{connect.CodePermissionDenied, connect.CodeInvalidArgument, connect.CodeResourceExhausted} {
		mock.serveHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { writeConnectError(writer, request, code) }))
		var attempts []client.Attempt
		_, err := c.ListStudies(t.Context(), recordAttempts(&attempts), client.MaxAttempts(2))
		require.Equal(t, code, connect.CodeOf(err))
		require.Len(t, attempts, 1)
	}
}

func TestCallOptionsSelectServers(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	mock.serveHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writeConnectError(writer, request, connect.CodeUnavailable)
	}))
	c := mock.newClient(t, client.Options{})
	listServers := func(option client.CallOption) (servers []string) {
		_, err := c.ListStudies(t.Context(), option, client.MaxAttempts(3), client.Observe(func(attempt client.Attempt) { servers = append(servers, attempt.Server) }))
		require.Error(t, err)
		return servers
	}
	require.Equal(t, []string{"ledger-1", "ledger-1", "ledger-1"}, listServers(client.OnlyAt("ledger-1")))
	rotated := listServers(client.StartAfter("ledger-2"))
	require.Equal(t, "ledger-0", rotated[0])
	require.ElementsMatch(t, []string{"ledger-0", "ledger-1", "ledger-2"}, rotated)
	require.Empty(t, listServers(client.StartAt("aggregator-0")))
}

func TestServerOfAnotherClusterOrRoleIsNotTrusted(t *testing.T) {
	t.Parallel()
	mock, other := startMockExchange(t), startMockExchange(t)
	for _, aggregators := range [][]protocol.Server{other.cluster.Aggregators, mock.cluster.Ledgers} {
		mock.cluster.Aggregators = aggregators
		_, err := mock.newClient(t, client.Options{}).NewDevice(generateKey(t)).CheckIn(t.Context(), mockStudy, 0, client.MaxAttempts(1))
		require.ErrorContains(t, err, "x509")
	}
	require.Zero(t, mock.openSocketCount.Load())
}
