package node

import (
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// maxSmallCallBytes separates the calls that measure the round trip from those that measure the throughput.
	maxSmallCallBytes = 32 << 10
	// minBytesPerSecond is the throughput below which a call that outlasts the silence timeout marks its link as slow.
	minBytesPerSecond = 1 << 20
	// minBackoff doubles with each consecutive failed or slow call, at most maxBackoffExponent times.
	minBackoff, maxBackoffExponent = 100 * time.Millisecond, 5
	// A peer is unreachable once probes have failed for unreachableTimeout, which exceeds the freshness
	// bound of a view. A gap of maxProbeGap between failures ends their series.
	unreachableTimeout, maxProbeGap = 3 * time.Second, 5 * ProbeInterval / 2
)

// LinkState classifies a link by its latest calls.
type LinkState int

const (
	// LinkUnknown is the state before the first reply or failure.
	LinkUnknown LinkState = iota
	// LinkHealthy means that the last call was answered.
	LinkHealthy
	// LinkSlow means that the last large call made progress, but less than minBytesPerSecond.
	LinkSlow
	// LinkSilent means that the last call failed, or that an open call has made no progress for the silence timeout.
	LinkSilent
)

// Link is a snapshot of the measurements toward one peer.
type Link struct {
	State LinkState
	// RoundTrip and RoundTripDeviation are smoothed as in RFC 6298. They are 0 before the first small call.
	RoundTrip, RoundTripDeviation time.Duration
	// BaseRoundTrip is the shortest recent sample, which has no queueing delay. It keeps its value while the link is silent.
	BaseRoundTrip time.Duration
	// IsDistant is set if BaseRoundTrip has been above MaxRoundTrip for several seconds.
	IsDistant bool
	// IsUnreachable is set if nothing has arrived, and probes have failed, for several seconds.
	IsUnreachable bool
	// TransferRetryTime is the end of the backoff of a link that passes small calls, and has failed to carry a Transfer.
	TransferRetryTime time.Time
	// BytesPerSecond is the throughput of the last large call, or 0.
	BytesPerSecond float64
	// StallDuration is the longest time for which an open call has made no progress.
	StallDuration time.Duration
	// RetryTime is the end of the backoff of a slow or silent link.
	RetryTime time.Time
}

// LinkHealth is a process's table of links, keyed by peer name and fed only by real calls. It performs
// no I/O and reads no clock. The zero value is an empty table, which is safe for concurrent use.
type LinkHealth struct {
	mutex sync.Mutex
	links map[string]*linkRecord
}

type linkRecord struct {
	Link
	isSlow bool
	// backoffCount is the number of consecutive failed or slow calls.
	backoffCount int
	// backoffStartTime is when the last of them ended.
	backoffStartTime time.Time
	openCalls        []*LinkCall
	minRoundTrip     timeutil.RecentMinimum
	// activityTime is when the peer last answered. Probes have failed from probeFailureStartTime to probeFailureEndTime.
	activityTime, probeFailureStartTime, probeFailureEndTime time.Time
	// failedTransfer is the latest one, unless a transfer of its size has succeeded since.
	failedTransfer       *Transfer
	transferBackoffCount int
}

// Transfer is a large message whose failure costs far more than a retry, such as a round's sum.
type Transfer struct {
	// Size is in any unit that all transfers share.
	Size               int
	StartTime, EndTime time.Time
	// IsConclusive is set if one failure proves that the link is too slow. Other failures must recur.
	IsConclusive bool
	// MinBackoff is the first backoff, which follows the cost of a failure.
	MinBackoff time.Duration
}

// GetBackoff doubles minBackoff for each of backoffCount earlier backoffs, up to a limit.
func GetBackoff(minBackoff time.Duration, backoffCount int) time.Duration {
	return minBackoff << min(backoffCount, maxBackoffExponent)
}

// LinkCall is one call to a peer. The first of RecordReply, RecordFailure and CancelCall ends it, and later ones do nothing.
type LinkCall struct {
	health                  *LinkHealth
	link                    *linkRecord
	startTime, progressTime time.Time
	byteCount               int
}

func (h *LinkHealth) getRecordLocked(peer string) *linkRecord {
	if h.links == nil {
		h.links = make(map[string]*linkRecord)
	}
	if h.links[peer] == nil {
		h.links[peer] = new(linkRecord)
	}
	return h.links[peer]
}

// StartCall records that a call to peer begins at now. The caller must end the call.
func (h *LinkHealth) StartCall(peer string, now time.Time) *LinkCall {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	call := &LinkCall{health: h, link: h.getRecordLocked(peer), startTime: now, progressTime: now}
	call.link.openCalls = append(call.link.openCalls, call)
	return call
}

// GetLink returns the state of the link to peer at now.
func (h *LinkHealth) GetLink(peer string, now time.Time) Link {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	record := h.getRecordLocked(peer)
	link := record.Link
	for _, call := range record.openCalls {
		link.StallDuration = max(link.StallDuration, now.Sub(call.progressTime))
	}
	if link.StallDuration >= deriveTimeouts(record.Link).Silence {
		link.State = LinkSilent
	}
	link.IsUnreachable = record.isFailingProbes(now) && record.probeFailureEndTime.Sub(record.probeFailureStartTime) >= unreachableTimeout
	return link
}

