package core

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	// A voter gets the leadership only after it has been eligible for minEligibleTime. That time doubles with
	// each transfer to it, at most maxPlacementBackoffExponent times, until none has occurred for placementBackoffLifetime.
	minEligibleTime, maxPlacementBackoffExponent, placementBackoffLifetime = 5 * time.Second, 6, 30 * time.Minute
	// A voter is faster only if it saves minLatencyGain and one part in latencyGainDivisor of its own write latency.
	minLatencyGain, latencyGainDivisor = 10 * time.Millisecond, 8
	// Writes wait during a transfer, which is only an optimization.
	minPlacementTransferTimeout = 250 * time.Millisecond
	// placementElectionTicks delay the candidacy of a voter that knows a better placed one.
	placementElectionTicks = 4
)

// placement decides which voter should lead: the first in the operator's preference, and then the one with the lowest write
// latency. It affects only latency, so probes spread it, and it needs no agreement. See journal/decisions/leader-placement.md.
type placement struct {
	// preference is replaced, never modified.
	preference *v1.LeaderPreference
	// writeLatency is that of the last tick, or 0 if this replica is not eligible.
	writeLatency time.Duration
	isStopping   bool
	// candidates has the other voters, by name.
	candidates map[string]*candidate
}

type candidate struct {
	// ineligibleTime is when the voter was last ineligible.
	ineligibleTime   time.Duration
	transferCount    int
	lastTransferTime time.Duration
}

// leaderRank orders voters as leaders.
type leaderRank struct {
	preferenceIndex int
	writeLatency    time.Duration
}

func (r leaderRank) isBetterThan(other leaderRank) bool {
	if r.preferenceIndex != other.preferenceIndex {
		return r.preferenceIndex < other.preferenceIndex
	}
	return r.writeLatency+r.writeLatency/latencyGainDivisor+minLatencyGain < other.writeLatency
}

// SetLeaderPreference replaces every preference that this replica knows with targets, which are names of sites or replicas.
func (c *Core) SetLeaderPreference(targets []string) {
	c.ObserveLeaderPreference(&v1.LeaderPreference{Sequence: max(c.placement.preference.GetSequence()+1, uint64(c.wallTimeMs)), Targets: targets})
}

// ObserveLeaderPreference adopts preference, which may be nil, if it is later than the known one.
func (c *Core) ObserveLeaderPreference(preference *v1.LeaderPreference) {
	known := c.placement.preference
	if cmp.Or(cmp.Compare(preference.GetSequence(), known.GetSequence()), slices.Compare(preference.GetTargets(), known.GetTargets())) <= 0 {
		return
	}
	c.placement.preference = preference
	for _, voter := range c.placement.candidates {
		voter.transferCount = 0
	}
}

func (c *Core) fillPlacement(probe *peerv1.Probe) {
	probe.Site, probe.WriteLatencyNs, probe.LeaderPreference = c.config.Site, int64(c.placement.writeLatency), c.placement.preference
}

func (c *Core) getRank(name, site string, writeLatency time.Duration) leaderRank {
	targets := c.placement.preference.GetTargets()
	index := slices.IndexFunc(targets, func(target string) bool { return target == name || target == site })
	if index < 0 {
		index = len(targets)
	}
	return leaderRank{index, writeLatency}
}

// estimateWriteLatency returns the mean latency of a write that another member forwards, if this replica led.
// A silent member counts with its last round trip, because its patients turn to the servers near it. It returns 0 without a majority.
func (c *Core) estimateWriteLatency() time.Duration {
	voterCount, voterRoundTrips := 0, []time.Duration{0}
	var roundTripSum time.Duration
	for _, member := range c.membership.members {
		if member.Voter {
			voterCount++
		}
		if p := c.findPeer(member.Name); p != nil {
			if roundTripSum += p.delay.baseRoundTrip; member.Voter && c.getFreshStatus(p).GetActive() {
				voterRoundTrips = append(voterRoundTrips, p.delay.baseRoundTrip)
			}
		}
	}
	if len(voterRoundTrips) <= voterCount/2 {
		return 0
	}
	slices.Sort(voterRoundTrips)
	return max(voterRoundTrips[voterCount/2]+roundTripSum/time.Duration(max(len(c.membership.members)-1, 1)), time.Nanosecond)
}

