package core

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	// A leader starts a transfer after maxUnconfirmedTime without a clock majority, which is before its ledger time stops.
	maxUnconfirmedTime = 2 * time.Second
	// Raft refuses proposals during a transfer, so such a transfer lasts for clockTransferTimeout in each clockTransferInterval.
	clockTransferTimeout, clockTransferInterval = 2 * time.Second, 10 * time.Second
)

// TransferLeadership starts a transfer to another reachable voter, unless one is in progress. The replica is then no longer given the leadership.
// It reports false if the replica does not lead, or if there is no such voter.
func (c *Core) TransferLeadership() bool {
	c.placement.isStopping = true
	return c.leadership != nil && c.startTransfer(0, "the replica is stopping")
}

// listFollowersWithEntry returns the other voters that take part in Raft and have acknowledged index.
func (c *Core) listFollowersWithEntry(index uint64) []*v1.Member {
	return slices.DeleteFunc(slices.Clone(c.membership.members), func(member *v1.Member) bool {
		return !member.Voter || !c.getFreshStatus(c.findPeer(member.Name)).GetActive() || c.leadership.acknowledged[member.RaftId].GetIndex() < index
	})
}

// startTransfer is TransferLeadership among the voters that have acknowledged minIndex. A successor may stall
// after its last acknowledgement, so all are tried in turn: first the longest log, and of those the fastest.
func (c *Core) startTransfer(minIndex uint64, reason string) bool {
	return c.startTransferAmong(c.listFollowersWithEntry(minIndex), reason)
}

func (c *Core) startTransferAmong(candidates []*v1.Member, reason string) bool {
	if c.node.BasicStatus().LeadTransferee != raft.None {
		return true
	}
	l := c.leadership
	if len(candidates) == 0 {
		return false
	}
	successor := slices.MinFunc(candidates, func(a, b *v1.Member) int {
		first, second := l.acknowledged[a.RaftId], l.acknowledged[b.RaftId]
		return cmp.Or(cmp.Compare(l.transferCounts[a.RaftId], l.transferCounts[b.RaftId]),
			cmp.Compare(second.GetIndex(), first.GetIndex()), cmp.Compare(first.receivedAt, second.receivedAt))
	})
	c.config.Logger.Info("transferring leadership", "reason", reason, "successor", successor.Name)
	l.transferCounts[successor.RaftId]++
	c.node.TransferLeader(successor.RaftId)
	return true
}

// startRepeatedTransfer is startTransferAmong for up to timeout. Raft's own may be shorter than the round trip.
func (c *Core) startRepeatedTransfer(candidates []*v1.Member, timeout time.Duration, reason string) {
	if c.startTransferAmong(candidates, reason) {
		c.leadership.repeatedTransferDeadline, c.leadership.repeatedSuccessorID = c.now+timeout, c.node.BasicStatus().LeadTransferee
	}
}

func (c *Core) tickRepeatedTransfer() {
	l, status := c.leadership, c.node.BasicStatus()
	switch {
	case l == nil || status.RaftState != raft.StateLeader || l.repeatedSuccessorID == 0:
	case c.now >= l.repeatedTransferDeadline:
		if status.LeadTransferee == l.repeatedSuccessorID {
			c.node.TransferLeader(status.ID) // A transfer to the leader itself aborts the other one.
		}
		l.repeatedSuccessorID = 0
	case status.LeadTransferee == raft.None:
		c.node.TransferLeader(l.repeatedSuccessorID)
	}
}

// isTransferring reports whether a leader has begun to pass on its leadership, or has lost it.
func (c *Core) isTransferring() bool {
	status := c.node.BasicStatus()
	return status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None || c.leadership.repeatedSuccessorID != 0
}

// transferForClock passes the leadership of a replica that cannot confirm ledger time to a voter that can.
func (c *Core) transferForClock() {
	l := c.leadership
	if l == nil || c.isTransferring() || c.wasClockConfirmedWithin(maxUnconfirmedTime) || c.now-l.startedAt < maxUnconfirmedTime {
		return
	}
	if l.repeatedTransferDeadline == 0 || c.now-l.repeatedTransferDeadline >= clockTransferInterval-clockTransferTimeout {
		c.startRepeatedTransfer(c.listFollowersWithClock(c.node.BasicStatus().GetCommit()), clockTransferTimeout, "no majority confirms this replica's clock")
	}
}

// listFollowersWithClock returns the voters that confirm ledger time and have acknowledged index.
// It goes by the arrival of their probes, because none of a distant voter is provably recent.
func (c *Core) listFollowersWithClock(index uint64) []*v1.Member {
	return slices.DeleteFunc(slices.Clone(c.membership.members), func(member *v1.Member) bool {
		p := c.findPeer(member.Name)
		if !member.Voter || p == nil || c.now-p.lastProbeAt > statusTimeout || c.leadership.acknowledged[member.RaftId].GetIndex() < index {
			return true
		}
		return !p.lastProbe.GetActive() || !p.lastProbe.GetClockConfirmed() || p.lastProbe.GetWriteSlow()
	})
}