// GetTimeouts returns the timeouts of calls to peer.
func (h *LinkHealth) GetTimeouts(peer string) Timeouts {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return deriveTimeouts(h.getRecordLocked(peer).Link)
}

// RecordActivity records that bytes from peer arrived at now, in a call whose duration says nothing of the link.
func (h *LinkHealth) RecordActivity(peer string, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.getRecordLocked(peer).activityTime = now
}

// GetActivityTime returns when bytes from peer last arrived.
func (h *LinkHealth) GetActivityTime(peer string) time.Time {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.getRecordLocked(peer).activityTime
}

// RecordProbe records a small call that only tests the link. Its failure is
// no evidence if other bytes arrived meanwhile, because the reply may have queued behind them.
func (h *LinkHealth) RecordProbe(peer string, startTime, now time.Time, isAnswered bool) {
	call := h.StartCall(peer, startTime)
	if isAnswered {
		call.RecordReply(now)
		return
	}
	call.endCall(func(link *linkRecord) {
		if link.activityTime.After(startTime) {
			return
		}
		if !link.isFailingProbes(now) {
			link.probeFailureStartTime = startTime
		}
		link.State, link.probeFailureEndTime = LinkSilent, now
		link.extendBackoff(call, now)
	})
}

func (l *linkRecord) isFailingProbes(now time.Time) bool {
	return now.Sub(l.probeFailureEndTime) < maxProbeGap && !l.activityTime.After(l.probeFailureStartTime)
}

// RecordTransfer records that transfer arrived.
func (h *LinkHealth) RecordTransfer(peer string, transfer Transfer) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if link := h.getRecordLocked(peer); link.failedTransfer != nil && transfer.Size >= link.failedTransfer.Size {
		link.failedTransfer, link.transferBackoffCount, link.TransferRetryTime = nil, 0, time.Time{}
	}
}

// RecordFailedTransfer reports whether the failure starts a backoff. Concurrent failures count once.
func (h *LinkHealth) RecordFailedTransfer(peer string, transfer Transfer) (startsBackoff bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	link := h.getRecordLocked(peer)
	isRepeated := link.failedTransfer != nil && transfer.StartTime.After(link.failedTransfer.EndTime)
	if startsBackoff = (isRepeated || transfer.IsConclusive) && !transfer.EndTime.Before(link.TransferRetryTime); startsBackoff {
		link.TransferRetryTime = transfer.EndTime.Add(GetBackoff(transfer.MinBackoff, link.transferBackoffCount))
		link.transferBackoffCount++
	}
	link.failedTransfer = &transfer
	return startsBackoff
}

// RecordProgress records that byteCount more bytes were sent or received.
func (c *LinkCall) RecordProgress(now time.Time, byteCount int) {
	c.health.mutex.Lock()
	defer c.health.mutex.Unlock()
	c.progressTime, c.byteCount = now, c.byteCount+byteCount
}

// RecordReply ends a call that the peer answered.
func (c *LinkCall) RecordReply(now time.Time) {
	c.endCall(func(link *linkRecord) {
		duration := max(now.Sub(c.startTime), time.Microsecond)
		if link.activityTime = now; c.byteCount <= maxSmallCallBytes {
			link.addRoundTripSample(duration, now)
		} else {
			link.BytesPerSecond = float64(c.byteCount) / duration.Seconds()
			if link.isSlow = link.BytesPerSecond < minBytesPerSecond && duration > deriveTimeouts(link.Link).Silence; link.isSlow {
				link.extendBackoff(c, now)
			}
		}
		if link.State = LinkSlow; !link.isSlow {
			link.State, link.backoffCount, link.RetryTime = LinkHealthy, 0, time.Time{}
		}
	})
}

// RecordFailure ends a call that failed or timed out.
func (c *LinkCall) RecordFailure(now time.Time) {
	c.endCall(func(link *linkRecord) {
		link.State = LinkSilent
		link.extendBackoff(c, now)
	})
}

// CancelCall ends a call that its caller abandoned, which is no evidence about the link.
func (c *LinkCall) CancelCall() { c.endCall(func(*linkRecord) {}) }

func (c *LinkCall) endCall(updateLink func(*linkRecord)) {
	c.health.mutex.Lock()
	defer c.health.mutex.Unlock()
	if index := slices.Index(c.link.openCalls, c); index >= 0 {
		c.link.openCalls = slices.Delete(c.link.openCalls, index, index+1)
		updateLink(c.link)
	}
}

func (l *linkRecord) addRoundTripSample(sample time.Duration, now time.Time) {
	l.minRoundTrip.AddSample(sample, now)
	minimum, isSettled := l.minRoundTrip.GetMinimum()
	l.BaseRoundTrip, l.IsDistant = minimum, isSettled && minimum > MaxRoundTrip
	if l.RoundTrip == 0 {
		l.RoundTrip, l.RoundTripDeviation = sample, sample/2
		return
	}
	l.RoundTripDeviation += ((l.RoundTrip - sample).Abs() - l.RoundTripDeviation) / 4
	l.RoundTrip += (sample - l.RoundTrip) / 8
}

// extendBackoff counts concurrent calls once, because one fault ends them all.
func (l *linkRecord) extendBackoff(call *LinkCall, now time.Time) {
	if !call.startTime.Before(l.backoffStartTime) {
		l.backoffStartTime, l.RetryTime = now, now.Add(GetBackoff(minBackoff, l.backoffCount))
		l.backoffCount++
	}
}