// tickPlacement follows the eligibility of every voter. A leader also starts the transfer to a better placed one.
func (c *Core) tickPlacement() {
	state := &c.placement
	if state.writeLatency = 0; c.IsServing() && !state.isStopping && !c.isDiskReserved && c.membership.findByID(c.identity.RaftId).GetVoter() {
		state.writeLatency = c.estimateWriteLatency()
	}
	if state.candidates == nil {
		state.candidates = make(map[string]*candidate)
	}
	for _, p := range c.peers {
		c.ObserveLeaderPreference(p.lastProbe.GetLeaderPreference())
		if !c.membership.findByName(p.name).GetVoter() {
			delete(state.candidates, p.name)
		} else if state.candidates[p.name] == nil {
			state.candidates[p.name] = &candidate{ineligibleTime: c.now}
		} else if status := c.getFreshStatus(p); status.GetWriteLatencyNs() == 0 || status.Leader {
			// A voter that has just lost the leadership may have crashed, although its last probe is recent.
			state.candidates[p.name].ineligibleTime = c.now
		}
	}
	if c.leadership == nil || state.writeLatency == 0 || c.isTransferring() {
		return
	}
	if successor := c.findBetterVoter(); successor != nil {
		voter := state.candidates[successor.Name]
		voter.transferCount, voter.lastTransferTime, voter.ineligibleTime = voter.transferCount+1, c.now, c.now
		// The successor may have to receive the last entries, and then needs one round trip to depose this leader.
		timeout := minPlacementTransferTimeout + 3*c.findPeer(successor.Name).delay.baseRoundTrip
		c.startRepeatedTransfer([]*v1.Member{successor}, timeout, "another voter is better placed")
	}
}

// isReadyToLead reports whether a transfer to the voter would complete quickly, and would last.
func (c *Core) isReadyToLead(p *peer) bool {
	voter := c.placement.candidates[p.name]
	if c.now-voter.lastTransferTime > placementBackoffLifetime {
		voter.transferCount = 0
	}
	lagTicks := applyLagTicks + uint64(min(p.delay.baseRoundTrip, maxBaseRoundTrip)/TickInterval)
	return c.now-voter.ineligibleTime >= minEligibleTime<<min(voter.transferCount, maxPlacementBackoffExponent) &&
		p.status.ClockConfirmed && !p.status.WriteSlow && p.status.AppliedIndex >= c.getPastCommitIndex(lagTicks)
}

// findBetterVoter returns the best placed of the voters that are ready to lead, if it is better placed than this replica.
func (c *Core) findBetterVoter() (best *v1.Member) {
	bestRank := c.getRank(c.name, c.config.Site, c.placement.writeLatency)
	for _, member := range c.membership.members {
		p := c.findPeer(member.Name)
		if status := c.getFreshStatus(p); member.Voter && status.GetWriteLatencyNs() > 0 {
			if rank := c.getRank(p.name, status.Site, time.Duration(status.WriteLatencyNs)); rank.isBetterThan(bestRank) && c.isReadyToLead(p) {
				best, bestRank = member, rank
			}
		}
	}
	return best
}

// getPlacementDelayTicks lets the vote request of a better candidate in another site arrive before this replica's own
// timeout. That one has a longer log, or else is better placed. Names break a tie, because distance makes split votes likely.
func (c *Core) getPlacementDelayTicks() (ticks int) {
	ownRank, ownEntry := c.getRank(c.name, c.config.Site, c.placement.writeLatency), c.log.getLastEntry()
	for _, p := range c.peers {
		status := c.getFreshStatus(p)
		if status.GetWriteLatencyNs() == 0 || status.Leader || isBefore(status.LastEntry, ownEntry) {
			continue
		}
		rank := c.getRank(p.name, status.Site, time.Duration(status.WriteLatencyNs))
		precedes := isBefore(ownEntry, status.LastEntry) || p.name < c.name && !ownRank.isBetterThan(rank)
		if rank.isBetterThan(ownRank) || precedes && p.delay.baseRoundTrip >= minLatencyGain {
			ticks = max(ticks, placementElectionTicks+int(p.delay.baseRoundTrip/TickInterval))
		}
	}
	return ticks
}

// describeSites returns members with the sites that they have reported.
func (c *Core) describeSites(members []*v1.Member) []*v1.Member {
	members = slices.Clone(members)
	for index, member := range members {
		site := c.config.Site
		if p := c.findPeer(member.Name); p != nil {
			site = p.lastProbe.GetSite()
		} else if member.Name != c.name {
			continue
		}
		if site != "" {
			members[index] = proto.CloneOf(member)
			members[index].Site = site
		}
	}
	return members
}

// describePlacement adds the site, the preference and the round trips to the members that answer to status.
func (c *Core) describePlacement(status *v1.ReplicaStatus) {
	status.Member.Site, status.LeaderPreference = c.config.Site, c.placement.preference
	for _, member := range c.latestMembership.members {
		// The probes of a very distant member arrive, but are never provably recent.
		if p := c.findPeer(member.Name); p != nil && p.status != nil && c.now-p.lastProbeAt < maxBaseRoundTrip {
			roundTrip, _ := p.delay.recent.GetMinimum()
			status.RoundTrips = append(status.RoundTrips, &v1.PeerRoundTrip{Name: p.name, RoundTripUs: uint64(roundTrip.Microseconds())})
		}
	}
}
