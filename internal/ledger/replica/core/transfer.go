package core

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// TransferLeadership starts a transfer to another reachable voter, unless one is in progress.
// It reports false if the replica does not lead, or if there is no such voter.
func (c *Core) TransferLeadership() bool {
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
	if c.node.BasicStatus().LeadTransferee != raft.None {
		return true
	}
	l, candidates := c.leadership, c.listFollowersWithEntry(minIndex)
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
