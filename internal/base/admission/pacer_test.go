package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runPacer admits an endless backlog. getDelay takes the connections of one step, and returns the link's delay.
func runPacer(duration, step time.Duration, getDelay func(elapsed time.Duration, admittedCount int) time.Duration) {
	var pacer Pacer
	startTime := time.Now()
	for elapsed, delay := time.Duration(0), time.Duration(0); elapsed < duration; elapsed += step {
		pacer.RefillTokens(startTime.Add(elapsed), delay)
		count := min(pacer.GetTokenCount(), 100)
		pacer.TakeTokens(count)
		delay = getDelay(elapsed, count)
	}
}

func TestPacerFillsALinkWithoutFillingItsQueue(t *testing.T) {
	const step, signalDelay, settlingTime, duration = 5 * time.Millisecond, 200 * time.Millisecond, 10 * time.Second, 70 * time.Second
	const maxQueueDelay = 500 * time.Millisecond
	for _, connectionsPerSecond := range []time.Duration{60, 200, 1000, 10_000} {
		t.Run(fmt.Sprint(int(connectionsPerSecond)), func(t *testing.T) {
			var queueDelay, idleTime time.Duration
			signals := make([]time.Duration, signalDelay/step)
			runPacer(duration, step, func(elapsed time.Duration, admittedCount int) time.Duration {
				queueDelay = min(queueDelay+time.Duration(admittedCount)*time.Second/connectionsPerSecond, maxQueueDelay)
				if elapsed > settlingTime {
					require.Less(t, queueDelay, maxQueueDelay)
					idleTime += max(step-queueDelay, 0)
				}
				queueDelay = max(queueDelay-step, 0)
				signals = append(signals[1:], queueDelay)
				return signals[0]
			})
			require.Less(t, idleTime, (duration-settlingTime)/4)
		})
	}
}

func TestPacerIgnoresASingleDelay(t *testing.T) {
	const stallTime = 5 * time.Second
	runPacer(2*stallTime, 5*time.Millisecond, func(elapsed time.Duration, admittedCount int) time.Duration {
		if elapsed < stallTime {
			return 0
		}
		require.Equal(t, 100, admittedCount)
		if elapsed < stallTime+pacingInterval {
			return time.Second
		}
		return 0
	})
}

func TestPacerAdmitsABurstOnALinkWithoutRecentCongestion(t *testing.T) {
	const burstCount = 50_000
	var pacer Pacer
	now := time.Now()
	runFor := func(duration, queueDelay time.Duration) (tokenCount int) {
		for endTime := now.Add(duration); now.Before(endTime); now = now.Add(pacingInterval) {
			pacer.RefillTokens(now, queueDelay)
		}
		return pacer.GetTokenCount()
	}
	require.Greater(t, runFor(time.Second, 0), burstCount)
	require.Equal(t, minBurstCount, runFor(time.Second, time.Second))
	require.Less(t, runFor(recoveryTime/2, 0), restartRatePerSecond)
	require.Greater(t, runFor(recoveryTime, 0), burstCount)
}
