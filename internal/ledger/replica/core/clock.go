package core

import (
	"cmp"
	"slices"
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxClockOffset = consent.MaxClockOffsetMs * time.Millisecond
	// A sample, and then a confirmation, are each extended by monotonic time for at most clockTimeout.
	clockTimeout = 5 * time.Second
	// An idle leader stores ledger time in an entry every storedTimeIntervalMs.
	storedTimeIntervalMs = 5000
	// Ledger time that is ahead of the clocks advances at slowRatePercent of their rate, so rounds still end while they catch up.
	slowRatePercent = 90
)

// clockSample is a wall clock, expressed as the Unix time in ms at local monotonic time 0.
type clockSample struct {
	originMs      int64
	uncertaintyMs int64
	validUntil    time.Duration
}

// ledgerClock is the last sample that a majority confirmed, and the ledger time at the monotonic time floorAt.
type ledgerClock struct {
	clockSample
	floorMs int64
	floorAt time.Duration
	// resumedAt is the monotonic time of the last discardClockSamples.
	resumedAt time.Duration
	// Until reconfirmUntil, a leader's batches wait for the confirmation that discardClockSamples ended.
	reconfirmUntil time.Duration
}

// discardClockSamples ends the confirmation after a possible suspension of the machine.
// Monotonic time does not advance in one, so every sample that it extends is behind.
func (c *Core) discardClockSamples() {
	if c.now < c.clock.validUntil {
		c.clock.reconfirmUntil = c.now + statusTimeout
	}
	c.clock.validUntil, c.clock.resumedAt = min(c.clock.validUntil, c.now), c.now
	for _, p := range c.peers {
		p.clockSample = clockSample{}
	}
}

// isReconfirmingClock lets a step of one wall clock, which looks like a suspension, cost a round trip and no entry its time.
func (c *Core) isReconfirmingClock() bool {
	return c.clock.validUntil <= c.now && c.now < c.clock.reconfirmUntil
}

// sampleClock reads the peer's wall clock from a probe that completes a round trip.
func (c *Core) sampleClock(origin *peer, probe *peerv1.Probe, roundTrip time.Duration) {
	if time.Duration(probe.EchoMonotonicNs) < c.clock.resumedAt {
		return // The round trip may include the suspension.
	}
	oneWay, previous := roundTrip/2, origin.clockSample
	// A probe that a queue has delayed does not replace a more exact sample.
	if oneWay > maxClockOffset || roundTrip > maxClockOffset && c.now < previous.validUntil && previous.uncertaintyMs < oneWay.Milliseconds() {
		return
	}
	origin.clockSample = clockSample{
		originMs:      probe.WallTimeMs - (c.now - oneWay).Milliseconds(),
		uncertaintyMs: oneWay.Milliseconds(),
		validUntil:    c.now + clockTimeout,
	}
	if c.now >= c.clock.validUntil {
		c.updateClock()
	}
}

// updateClock adopts the most central sample that as many replicas as make a majority agree with.
func (c *Core) updateClock() {
	// A recovering replica may have an outdated membership, whose majority proves nothing.
	if c.IsServing() {
		c.clock.floorMs, _ = c.GetLedgerTime()
	}
	c.clock.floorAt = c.now
	samples, quorum := c.listClockSamples()
	for rank := range samples {
		// Visit the median first, then its neighbors on alternating sides.
		index := (len(samples)-1)/2 + (rank+1)/2*(rank%2*2-1)
		if countAgreeingSamples(samples, index) >= quorum {
			c.clock.clockSample = clockSample{originMs: samples[index].originMs, validUntil: c.now + clockTimeout}
			return
		}
	}
}

// listClockSamples returns the valid samples in ascending order, and how many of them must agree.
func (c *Core) listClockSamples() (samples []clockSample, quorum int) {
	voterCount := 0
	addSample := func(name string, sample clockSample) {
		member := c.latestMembership.findByName(name)
		if hasClock(member) {
			samples = append(samples, sample)
		}
		if member.GetVoter() {
			voterCount++
		}
	}
	addSample(c.name, clockSample{originMs: c.wallTimeMs - c.now.Milliseconds()})
	for _, p := range c.peers {
		if c.now < p.clockSample.validUntil {
			addSample(p.name, p.clockSample)
		}
	}
	slices.SortStableFunc(samples, func(a, b clockSample) int { return cmp.Compare(a.originMs, b.originMs) })
	return samples, c.getClockQuorum(len(samples), voterCount)
}

// getClockQuorum counts learners too: replicas that rejoin after losing their disks
// leave fewer voters, among which a minority of wrong clocks could be a majority.
// Exactly half suffice if they are all the sampled clocks and include a majority of the voters.
func (c *Core) getClockQuorum(sampleCount, sampledVoterCount int) int {
	count := 0
	for _, member := range c.latestMembership.members {
		if hasClock(member) {
			count++
		}
	}
	if 2*sampleCount == count && sampledVoterCount >= c.latestMembership.getQuorum() {
		return sampleCount
	}
	return count/2 + 1
}

