package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// After a rollback that left no evidence, a replica may have committed entries that the majority lacks. Raft
// never compares committed entries, so that replica would acknowledge the majority's entries without storing them.

// excludesCommittedEntries reports whether a log that contains entry lacks an entry that this log has committed.
func (l *memoryLog) excludesCommittedEntries(entry *peerv1.EntryID) bool {
	switch commitIndex, baseIndex := l.hardState.Commit, l.getBaseIndex(); {
	case entry.GetIndex() > commitIndex:
		return entry.GetTerm() < l.getEntryID(commitIndex).Term
	case entry.GetIndex() < baseIndex:
		return entry.GetTerm() > l.getEntryID(baseIndex).Term
	default:
		return entry.GetTerm() != l.getEntryID(entry.GetIndex()).Term
	}
}

// rejectDivergentMessage reports whether message shows that its sender has other committed entries.
func (c *Core) rejectDivergentMessage(message *raftpb.Message) bool {
	if message.GetTerm() < c.log.hardState.Term {
		return false
	}
	isConflicting := func(term, index uint64) bool {
		return c.log.excludesCommittedEntries(&peerv1.EntryID{Term: term, Index: index})
	}
	hasConflict := false
	switch message.GetType() {
	case raftpb.MsgAppResp:
		return message.GetTerm() == c.log.hardState.Term && !message.GetReject() && message.GetIndex() > c.log.getLastEntry().Index
	case raftpb.MsgHeartbeat:
		if message.GetCommit() > c.log.getLastEntry().Index {
			c.suspectRollback("the leader remembers a longer log")
			return true
		}
	case raftpb.MsgApp:
		hasConflict = isConflicting(message.GetLogTerm(), message.GetIndex()) ||
			slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool { return isConflicting(entry.GetTerm(), entry.GetIndex()) })
	case raftpb.MsgSnap:
		metadata := message.GetSnapshot().GetMetadata()
		hasConflict = isConflicting(metadata.GetTerm(), metadata.GetIndex())
	default:
	}
	switch {
	case !hasConflict:
	case !c.IsServing() && c.recovery.admission.GetCommitted().GetTerm() == message.GetTerm():
		c.haltAsDiverged()
	default:
		// Only an admission proves that a majority has the leader's log.
		c.startProbing("the leader lacks a committed entry")
	}
	return hasConflict
}

// contradictsAdmission reports whether this replica has committed other entries than the majority that admitted it.
func (c *Core) contradictsAdmission(admission *peerv1.Admission) bool {
	// The majority may have reused a term, but no earlier entry has this incarnation.
	self := c.membership.findByID(c.identity.RaftId)
	return c.log.excludesCommittedEntries(admission.Committed) ||
		self != nil && self.Incarnation < c.incarnation && c.applies.appliedIndex >= admission.Committed.GetIndex()
}

func (c *Core) haltAsDiverged() {
	c.output.Halt = fmt.Errorf("%w: a majority lacks entries that it has committed through index %d", statemachine.ErrCorrupt, c.log.hardState.Commit)
}
