package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

func TestPathStaysSaturatedOnlyWithLossOrAStandingQueue(t *testing.T) {
	const step, duration, roundTrip = 100 * time.Millisecond, 2 * time.Minute, 200 * time.Millisecond
	for name, test := range map[string]struct {
		state netconn.TCPState
		// The path retransmits retransmissionCount segments after 10 s, and learns of duplicateCount a round trip later.
		retransmissionCount, duplicateCount int
		expectedDuration                    time.Duration
	}{
		"long route":              {state: netconn.TCPState{MinRoundTrip: roundTrip}},
		"jitter":                  {state: netconn.TCPState{RoundTripDeviation: roundTrip / 2}, expectedDuration: saturationHoldTime},
		"spurious retransmission": {netconn.TCPState{MinRoundTrip: roundTrip}, 1, 1, 0},
		"loss":                    {netconn.TCPState{MinRoundTrip: roundTrip}, 2, 1, saturationHoldTime},
		"standing queue":          {state: netconn.TCPState{RoundTripDeviation: roundTrip / 10}, expectedDuration: duration},
	} {
		t.Run(name, func(t *testing.T) {
			var monitor pathMonitor
			var saturatedDuration time.Duration
			state := test.state
			state.RoundTrip = roundTrip
			for startTime, elapsed := time.Now(), time.Duration(0); elapsed < duration; elapsed += step {
				switch elapsed {
				case 10 * time.Second:
					state.RetransmissionCount = test.retransmissionCount
				case 10*time.Second + roundTrip:
					state.DuplicateCount = test.duplicateCount
				}
				if _, isSaturated := monitor.addSample(startTime.Add(elapsed), state); isSaturated {
					saturatedDuration += step
				}
			}
			require.Equal(t, test.expectedDuration, saturatedDuration)
		})
	}
}

func TestLinkIsSaturatedOnlyIfAnotherPathIsDelayedToo(t *testing.T) {
	future := time.Now().Add(time.Hour)
	idle := &sender{path: &pathMonitor{descriptor: -1}}
	delayed := &sender{path: &pathMonitor{descriptor: -1, delayTime: future}}
	saturated := &sender{path: &pathMonitor{descriptor: -1, delayTime: future, saturationTime: future}}
	detectSaturation := func(first, second *sender) bool {
		return (&Transport{senders: map[string]*sender{"first": first, "second": second}}).DetectSaturation()
	}
	require.False(t, detectSaturation(saturated, idle), "one slow peer")
	require.False(t, detectSaturation(delayed, delayed), "jitter")
	require.True(t, detectSaturation(saturated, delayed))
	require.True(t, detectSaturation(saturated, new(sender)), "the other peer is down")
}
