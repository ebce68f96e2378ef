package view

import (
	"cmp"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	// FreshnessBound is how long a quorum-confirmed read keeps a view fresh,
	// measured from the moment the aggregator requested it.
	FreshnessBound = 2 * time.Second
	// HeartbeatInterval is the time between such reads.
	HeartbeatInterval = 250 * time.Millisecond
	// stallTimeout between two replies means that this process or the ledger has stalled. It is the shortest stall that can exhaust readyTimeout.
	stallTimeout = readyTimeout - HeartbeatInterval
)

// freshness tracks quorum-confirmed reads. A read counts only once the view has
// reached its position: a live stream proves completeness, not freshness, and a
// read proves nothing about a view that lags behind it.
type freshness struct {
	// confirmedAt is the request time of the latest read that counts.
	confirmedAt time.Time
	// unreached holds reads whose position is ahead of the view, oldest first.
	unreached []read
	// Replies have arrived without a stall from stallEndTime to replyTime.
	stallEndTime, replyTime time.Time
}

type read struct {
	position    uint64
	requestedAt time.Time
}

// advancePosition counts the reads at or below position, and reports whether there were any.
func (f *freshness) advancePosition(position uint64) bool {
	advanced := false
	for len(f.unreached) > 0 && f.unreached[0].position <= position {
		if f.unreached[0].requestedAt.After(f.confirmedAt) {
			f.confirmedAt, advanced = f.unreached[0].requestedAt, true
		}
		f.unreached = f.unreached[1:]
	}
	return advanced
}

// ConfirmFreshness records the reply to a heartbeat that was sent at requestedAt and answered at repliedAt.
func (v *View) ConfirmFreshness(reply *fedfencev1.HeartbeatResponse, requestedAt, repliedAt time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for len(v.unreached) > 0 && repliedAt.Sub(v.unreached[0].requestedAt) > FreshnessBound {
		v.unreached = v.unreached[1:]
	}
	v.unreached = append(v.unreached, read{reply.GetPosition(), requestedAt})
	if v.current.complete {
		v.advancePosition(v.current.position)
	}
	v.clock.addSample(reply, requestedAt, repliedAt)
	previous, interval := v.presence, repliedAt.Sub(v.replyTime)
	if v.replyTime = repliedAt; interval >= stallTimeout {
		v.stallEndTime = repliedAt
	}
	v.presence = previous.mergeHeartbeat(reply, interval)
	v.presence.StartTime = cmp.Or(previous.StartTime, repliedAt.Add(-time.Duration(reply.GetLeaderTenureMs())*time.Millisecond))
	v.notifyWatchers(true, !previous.hasSameReadiness(v.presence))
}

// GetConfirmedAt returns a moment such that the view has every write that was
// acknowledged before it. It is the zero time before the first confirmation.
func (v *View) GetConfirmedAt() time.Time {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.confirmedAt
}

// GetStallEndTime returns the time since which this process and the ledger have both run without a stall. It is now during one.
func (v *View) GetStallEndTime(now time.Time) time.Time {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if now.Sub(v.replyTime) >= stallTimeout {
		return now
	}
	return v.stallEndTime
}

// GetTime returns the estimated ledger time at now, and whether the view is fresh.
func (v *View) GetTime(now time.Time) (timeMs int64, fresh bool) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.clock.estimateTime(now).Milliseconds(), !v.confirmedAt.IsZero() && now.Sub(v.confirmedAt) < FreshnessBound
}