// hasClock excludes a learner that has never started, and gateways, which may outnumber the voters.
func hasClock(member *v1.Member) bool {
	return member.GetVoter() || member.GetIncarnation() != 0 && !protocol.IsGateway(member.Name)
}

func countAgreeingSamples(samples []clockSample, index int) int {
	count, candidate := 0, samples[index]
	for i, sample := range samples {
		distanceMs := max(sample.originMs-candidate.originMs, candidate.originMs-sample.originMs)
		if i == index || distanceMs+sample.uncertaintyMs+candidate.uncertaintyMs <= consent.MaxClockOffsetMs {
			count++
		}
	}
	return count
}

// hasClockMismatch reports whether both clocks count, and that of member would not confirm this replica's own.
func (c *Core) hasClockMismatch(member *v1.Member, sample clockSample) bool {
	if !hasClock(member) || !hasClock(c.latestMembership.findByName(c.name)) {
		return false
	}
	samples := []clockSample{{originMs: c.wallTimeMs - c.now.Milliseconds()}, sample}
	return c.now >= sample.validUntil || countAgreeingSamples(samples, 0) < len(samples)
}

// GetLedgerTime returns the time that an entry proposed now would get. It never decreases, and stops when the confirmation ends.
func (c *Core) GetLedgerTime() (timeMs int64, confirmed bool) {
	end := min(c.now, c.clock.validUntil)
	slowTimeMs := c.clock.floorMs + max(0, (end/100*slowRatePercent).Milliseconds()-(c.clock.floorAt/100*slowRatePercent).Milliseconds())
	return max(c.config.Ledger.GetState().TimeMs, slowTimeMs, c.clock.originMs+end.Milliseconds()), c.now < c.clock.validUntil
}

// EstimateLedgerTime is GetLedgerTime for reads. Two samples with round trips above maxClockOffset never agree, so a distant gateway,
// or a distant follower with a wrong clock, confirms no clock itself. While its leader does, it uses the median sample. No entry gets that time.
func (c *Core) EstimateLedgerTime() (timeMs int64, confirmed bool) {
	if timeMs, confirmed = c.GetLedgerTime(); confirmed {
		return timeMs, true
	}
	medianMs, confirmed := c.getMedianTime()
	return max(timeMs, medianMs), confirmed
}

// getMedianTime returns the time of the median sample while the leader confirms a clock, and otherwise 0.
func (c *Core) getMedianTime() (timeMs int64, confirmed bool) {
	leader := c.findPeer(c.findLeader().name)
	samples, quorum := c.listClockSamples()
	if leader == nil || c.now-leader.lastProbeAt > clockTimeout || !leader.lastProbe.GetClockConfirmed() || len(samples) < max(quorum, 1) {
		return 0, false
	}
	return samples[(len(samples)-1)/2].originMs + c.now.Milliseconds(), true
}

// wasClockConfirmedWithin reports whether updateClock has found a majority in the last maxAge, which is below clockTimeout.
func (c *Core) wasClockConfirmedWithin(maxAge time.Duration) bool {
	return c.now+clockTimeout-maxAge < c.clock.validUntil
}

// getTimeAheadMs returns how far ledger time is ahead of the confirmed clock, or 0 within maxClockOffset.
func (c *Core) getTimeAheadMs() int64 {
	timeMs, confirmed := c.GetLedgerTime()
	if aheadMs := timeMs - c.clock.originMs - c.now.Milliseconds(); confirmed && aheadMs > consent.MaxClockOffsetMs {
		return aheadMs
	}
	return 0
}

// GetMajorityTime is GetLedgerTime, less the amount by which wrong clocks have left it ahead of the confirmed clock.
// A replica that confirms no clock itself uses the median sample, as in EstimateLedgerTime.
func (c *Core) GetMajorityTime() (timeMs int64, confirmed bool) {
	if timeMs, confirmed = c.GetLedgerTime(); !confirmed {
		if medianMs, hasMedian := c.getMedianTime(); hasMedian {
			return medianMs, true
		}
	}
	return timeMs - c.getTimeAheadMs(), confirmed
}

// storeLedgerTime lets the time that reads have reported outlast restarts. Once it has stopped, later records get that time.
func (c *Core) storeLedgerTime() {
	l := c.leadership
	timeMs, confirmed := c.GetLedgerTime()
	unstoredMs := timeMs - max(l.proposedTimeMs, c.config.Ledger.GetState().TimeMs)
	isDue := unstoredMs >= storedTimeIntervalMs || unstoredMs > 0 && !confirmed
	// A pending batch has a time of its own, unless the clock has stopped.
	isIdle := !confirmed || c.applies.appliedIndex == c.log.getLastEntry().Index
	if isDue && isIdle && c.IsServing() && !c.isMembershipChanging() && c.node.Propose(mustMarshalMessage(&peerv1.Batch{TimeMs: timeMs})) == nil {
		l.proposedTimeMs = timeMs
	}
}
