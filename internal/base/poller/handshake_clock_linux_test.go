package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func TestQueueDelayIsThatOfTheOwnLink(t *testing.T) {
	for name, test := range map[string]struct {
		peerDelay, handshakeDuration, expected time.Duration
		isPeerSilent                           bool
		handshakeCount                         int64
	}{
		"slow peer":                  {peerDelay: time.Second, handshakeDuration: time.Millisecond, expected: time.Millisecond},
		"saturated link":             {peerDelay: 200 * time.Millisecond, handshakeDuration: time.Second, expected: 200 * time.Millisecond},
		"slow clients":               {handshakeDuration: time.Second, handshakeCount: 1000},
		"outage":                     {isPeerSilent: true, handshakeDuration: 100 * time.Millisecond, handshakeCount: 1000},
		"outage and one slow client": {isPeerSilent: true, handshakeDuration: time.Second, handshakeCount: 1},
		"link that silences peers":   {isPeerSilent: true, handshakeDuration: time.Second, handshakeCount: 1000, expected: 700 * time.Millisecond},
	} {
		l := &loop{config: Config{Interactive: &Interactive{
			GetQueueDelay: func() time.Duration { return test.peerDelay }, IsQueueDelayUnknown: func() bool { return test.isPeerSilent },
		}}}
		l.handshakeCount.Store(test.handshakeCount)
		l.handshakes.recordCompletion(time.Unix(1, 0), time.Unix(1, 0).Add(test.handshakeDuration))
		require.Equal(t, test.expected, l.estimateQueueDelay(), name)
	}
}
