package core

import (
	"slices"
	"time"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// A scrub finds damage that the replica does not depend on yet. Discarding the data costs its vote
// until it has caught up, and a majority that does so at once never elects a leader again.

const (
	// discardDelayTicks outlasts the freshness of the last probe of a replica that has just discarded its data.
	discardDelayTicks = int(2 * (statusTimeout + maxBaseRoundTrip) / TickInterval)
	// Raft refuses proposals during a transfer, so a failed one is not repeated at once.
	damageTransferInterval = 2 * time.Second
)

type latentDamage struct {
	isFound bool
	// dispensableTicks counts the consecutive ticks in which isDispensable was true.
	dispensableTicks int
	// proofIndex was not applied when those ticks began. A probe needs no disk, so the other voters must apply it.
	proofIndex     uint64
	nextTransferAt time.Duration
}

// ReportDamage records that a stored file is damaged. The replica is then no longer given the leadership.
func (c *Core) ReportDamage() { c.damage.isFound, c.placement.isStopping = true, true }

// CanDiscardData reports whether the host may stop a replica with reported damage, and quarantine its data.
func (c *Core) CanDiscardData() bool {
	return c.damage.dispensableTicks >= discardDelayTicks && c.isDispensable(c.damage.proofIndex)
}

// isDispensable reports whether the other active voters that have a working disk and have applied minIndex are a majority.
// Of several damaged voters, the one with the lowest name goes first. Without space for a snapshot, this replica could not rejoin.
func (c *Core) isDispensable(minIndex uint64) bool {
	voterCount := 0
	for _, member := range c.latestMembership.members {
		status := c.getFreshStatus(c.findPeer(member.Name))
		if !member.Voter || !status.GetActive() || status.RaftId != member.RaftId {
			continue
		}
		if status.DataDamaged && member.Name < c.name {
			return false
		}
		if !status.WriteSlow && status.AppliedIndex >= minIndex {
			voterCount++
		}
	}
	return !c.isDiskReserved && 2*voterCount > c.latestMembership.countVotingMembers()
}

func (c *Core) tickDamage() {
	d := &c.damage
	if !d.isFound {
		return
	}
	if d.dispensableTicks == 0 {
		d.proofIndex = max(c.applies.appliedIndex, c.recovery.knownIndex) + 1
	}
	if d.dispensableTicks++; !c.isDispensable(0) {
		d.dispensableTicks = 0
	}
	// A leader would have to send its damaged state to the replica that goes first.
	if c.leadership != nil && !c.isTransferring() && c.now >= d.nextTransferAt {
		isDamaged := func(member *v1.Member) bool { return c.getFreshStatus(c.findPeer(member.Name)).GetDataDamaged() }
		if c.startTransferAmong(slices.DeleteFunc(c.listFollowersWithEntry(c.node.BasicStatus().GetCommit()), isDamaged), "a stored file is damaged") {
			d.nextTransferAt = c.now + damageTransferInterval
		}
	}
}
