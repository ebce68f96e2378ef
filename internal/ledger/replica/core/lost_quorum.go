package core

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// Beside a learner, three members have two voters. If one of those loses its log, the other is no
// quorum, so no leader can replace it. The other may also lack committed entries, because the learner
// may have acknowledged them, and its own replacement, as a voter. Only a minority of the disks is lost.
// With every member reachable, two steps recover: the voters get the entries that only a learner
// has applied, and then an empty voter takes its Raft ID back, as an older copy would.

// getLostQuorumStatus reports whether all members are reachable, and the voters still cannot elect a leader.
func (c *Core) getLostQuorumStatus() (result quorumStatus, isLost bool) {
	result = c.getQuorumStatus()
	return result, result.isComplete && (result.voterCount < c.latestMembership.getQuorum() || c.votersLackCommittedEntries(result))
}

func (c *Core) votersLackCommittedEntries(result quorumStatus) bool {
	entry := c.latestMembership.entry
	return isBefore(result.bestEntry, entry) || result.bestEntry.GetIndex() < max(entry.GetIndex(), result.maxAppliedIndex)
}

// shareAppliedEntries sends a snapshot to the voters that have applied less than this replica.
func (c *Core) shareAppliedEntries() {
	if c.findLeader().name != "" || c.tickCount%checkQuorumTicks != 0 {
		return
	}
	result, isLost := c.getLostQuorumStatus()
	if !isLost {
		return
	}
	c.applyThroughLatestMembership()
	for i, member := range c.latestMembership.members {
		if status := result.statuses[i]; member.Voter && member.RaftId == status.GetRaftId() && status.AppliedIndex < c.applies.appliedIndex {
			c.requestSnapshot(&raftpb.Message{From: new(c.identity.RaftId), To: new(member.RaftId), Term: new(result.term)})
		}
	}
}

// applyThroughLatestMembership is commitLatestMembership for a replica without a Raft node.
func (c *Core) applyThroughLatestMembership() {
	entry, state := c.latestMembership.entry, c.log.hardState
	if c.node != nil || entry.GetIndex() <= c.applies.appliedIndex || !c.log.containsEntry(entry) || !c.isStorageIdle() {
		return
	}
	entries := c.log.listEntriesAfter(c.applies.appliedIndex)[:entry.Index-c.applies.appliedIndex]
	c.applies.queue = append(c.applies.queue, &apply{task: ApplyTask{Entries: convertToLogEntries(entries)}})
	c.log.hardState = &peerv1.HardState{Term: state.Term, Vote: state.Vote, Commit: max(state.Commit, entry.Index)}
	c.setMembership(c.latestMembership)
}

// installSnapshot takes a snapshot while the replica has no Raft node. A snapshot holds only committed
// entries, so it is valid from any sender. Later entries stay unless they conflict with it.
func (c *Core) installSnapshot(snapshot *raftpb.Snapshot, last *peerv1.EntryID) {
	state := c.log.hardState
	if last.Index <= state.Commit || !c.isStorageIdle() {
		return
	}
	ready := raft.Ready{Snapshot: snapshot, HardState: &raftpb.HardState{Term: new(max(state.Term, last.Term)), Vote: new(state.Vote), Commit: new(last.Index)}}
	if last.Term > state.Term {
		ready.Vote = nil
	}
	if c.log.containsEntry(last) {
		ready.Entries = c.log.listEntriesAfter(last.Index)
	}
	c.queueRaftState(ready)
}

// reclaimRaftID reports whether this replica takes back the Raft ID whose log it has lost.
// That is safe if every quorum has a voter that holds all committed entries.
func (c *Core) reclaimRaftID() bool {
	membership := c.latestMembership
	self := membership.findByName(c.name)
	if !self.GetVoter() || self.RaftId == c.identity.RaftId {
		return false
	}
	result, isLost := c.getLostQuorumStatus()
	// Each later leader may have committed its empty entry without the remaining voters.
	maxIndex := result.bestEntry.GetIndex() + result.term - result.bestEntry.GetTerm()
	if !isLost || c.recovery.knownIndex > maxIndex || c.recovery.knownPosition > result.maxPosition {
		return false
	}
	incompleteCount := 0
	for i, member := range membership.members {
		if status := result.statuses[i]; member.Voter &&
			(member.RaftId != status.RaftId || status.LogLost || status.AppliedIndex < result.maxAppliedIndex || isBefore(status.LastEntry, membership.entry)) {
			incompleteCount++
		}
	}
	if incompleteCount >= membership.getQuorum() {
		return false
	}
	c.config.Logger.Warn("keeping the Raft ID without its log, because the other voters are no quorum", "raft_id", self.RaftId)
	c.updateIdentity(func(identity *peerv1.Identity) {
		identity.RaftId, identity.RollbackSuspected, identity.LogLost = self.RaftId, true, true
	})
	return true
}
