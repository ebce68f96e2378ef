package core

import (
	"cmp"
	"slices"
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

const (
	// A link is down if no frame crossed it for linkTimeout.
	linkTimeout = 250 * time.Millisecond
	// A probe describes its sender for statusTimeout after the probe that it echoes was sent.
	statusTimeout = 750 * time.Millisecond
	// A silent replica that is not a member is forgotten after nonMemberTimeout.
	nonMemberTimeout   = 10 * time.Second
	probeIntervalTicks = 2
	// An envelope is closed once it holds maxEnvelopeBytes.
	maxEnvelopeBytes = 1 << 20
)

// peer is what this replica knows about another. Times are monotonic.
type peer struct {
	name, address string
	// seedAddress is that of the configuration. After a move of all replicas, it is the only right one.
	seedAddress string
	receivedAt  time.Duration
	directUntil time.Duration

	// The latest known incarnation, and the highest index that it reported as applied.
	incarnation, appliedIndex uint64
	// appliedAt is when appliedIndex last rose.
	appliedAt time.Duration

	// lastProbe is echoed. status is the last probe that echoed one of ours.
	lastProbe   *peerv1.Probe
	lastProbeAt time.Duration
	status      *peerv1.Probe
	clockSample clockSample
	// echoRoot is this replica's root at the position of the peer's.
	echoRoot    *peerv1.TreeRoot
	hasDiverged bool

	envelope           *peerv1.Envelope
	envelopeBytes      int
	deferred           deferredMessages
	probeSentAt        time.Duration
	lastAppendResponse appendResponse
}

// observeIncarnation reports whether incarnation is the peer's latest.
func (p *peer) observeIncarnation(incarnation uint64) bool {
	if incarnation > p.incarnation {
		p.incarnation, p.appliedIndex = incarnation, 0
		p.status, p.hasDiverged = nil, false
	}
	return incarnation == p.incarnation
}

func (c *Core) searchPeer(name string) (index int, found bool) {
	return slices.BinarySearchFunc(c.peers, name, func(p *peer, name string) int { return cmp.Compare(p.name, name) })
}

func (c *Core) findPeer(name string) *peer {
	if index, found := c.searchPeer(name); found {
		return c.peers[index]
	}
	return nil
}

func (c *Core) getOrAddPeer(name string) *peer {
	index, found := c.searchPeer(name)
	if !found {
		c.peers = slices.Insert(c.peers, index, &peer{name: name, receivedAt: c.now})
	}
	return c.peers[index]
}

// getFreshStatus returns the peer's probe if it is provably recent, or nil.
func (c *Core) getFreshStatus(p *peer) *peerv1.Probe {
	if p == nil || p.status == nil || c.now-time.Duration(p.status.EchoMonotonicNs) > statusTimeout {
		return nil
	}
	return p.status
}

func (c *Core) tickPeers() {
	if !c.IsServing() {
		c.sendProbes()
		return
	}
	c.peers = slices.DeleteFunc(c.peers, func(p *peer) bool {
		return c.now-p.receivedAt > nonMemberTimeout && c.latestMembership.findByName(p.name) == nil
	})
	for _, p := range c.peers {
		isDue := c.tickCount%probeIntervalTicks == 0
		if p.lastProbe.GetLeader() && c.leadership == nil {
			// receiveProbe answers a leader, unless its probes are late.
			isDue = c.now-p.probeSentAt > probeIntervalTicks*TickInterval+TickInterval/4
		}
		if isDue {
			c.sendProbe(p)
		}
	}
}

func (c *Core) sendProbes() {
	for _, p := range c.peers {
		c.sendProbe(p)
	}
}

func (c *Core) sendProbe(recipient *peer) {
	probe := c.newProbe()
	probe.RecipientIncarnation, probe.RecipientAppliedIndex = recipient.incarnation, recipient.appliedIndex
	probe.Root, probe.EchoRoot = c.roots.root, recipient.echoRoot
	if last := recipient.lastProbe; last != nil {
		probe.EchoBootId, probe.EchoMonotonicNs, probe.EchoDelayNs = last.BootId, last.MonotonicNs, int64(c.now-recipient.lastProbeAt)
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
		LogLost:           c.identity.LogLost,
		ModelsRepaired:    c.modelsRepaired && c.IsServing(),
		Term:              c.log.hardState.Term,
		LastEntry:         c.log.getLastEntry(),
		AppliedIndex:      c.applies.appliedIndex,
		KnownIndex:        c.recovery.knownIndex,
		KnownPosition:     c.recovery.knownPosition,
		MembershipEntry:   c.latestMembership.entry,
	}
	if c.findLeader().name == "" {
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
	if probe.Membership != nil {
		c.observeMembership(committedMembership{entry: probe.MembershipEntry, members: probe.Membership.Members})
	}
	c.collectRollbackEvidence(origin, probe)
	if probe.EchoBootId == c.bootID {
		origin.status = probe
		c.sampleClock(origin, probe)
	}
	// The answer to a leader shares an envelope with the response to its heartbeat.
	if isNewBoot || probe.Leader && c.leadership == nil && c.now-origin.probeSentAt >= TickInterval {
		c.sendProbe(origin)
	}
}

// getEnvelope returns the envelope that is being filled for recipient.
func (c *Core) getEnvelope(recipient *peer) *peerv1.Envelope {
	if recipient.envelope == nil {
		recipient.envelope = &peerv1.Envelope{From: c.name, To: recipient.name, Incarnation: c.incarnation}
	}
	return recipient.envelope
}

func (c *Core) addEnvelopeBytes(recipient *peer, sizeBytes int) {
	if recipient.envelopeBytes += sizeBytes; recipient.envelopeBytes >= maxEnvelopeBytes {
		c.flushEnvelope(recipient)
	}
}

func (c *Core) flushEnvelopes() {
	for _, p := range c.peers {
		if p.envelope != nil {
			c.flushEnvelope(p)
		}
	}
}

func (c *Core) flushEnvelope(recipient *peer) {
	envelope := recipient.envelope
	recipient.envelope, recipient.envelopeBytes = nil, 0
	newProbeEnvelope := func() *peerv1.Envelope {
		return &peerv1.Envelope{From: c.name, To: recipient.name, Incarnation: envelope.Incarnation, Probe: envelope.Probe}
	}
	if envelope.Probe != nil && recipient.seedAddress != "" && recipient.seedAddress != recipient.address && c.getFreshStatus(recipient) == nil {
		c.output.Messages = append(c.output.Messages, Message{Address: recipient.seedAddress, Envelope: newProbeEnvelope()})
	}
	relay := c.findRelay(recipient)
	if relay == nil {
		c.sendDirectEnvelope(recipient, envelope)
		return
	}
	c.sendDirectEnvelope(relay, envelope)
	if envelope.Probe != nil {
		// The direct copy detects that the link is back.
		c.sendDirectEnvelope(recipient, newProbeEnvelope())
	}
}

func (c *Core) sendDirectEnvelope(recipient *peer, envelope *peerv1.Envelope) {
	if recipient.address != "" {
		c.output.Messages = append(c.output.Messages, Message{Address: recipient.address, Envelope: envelope})
	}
}

// findRelay returns a peer that can pass envelopes to a recipient that this replica cannot reach, or nil.
func (c *Core) findRelay(recipient *peer) *peer {
	recipientSenders, isKnown := c.getDirectSenders(recipient)
	if slices.Contains(recipientSenders, c.name) {
		return nil
	}
	for _, relay := range c.peers {
		relaySenders, _ := c.getDirectSenders(relay)
		if relay == recipient || !slices.Contains(relaySenders, c.name) {
			continue
		}
		// Without a report from the recipient, assume that its link to the relay is symmetric.
		if slices.Contains(recipientSenders, relay.name) || !isKnown && slices.Contains(relaySenders, recipient.name) {
			return relay
		}
	}
	return nil
}

func (c *Core) getDirectSenders(p *peer) (names []string, isKnown bool) {
	if p.lastProbe == nil || c.now-p.lastProbeAt > linkTimeout {
		return nil, false
	}
	return p.lastProbe.DirectSenders, true
}
