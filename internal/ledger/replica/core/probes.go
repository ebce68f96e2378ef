package core

import (
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

func (c *Core) sendProbes() {
	for _, p := range c.peers {
		c.sendProbe(p)
	}
}

func (c *Core) sendProbe(recipient *peer) {
	probe := c.newProbe()
	probe.RecipientIncarnation, probe.RecipientAppliedIndex = recipient.incarnation, recipient.appliedIndex
	probe.WriteSlow, probe.ReadyForElection = c.isWriteSlow(), c.isReadyForElection()
	probe.SendingSnapshot = c.snapshotRecipients[c.latestMembership.findByName(recipient.name).GetRaftId()]
	probe.BaseRoundTripNs = int64(recipient.delay.baseRoundTrip)
	probe.Root, probe.EchoRoot = c.roots.root, recipient.echoRoot
	if last := recipient.lastProbe; last != nil {
		probe.EchoBootId, probe.EchoMonotonicNs, probe.EchoDelayNs = last.BootId, last.MonotonicNs, int64(c.now-recipient.lastProbeAt)
		if !last.Active {
			probe.MaxPosition = c.computeMaxPosition()
		}
	}
	if recipient.lastProbe.GetMembershipEntry().GetIndex() < c.latestMembership.entry.GetIndex() {
		probe.Membership = c.latestMembership.convertToProto()
	}
	c.sendDeferredMessages(recipient)
	c.getEnvelope(recipient).Probe, recipient.probeSentAt = probe, c.now
}

func (c *Core) newProbe() *peerv1.Probe {
	probe := &peerv1.Probe{
		Address:           c.config.Address,
		BootId:            c.bootID,
		MonotonicNs:       int64(c.now),
		WallTimeMs:        c.wallTimeMs,
		RaftId:            c.identity.RaftId,
		Active:            c.node != nil,
		Leader:            c.leadership != nil,
		RollbackSuspected: c.identity.RollbackSuspected,
		MaxClusterVersion: c.config.MaxClusterVersion,
		DiskReserved:      c.isDiskReserved,
		ClockConfirmed:    c.wasClockConfirmedWithin(linkTimeout),
		DataDamaged:       c.damage.isFound,
		LogLost:           c.identity.LogLost,
		ModelsRepaired:    c.modelsRepaired && c.IsServing(),
		Term:              c.log.hardState.Term,
		LastEntry:         c.getReportedLastEntry(),
		AppliedIndex:      c.applies.appliedIndex,
		KnownIndex:        c.recovery.knownIndex,
		KnownPosition:     c.recovery.knownPosition,
		MembershipEntry:   c.latestMembership.entry,
	}
	c.fillPlacement(probe)
	if c.node == nil || c.findLeader().name == "" {
		probe.MaxPosition = c.computeMaxPosition()
	}
	for _, p := range c.peers {
		if c.now < p.directUntil {
			probe.DirectSenders = append(probe.DirectSenders, p.name)
		}
	}
	return probe
}

// receiveProbe also takes probes of earlier incarnations: that is how a replica
// with an empty or old disk learns what the others remember.
func (c *Core) receiveProbe(origin *peer, probe *peerv1.Probe, isCurrent bool) {
	isNewBoot := origin.lastProbe.GetBootId() != probe.BootId
	if !isNewBoot && probe.MonotonicNs < origin.lastProbe.GetMonotonicNs() {
		return
	}
	origin.lastProbe, origin.lastProbeAt, origin.address = probe, c.now, probe.Address
	if isCurrent && probe.AppliedIndex > origin.appliedIndex {
		origin.appliedIndex, origin.appliedAt = probe.AppliedIndex, c.now
	}
	if probe.Membership != nil && !c.log.excludesCommittedEntries(probe.MembershipEntry) {
		c.observeMembership(committedMembership{entry: probe.MembershipEntry, members: probe.Membership.Members})
	}
	c.collectRollbackEvidence(origin, probe)
	if probe.EchoBootId == c.bootID {
		origin.status = probe
		roundTrip := max(c.now-time.Duration(probe.EchoMonotonicNs+probe.EchoDelayNs), 0)
		origin.delay.addSample(roundTrip, time.Duration(probe.BaseRoundTripNs), c.now)
		c.sampleClock(origin, probe, roundTrip)
	}
	// The answer to a leader shares an envelope with the response to its heartbeat.
	if isNewBoot || probe.Leader && c.leadership == nil && c.now-origin.probeSentAt >= TickInterval {
		c.sendProbe(origin)
	}
}
