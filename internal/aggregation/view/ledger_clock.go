package view

import (
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// ledgerClock extrapolates ledger time with the monotonic clock, so that the
// aggregator's wall clock has no effect.
type ledgerClock struct {
	// base is ledger time since the Unix epoch at the moment baseAt.
	base   time.Duration
	baseAt time.Time
}

func (c *ledgerClock) estimateTime(now time.Time) time.Duration {
	if c.baseAt.IsZero() {
		return 0
	}
	return c.base + now.Sub(c.baseAt)
}

// addSample moves the estimate as little as the reply requires. The leader read
// its time between the request and the reply, so a slow reply loosens the
// bounds and does not set the estimate back. Without a confirmed clock ledger
// time stands still, and is only a lower bound.
func (c *ledgerClock) addSample(reply *fedfencev1.HeartbeatResponse, requestedAt, repliedAt time.Time) {
	lowerBound := time.Duration(reply.GetTimeMs()) * time.Millisecond
	estimate := max(c.estimateTime(repliedAt), lowerBound)
	if reply.GetClockConfirmed() {
		estimate = min(estimate, lowerBound+repliedAt.Sub(requestedAt)+time.Millisecond)
	}
	c.base, c.baseAt = estimate, repliedAt
}
