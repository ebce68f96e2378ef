package client_test

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestWaitForPooledConnectionLeavesWholeTimeout(t *testing.T) {
	t.Parallel()
	const attemptTimeout, queueDuration = 3 * time.Second, 300 * time.Millisecond
	key := generateKey(t)
	callsByServer := map[string]func(*client.Client, ...client.CallOption){
		"ledger-0": func(c *client.Client, options ...client.CallOption) {
			_, _ = c.NewPatient(protocol.NewID(), key).Revoke(t.Context(), mockStudy, options...)
		},
		"aggregator-0": func(c *client.Client, options ...client.CallOption) {
			_, _ = c.NewDevice(key).CheckIn(t.Context(), mockStudy, 3, options...)
		},
	}
	for server, call := range callsByServer {
		t.Run(server, func(t *testing.T) {
			t.Parallel()
			mock := startMockExchange(t)
			releaseTimes := make(chan time.Time, 1)
			var delayFirst sync.Once
			mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
				handler := http.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { stallRequest(request) }))
				delayFirst.Do(func() {
					time.Sleep(queueDuration)
					releaseTimes <- time.Now()
					handler = next
				})
				handler.ServeHTTP(writer, request)
			})
			attempts := make(chan client.Attempt, 2)
			c := mock.newClient(t, client.Options{
				Connections: client.Pooled, MaxPooledConnections: 1, AttemptTimeout: attemptTimeout,
				Observer: func(attempt client.Attempt) { attempts <- attempt },
			})
			for range 2 {
				go call(c, client.OnlyAt(server), client.MaxAttempts(1))
			}
			require.NoError(t, (<-attempts).Err)
			queued := <-attempts
			require.ErrorContains(t, queued.Err, "attempt timeout")
			require.False(t, queued.SendTime.Before(<-releaseTimes), "SendTime must exclude the wait")
			require.GreaterOrEqual(t, queued.ReplyTime.Sub(queued.SendTime), attemptTimeout)
		})
	}
}

func TestEachTimeoutEvictsFourQueuedAttempts(t *testing.T) {
	t.Parallel()
	const callCount = 10
	mock := startMockExchange(t)
	mock.serveHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { stallRequest(request) }))
	attempts := make(chan client.Attempt, callCount)
	c := mock.newClient(t, client.Options{
		Connections: client.Pooled, MaxPooledConnections: 1, AttemptTimeout: 2 * time.Second,
		Observer: func(attempt client.Attempt) { attempts <- attempt },
	})
	key := generateKey(t)
	for range callCount {
		go func() {
			_, _ = c.NewPatient(protocol.NewID(), key).Revoke(t.Context(), mockStudy, client.OnlyAt("ledger-0"), client.MaxAttempts(1))
		}()
	}
	for range callCount {
		attempt := <-attempts
		require.False(t, attempt.Answered)
		require.ErrorContains(t, attempt.Err, "attempt timeout")
	}
	require.EqualValues(t, 2, mock.dialCount.Load())
}

func TestCallThatEndsInTheQueueIsObservedAsUnanswered(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	received := make(chan struct{}, 1)
	mock.serveHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		received <- struct{}{}
		stallRequest(request)
	}))
	c, key := mock.newClient(t, client.Options{Connections: client.Pooled, MaxPooledConnections: 1}), generateKey(t)
	go func() { _, _ = c.NewDevice(key).CheckIn(t.Context(), mockStudy, 3, client.OnlyAt("aggregator-0")) }()
	<-received
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var observed client.Attempt
	_, err := c.NewDevice(key).CheckIn(ctx, mockStudy, 3, client.OnlyAt("aggregator-0"), client.Observe(func(attempt client.Attempt) { observed = attempt }))
	require.Error(t, err)
	require.False(t, observed.Answered)
	require.ErrorIs(t, observed.Err, context.DeadlineExceeded)
	require.True(t, observed.StartTime.Before(observed.SendTime), "StartTime must include the wait")
}

func TestRevocationDoesNotWaitBehindPooledAudits(t *testing.T) {
	t.Parallel()
	const connectionCount = 8
	mock := startMockExchange(t)
	received := make(chan struct{}, 2*connectionCount)
	mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if !strings.HasSuffix(request.URL.Path, "/GetAudit") {
			next.ServeHTTP(writer, request)
			return
		}
		received <- struct{}{}
		stallRequest(request)
	})
	c := mock.newClient(t, client.Options{Connections: client.Pooled, MaxPooledConnections: connectionCount, AttemptTimeout: time.Hour})
	patient := c.NewPatient(protocol.NewID(), generateKey(t))
	for range cap(received) {
		go func() { _, _ = patient.GetAuditPage(t.Context(), 0, nil, client.OnlyAt("ledger-0")) }()
	}
	<-received
	require.Never(t, func() bool { return len(received) > 0 }, 300*time.Millisecond, 10*time.Millisecond)
	_, err := patient.Revoke(t.Context(), mockStudy, client.OnlyAt("ledger-0"))
	require.NoError(t, err)
}
