package transport

import (
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

const (
	// delayHoldTime bridges the moments in which pacing has emptied the queue.
	delayHoldTime = 5 * time.Second
	// saturationHoldTime is longer, because a paced queue oscillates as jitter does.
	saturationHoldTime = time.Minute
	// minQueueDelay exceeds a delayed acknowledgement.
	minQueueDelay = 50 * time.Millisecond
	// One delayed path may be due to the peer's link.
	minDelayedPathCount = 2
)

// pathMonitor detects a queue from the kernel's state of one connection.
// Unlike a probe's round trip, that state does not depend on the CPU time of either process.
type pathMonitor struct {
	descriptor int
	// retransmissionCount is that at countTime. lostCount of the earlier ones were not reported as duplicates.
	retransmissionCount, lostCount       int
	countTime, delayTime, saturationTime time.Time
}

// addSample reports whether the path recently had loss or a delay, and whether that was more than lasting jitter.
func (m *pathMonitor) addSample(now time.Time, state netconn.TCPState) (isDelayed, isSaturated bool) {
	queueDelay := state.RoundTrip - state.MinRoundTrip
	// The deviation of a growing queue looks like jitter for a second, and pacing must not start that late.
	isNewDelay := queueDelay > minQueueDelay && now.Sub(m.delayTime) >= delayHoldTime
	// The mean of uniform jitter is twice its mean deviation. A queue delays all segments alike.
	if m.detectLoss(now, state) || isNewDelay || queueDelay-2*state.RoundTripDeviation > minQueueDelay {
		m.delayTime, m.saturationTime = now, now
	} else if queueDelay > minQueueDelay {
		m.delayTime = now
	}
	return now.Sub(m.delayTime) < delayHoldTime, now.Sub(m.saturationTime) < saturationHoldTime
}

// detectLoss ignores spurious retransmissions, which the peer reports a round trip later.
func (m *pathMonitor) detectLoss(now time.Time, state netconn.TCPState) bool {
	previousLostCount := m.lostCount
	if now.Sub(m.countTime) >= 2*state.RoundTrip {
		m.lostCount = max(m.lostCount, m.retransmissionCount-state.DuplicateCount)
		m.retransmissionCount, m.countTime = state.RetransmissionCount, now
	}
	return m.lostCount > previousLostCount
}

// DetectSaturation samples the envelope connections, and reports whether this replica's link may be
// saturated. Without a connection nothing refutes that. Call it several times per second.
func (t *Transport) DetectSaturation() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var pathCount, delayedCount int
	// One path suffices for this, because the deviation of a path with few segments falls slowly.
	var hasSaturatedPath bool
	for _, s := range t.senders {
		if s.path == nil {
			continue
		}
		isDelayed, isSaturated := s.path.addSample(time.Now(), netconn.ReadTCPState(s.path.descriptor))
		if pathCount++; isDelayed {
			delayedCount++
		}
		hasSaturatedPath = hasSaturatedPath || isSaturated
	}
	return pathCount == 0 || hasSaturatedPath && delayedCount >= min(pathCount, minDelayedPathCount)
}

func (t *Transport) setPathMonitor(s *sender, path *pathMonitor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s.path = path
}
