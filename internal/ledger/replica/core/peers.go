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
	// A probe describes its sender for statusTimeout and the base round trip after the probe that it echoes was sent.
	statusTimeout = 750 * time.Millisecond
	// maxBaseRoundTrip bounds that allowance, because a first sample may include a pause.
	maxBaseRoundTrip = 2 * time.Second
	// A silent replica that is not a member is forgotten after nonMemberTimeout.
	nonMemberTimeout   = 10 * time.Second
	probeIntervalTicks = 2
)

// peer is what this replica knows about another. Times are monotonic.
type peer struct {
	name, address string
	// seedAddress is that of the configuration. After a move of all replicas, it is the only right one.
	seedAddress string
	receivedAt  time.Duration
	directUntil time.Duration
	// Until addressExpiryTick, only the process at the member's address has this name. conflictingBootID is that of the last other one.
	addressExpiryTick, conflictingBootID uint64

	// The latest known incarnation, and the highest index that it reported as applied.
	incarnation, appliedIndex uint64
	// appliedAt is when appliedIndex last rose.
	appliedAt time.Duration

	// lastProbe is echoed. status is the last probe that echoed one of ours.
	lastProbe   *peerv1.Probe
	lastProbeAt time.Duration
	status      *peerv1.Probe
	clockSample clockSample
	delay       delayEstimator
	// echoRoot is this replica's root at the position of the peer's.
	echoRoot    *peerv1.TreeRoot
	hasDiverged bool

	envelope           *peerv1.Envelope
	envelopeBytes      int
	deferred           deferredMessages
	probeSentAt        time.Duration
	lastAppendResponse appendResponse
	lastAppend         sentAppend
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
	if p == nil || p.status == nil || c.now-time.Duration(p.status.EchoMonotonicNs) > statusTimeout+min(p.delay.baseRoundTrip, maxBaseRoundTrip) {
		return nil
	}
	return p.status
}

// HasLeaderRoundTrip reports whether this replica leads, or the leader has echoed one of its probes within statusTimeout.
// Knowing a leader is not enough, because heartbeats also arrive over a slow or one-way path.
func (c *Core) HasLeaderRoundTrip() bool {
	return c.leadership != nil || c.getFreshStatus(c.findPeer(c.requests.leader.name)) != nil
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
