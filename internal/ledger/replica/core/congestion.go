package core

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// The timeout factor is 1 + (peak delay / doublingDelay)². A lost segment stalls a connection
	// for a number of round trips, and both that number and their length grow with the queue.
	doublingDelay = 50 * time.Millisecond
	// maxPeakDelay gives a factor of 37, and an election timeout of 15 s.
	maxPeakDelay = 300 * time.Millisecond
	// maxPeakRisePerTick filters the late probes that arrive in one burst after a pause or a partition.
	maxPeakRisePerTick = 100 * time.Millisecond
	// The peak loses one in peakDecayDivisor with each sample, so it halves in 0.7 s.
	peakDecayDivisor = 10
	// It loses one in idleDecayDivisor in each tick without a sample, so it then halves in 9 s.
	idleDecayDivisor = 256
	// baseRoundTripDrift is added with each sample, so that a longer route stops counting as a queue.
	baseRoundTripDrift = 50 * time.Microsecond
	maxSampleInterval  = 2 * probeIntervalTicks * TickInterval
)

// Congestion describes the path between this replica and the leader.
type Congestion struct {
	// QueueDelay is the part of the round trip that probes spend in queues.
	QueueDelay time.Duration
	// TimeoutFactor multiplies the timeouts that detect a failed replica. It is at least 1.
	TimeoutFactor int
}

// delayEstimator measures the queueing delay to one peer. Only a probe that arrives late raises
// the peak. Silence does not, so a crash, a pause or a partition is detected at the usual timeouts.
type delayEstimator struct {
	baseRoundTrip, latest, peak time.Duration
	sampledAt                   time.Duration
	hasNewSample                bool
	// recent includes a standing queue, and so also a route that has lengthened. It is for the operator.
	recent timeutil.RecentMinimum
}

// addSample starts from the peer's estimate of the base round trip, if it has one, because a replica may start on a congested link.
func (e *delayEstimator) addSample(roundTrip, peerBaseRoundTrip, now time.Duration) {
	if e.sampledAt == 0 {
		e.baseRoundTrip = cmp.Or(peerBaseRoundTrip, roundTrip)
	}
	e.baseRoundTrip = min(e.baseRoundTrip+baseRoundTripDrift, roundTrip)
	e.recent.AddSample(max(roundTrip, 1), time.Time{}.Add(now))
	e.latest, e.sampledAt, e.hasNewSample = roundTrip-e.baseRoundTrip, now, true
}

// updatePeak takes the estimator whose new sample, if any, applies to e.
func (e *delayEstimator) updatePeak(source *delayEstimator) {
	if source.hasNewSample {
		e.peak = min(max(e.peak-e.peak/peakDecayDivisor, source.latest), e.peak+maxPeakRisePerTick, maxPeakDelay)
	} else {
		e.peak -= e.peak / idleDecayDivisor
	}
}

// getCurrentDelay includes the time for which the next sample is overdue.
func (e *delayEstimator) getCurrentDelay(now time.Duration) time.Duration {
	return max(e.latest, now-e.sampledAt-maxSampleInterval)
}

// GetCongestion returns the measure of the last tick.
func (c *Core) GetCongestion() Congestion { return c.congestion }

// updateCongestion measures the path to the leader. The leader, and a replica without one, use the voter with the lowest delay.
func (c *Core) updateCongestion() {
	var path *delayEstimator
	for _, p := range c.peers {
		if !protocol.IsGateway(p.name) && (path == nil || p.delay.getCurrentDelay(c.now) < path.getCurrentDelay(c.now)) {
			path = &p.delay
		}
	}
	if path == nil {
		c.congestion = Congestion{TimeoutFactor: 1}
		return
	}
	for _, p := range c.peers {
		source := &p.delay
		if c.now-p.delay.sampledAt > maxSampleInterval {
			// If another voter answers promptly, congestion no longer explains this peer's silence.
			source = path
		}
		p.delay.updatePeak(source)
	}
	for _, p := range c.peers {
		p.delay.hasNewSample = false
	}
	if leader := c.findPeer(c.requests.leader.name); leader != nil {
		path = &leader.delay
	}
	ratio := path.peak.Seconds() / doublingDelay.Seconds()
	c.congestion = Congestion{QueueDelay: min(path.getCurrentDelay(c.now), path.peak), TimeoutFactor: 1 + int(ratio*ratio)}
}

// ScaleTimeout multiplies timeout by the TimeoutFactor.
func (c Congestion) ScaleTimeout(timeout time.Duration) time.Duration {
	return timeout * time.Duration(c.TimeoutFactor)
}

// sentAppend is the last append with entries that a peer was sent.
type sentAppend struct {
	term, previousIndex uint64
	sentAt              time.Duration
}

// dropsRepeatedAppend reports whether an earlier copy of message still waits in a queue. While Raft searches
// for a follower's last entry, it repeats up to maxMessageBytes for each response to a heartbeat.
func (c *Core) dropsRepeatedAppend(recipient *peer, message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgApp || len(message.GetEntries()) == 0 {
		return false
	}
	last := recipient.lastAppend
	// The echo of a later probe shows that the copy has arrived or is lost. The response may still wait for the disk.
	isInTransit := recipient.status.GetWriteSlow() || time.Duration(recipient.status.GetEchoMonotonicNs()) <= last.sentAt
	if isInTransit && last.term == message.GetTerm() && last.previousIndex == message.GetIndex() {
		return true
	}
	recipient.lastAppend = sentAppend{message.GetTerm(), message.GetIndex(), c.now}
	return false
}
