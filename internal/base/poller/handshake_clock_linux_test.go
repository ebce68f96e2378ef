package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

func TestHandshakesBoundTheQueueDelayOnlyWhileTheyComplete(t *testing.T) {
	var clock handshakeClock
	startTime := time.Now()
	require.Greater(t, clock.getMaxQueueDelay(startTime), time.Hour)
	clock.recordStart(startTime)
	clock.recordCompletion(startTime, startTime.Add(5*time.Millisecond))
	require.Equal(t, 5*time.Millisecond, clock.getMaxQueueDelay(startTime.Add(time.Minute)), "an idle server")
	clock.recordStart(startTime.Add(time.Millisecond))
	clock.recordCompletion(startTime.Add(-time.Second), startTime.Add(time.Second))
	require.Equal(t, time.Second, clock.getMaxQueueDelay(startTime.Add(time.Second)), "a newer handshake is late")
}

func TestDelayOfAPeerDoesNotSlowFastHandshakes(t *testing.T) {
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	l := &loop{listener: netconn.GetDescriptor(listener), coreCount: 1, config: Config{MaxConnectionCount: 100, Interactive: &Interactive{
		MaxPendingCount: 2, GetQueueDelay: func() time.Duration { return time.Second },
	}}}
	isCongestedAfter := func(handshakeDuration time.Duration) bool {
		startTime := time.Now()
		l.handshakes.recordStart(startTime)
		l.handshakes.recordCompletion(startTime, startTime.Add(handshakeDuration))
		for range 4 {
			l.admitConnections(1)
			time.Sleep(110 * time.Millisecond)
		}
		return l.pending.pacer.IsCongested()
	}
	require.False(t, isCongestedAfter(5*time.Millisecond))
	require.True(t, isCongestedAfter(time.Second))
}
