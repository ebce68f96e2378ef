package core

import (
	"cmp"
	"slices"
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxClockOffset = consent.MaxClockOffsetMs * time.Millisecond
	// A sample, and then a confirmation, are each extended by monotonic time for at most clockTimeout.
	clockTimeout = 5 * time.Second
)

// clockSample is a wall clock, expressed as the Unix time in ms at local monotonic time 0.
type clockSample struct {
	originMs      int64
	uncertaintyMs int64
	validUntil    time.Duration
}

// sampleClock reads the peer's wall clock from a probe that completes a round trip.
func (c *Core) sampleClock(origin *peer, probe *peerv1.Probe, roundTrip time.Duration) {
	if roundTrip > maxClockOffset {
		return
	}
	oneWay := roundTrip / 2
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
	// Gateways may outnumber the voters, so their clocks do not count.
	var samples []clockSample
	if !protocol.IsGateway(c.name) {
		samples = append(samples, clockSample{originMs: c.wallTimeMs - c.now.Milliseconds()})
	}
	for _, p := range c.peers {
		if c.now < p.clockSample.validUntil && c.latestMembership.findByName(p.name) != nil && !protocol.IsGateway(p.name) {
			samples = append(samples, p.clockSample)
		}
	}
	slices.SortStableFunc(samples, func(a, b clockSample) int { return cmp.Compare(a.originMs, b.originMs) })
	for rank := range samples {
		// Visit the median first, then its neighbors on alternating sides.
		index := (len(samples)-1)/2 + (rank+1)/2*(rank%2*2-1)
		if len(c.latestMembership.members) > 0 && countAgreeingSamples(samples, index) >= c.getClockQuorum() {
			c.clock = clockSample{originMs: samples[index].originMs, validUntil: c.now + clockTimeout}
			return
		}
	}
}

// getClockQuorum counts learners too: replicas that rejoin after losing their disks
// leave fewer voters, among which a minority of wrong clocks could be a majority.
func (c *Core) getClockQuorum() int {
	return max(c.latestMembership.getQuorum(), (c.latestMembership.countVotingMembers()+1)/2)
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

// GetLedgerTime returns the time that an entry proposed now would get. Without a
// confirmed clock that is the unchanged time of the ledger.
func (c *Core) GetLedgerTime() (timeMs int64, confirmed bool) {
	timeMs = c.config.Ledger.GetState().TimeMs
	if c.now >= c.clock.validUntil {
		return timeMs, false
	}
	return max(timeMs, c.clock.originMs+c.now.Milliseconds()), true
}
