package coordinator

import (
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// slowCollectionTime is the time that a sum must have had for one missed deadline to prove that its link is slow.
const slowCollectionTime = 10 * time.Second

// hasStalledSince reports whether this process or the ledger has stalled after startTime, so that a timeout is no evidence about a peer.
func (c *Coordinator) hasStalledSince(startTime time.Time) bool {
	now := c.config.Environment.ReadClock()
	_, isFresh := c.config.View.GetTime(now)
	return !isFresh || c.config.View.GetStallEndTime(now).After(startTime)
}

// RecordProbe adds the outcome of a probe to the link health table. A failure counts only with a fresh view, and
// unless this process has stalled past the probe's timeout. So neither a pause nor the loss of the ledger majority marks a link as broken.
func (c *Coordinator) RecordProbe(name string, startTime time.Time, err error) {
	now := c.config.Environment.ReadClock()
	if _, isFresh := c.config.View.GetTime(now); err == nil || isFresh && now.Sub(startTime) < node.ProbeTimeout+node.ProbeInterval/2 {
		c.config.Links.RecordProbe(name, startTime, now, err == nil)
	}
}

// GetTimeouts returns the timeouts of the most distant voter or ready aggregator.
func (c *Coordinator) GetTimeouts() (timeouts node.Timeouts) {
	addNode := func(name string) {
		if next := c.config.Links.GetTimeouts(name); next.RoundTrip >= timeouts.RoundTrip {
			timeouts = next
		}
	}
	presence := c.config.View.GetPresence()
	for _, member := range presence.Replicas {
		if member.GetVoter() {
			addNode(member.GetName())
		}
	}
	for _, peer := range presence.ListReady() {
		addNode(peer.Name)
	}
	return timeouts
}

// NewPresence returns the coordinator's part of the aggregator's next heartbeat. Heartbeats
// carry the state of the links, so all aggregators know the same broken ones.
func (c *Coordinator) NewPresence() *fedfencev1.AggregatorPresence {
	now, nodes := c.config.Environment.ReadClock(), c.config.View.GetPresence()
	presence := &fedfencev1.AggregatorPresence{Name: c.config.Name, Site: c.config.Site, Encodings: uint32(protocol.AllEncodings)}
	c.fillDeclines(presence, now)
	for _, peer := range nodes.ListReady() {
		switch link := c.config.Links.GetLink(peer.Name, now); {
		case link.IsUnreachable:
			presence.UnreachablePeers = append(presence.UnreachablePeers, peer.Name)
		case now.Before(link.TransferRetryTime):
			presence.SlowPeers = append(presence.SlowPeers, peer.Name)
		case link.IsDistant:
			presence.DistantPeers = append(presence.DistantPeers, peer.Name)
		}
	}
	// Heartbeats need only one replica, but staging needs a majority of the voters.
	var voterCount, unreachableCount int
	for _, member := range nodes.Replicas {
		if member.GetVoter() {
			if voterCount++; c.config.Links.GetLink(member.GetName(), now).IsUnreachable {
				unreachableCount++
			}
		}
	}
	presence.DeclinesCoordination = presence.GetDeclinesCoordination() || 2*unreachableCount >= max(voterCount, 1)
	return presence
}

// recordSumOutcomes adds the round's sums to the link health table. Probes are too small to detect a slow link, or its recovery.
func (p *publication) recordSumOutcomes() {
	now := p.config.Environment.ReadClock()
	transfer := node.Transfer{
		Size: int(p.study.GetParameterCount()), StartTime: now.Add(-time.Duration(p.getDelayMs()) * time.Millisecond), EndTime: now,
		IsConclusive: p.collectionTime >= slowCollectionTime && !now.Before(p.collection.deadline), MinBackoff: getDeclineTime(p.study, p.collectionTime),
	}
	for _, partial := range p.collection.partials {
		if len(partial.summands) > 0 {
			p.config.Links.RecordTransfer(partial.peer.Name, transfer)
		}
	}
	for _, name := range p.collection.failedSumNames {
		if name != p.config.Name && p.config.Links.RecordFailedTransfer(name, transfer) {
			p.config.Logger.Warn("excluding an aggregator whose sums do not arrive", "aggregator", name, "study_id", p.studyID,
				"duration", p.config.Links.GetLink(name, now).TransferRetryTime.Sub(now))
			// The next round opens only after one heartbeat has sent the report, and one of the peer has fetched it.
			p.failedAt = now.Add(2 * view.HeartbeatInterval)
		}
	}
}
