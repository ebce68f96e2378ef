package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// Heartbeats and probes need no disk, so answering them does not show that a replica can vote or commit.
const (
	// A log write is slow once it has been in flight for slowWriteTicks.
	slowWriteTicks = 2
	// A leader that commits nothing for maxCommitDelayTicks steps down, if a recovering voter could then take part.
	maxCommitDelayTicks = 20
	// A replica is stalled once it has applied none of its pending entries for stallTicks.
	stallTicks = 200
)

// diskProgress counts the ticks for which this replica has waited for disks.
type diskProgress struct {
	// writeTicks is the age of the write in flight.
	writeTicks int
	// unappliedTicks is how long the log or a voter has had entries after appliedIndex.
	unappliedTicks int
	appliedIndex   uint64
	// ledTerm is the last term in which this process led, or 0.
	ledTerm uint64

	checkpoints checkpointProgress
}

func (c *Core) tickDiskProgress() {
	c.tickApplyBacklog()
	c.tickCheckpoints()
	p := &c.diskProgress
	if c.writes.inFlight != nil {
		p.writeTicks++
	}
	if c.leadership != nil {
		p.ledTerm = c.leadership.term
	}
	p.unappliedTicks++
	if applied := c.applies.appliedIndex; applied != p.appliedIndex || applied >= c.log.getLastEntry().Index && !c.isBehindVoter() {
		p.appliedIndex, p.unappliedTicks = applied, 0
	}
}

// isBehindVoter reports whether a reachable voter has applied more entries. A replica that needs a snapshot has none of them in its log.
func (c *Core) isBehindVoter() bool {
	return c.IsServing() && c.latestMembership.findMember(func(member *v1.Member) bool {
		return member.Voter && c.getFreshStatus(c.findPeer(member.Name)).GetAppliedIndex() > c.applies.appliedIndex
	}) != nil
}

func (c *Core) isWriteSlow() bool { return c.diskProgress.writeTicks >= slowWriteTicks }

// isStalled reports whether this replica's disk, the lack of a majority that can append, or a missing snapshot has stopped its ledger.
func (c *Core) isStalled() bool { return c.IsServing() && c.diskProgress.unappliedTicks >= stallTicks }

// getReportedLastEntry leaves out the uncommitted entries of a slow write. This replica has not acknowledged
// them and cannot be elected, so a cold start that required them of a candidate would wait for its disk.
func (c *Core) getReportedLastEntry() *peerv1.EntryID {
	if !c.isWriteSlow() {
		return c.log.getLastEntry()
	}
	index := c.log.getLastEntry().Index
	for _, pending := range []*write{c.writes.inFlight, c.writes.next} {
		if pending != nil && len(pending.record.Entries) > 0 {
			index = min(index, pending.record.Entries[0].Index-1)
		}
	}
	// A leader also knows that no entry of its own term beyond its commit index was committed in that term.
	for index > c.log.hardState.Commit && c.log.getEntryID(index).Term == c.diskProgress.ledTerm {
		index--
	}
	return c.log.getEntryID(max(index, c.log.hardState.Commit))
}

// isQuorumWriting reports whether every quorum of the reachable voters includes one with a slow write. Its vote
// or acknowledgement follows that write, so a timeout would only discard the answer and cause another write.
func (c *Core) isQuorumWriting() bool {
	reachableCount, writingCount := 0, 0
	for _, member := range c.membership.members {
		status := c.getFreshStatus(c.findPeer(member.Name))
		if !member.Voter || status == nil && member.Name != c.name {
			continue
		}
		if status.GetWriteSlow() || member.Name == c.name && c.isWriteSlow() {
			writingCount++
		} else if status != nil && !status.Active {
			continue
		}
		reachableCount++
	}
	quorum := c.membership.getQuorum()
	return reachableCount >= quorum && reachableCount-writingCount < quorum
}

// isReadyForElection reports whether only the presence of a leader keeps this replica out of Raft.
func (c *Core) isReadyForElection() bool {
	r := &c.recovery
	return r.phase == phaseProbing && r.hasIncarnation && c.isStorageIdle() && !c.identity.RollbackSuspected && c.evaluateColdStart().blockingReason == ""
}

// resignUnlessCommitting reports whether the leader has stepped down. A restarted voter stays out of Raft until
// the leader commits its incarnation without it, or until there is no leader and evaluateColdStart admits it.
func (c *Core) resignUnlessCommitting() bool {
	l, commitIndex := c.leadership, c.log.hardState.Commit
	waitingVoter := c.membership.findMember(func(member *v1.Member) bool {
		return member.Voter && c.getFreshStatus(c.findPeer(member.Name)).GetReadyForElection()
	})
	l.commitDelayTicks++
	if waitingVoter == nil || commitIndex != c.getPastCommitIndex(1) || commitIndex == c.log.getLastEntry().Index {
		l.commitDelayTicks = 0
	}
	if l.commitDelayTicks <= maxCommitDelayTicks*c.congestion.TimeoutFactor {
		return false
	}
	c.config.Logger.Warn("stepping down because nothing commits without a recovering voter", "voter", waitingVoter.Name)
	// The first check marks every follower as inactive, so the second finds no quorum.
	for range 2 {
		c.stepLocalMessage(&raftpb.Message{Type: new(raftpb.MsgCheckQuorum), From: new(raft.LocalAppendThread)})
	}
	c.processReady()
	c.sendProbes()
	return true
}
