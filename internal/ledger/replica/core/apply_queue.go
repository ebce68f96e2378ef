package core

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// snapshotRetentionFactor multiplies the retained log while a snapshot is in
// transit, so that the recipient can continue from it.
const snapshotRetentionFactor = 4

// applyQueue orders the ledger's work. Raft bounds its size.
type applyQueue struct {
	// If started is set, the host is running queue[0].
	queue   []*apply
	started bool

	appliedIndex uint64
	backlog      applyBacklog

	unflushedBytes int
	flushing       bool
	lastFlushTime  time.Duration
}

type apply struct {
	task     ApplyTask
	messages []*raftpb.Message
	queuedAt time.Duration
}

// queueSnapshotRestore runs only after the log names the snapshot, so that a
// restart can finish the restore.
func (c *Core) queueSnapshotRestore(snapshot *peerv1.EntryID) {
	c.applies.queue = append(c.applies.queue, &apply{task: ApplyTask{Snapshot: snapshot}, queuedAt: c.now})
}

func (c *Core) queueCommittedEntries(message *raftpb.Message) {
	entries := convertToLogEntries(message.GetEntries())
	for _, entry := range entries {
		if entry.MembershipChange {
			c.commitMembership(entry)
		}
	}
	applies := &c.applies
	count := len(applies.queue)
	if count == 0 || count == 1 && applies.started || applies.queue[count-1].task.Snapshot != nil {
		applies.queue = append(applies.queue, &apply{queuedAt: c.now})
	}
	last := applies.queue[len(applies.queue)-1]
	last.task.Entries = append(last.task.Entries, entries...)
	last.messages = append(last.messages, message.GetResponses()...)
}

// GetApplyQueueTime returns the monotonic time since which the oldest unapplied entry has been committed, or 0 without one.
func (c *Core) GetApplyQueueTime() time.Duration {
	if len(c.applies.queue) == 0 {
		return 0
	}
	return c.applies.queue[0].queuedAt
}

func (c *Core) startApply() {
	applies := &c.applies
	if !applies.started && len(applies.queue) > 0 {
		applies.started = true
		c.output.Apply = &applies.queue[0].task
	}
	if !applies.flushing && c.isFlushDue() {
		applies.flushing, applies.unflushedBytes, applies.lastFlushTime = true, 0, c.now
		c.output.Flush = true
	}
}

// FinishApply reports the outstanding ApplyTask, with the results of each of its entries.
func (c *Core) FinishApply(results [][]*v1.Result) {
	applies := &c.applies
	finished := applies.queue[0]
	applies.queue[0] = nil
	applies.queue, applies.started = applies.queue[1:], false
	if snapshot := finished.task.Snapshot; snapshot != nil {
		applies.appliedIndex = snapshot.Index
	}
	for i, entry := range finished.task.Entries {
		applies.appliedIndex = entry.Index
		applies.unflushedBytes += len(entry.Data) + entryOverheadBytes
		if c.leadership != nil {
			c.finishLeaderEntry(entry, results[i])
		}
	}
	for _, message := range finished.messages {
		c.stepLocalMessage(message)
	}
	c.deliverAppliedReads()
}
