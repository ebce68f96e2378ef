package core

import (
	"math"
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

	unflushedBytes int
	flushing       bool
	lastFlushTime  time.Duration
}

type apply struct {
	task     ApplyTask
	messages []*raftpb.Message
}

// queueSnapshotRestore runs only after the log names the snapshot, so that a
// restart can finish the restore.
func (c *Core) queueSnapshotRestore(snapshot *peerv1.EntryID) {
	c.applies.queue = append(c.applies.queue, &apply{task: ApplyTask{Snapshot: snapshot}})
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
		applies.queue = append(applies.queue, new(apply))
	}
	last := applies.queue[len(applies.queue)-1]
	last.task.Entries = append(last.task.Entries, entries...)
	last.messages = append(last.messages, message.GetResponses()...)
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

// The unflushed entries, their memtable and the retained log are all in memory.
// While no member lags, their sizes follow the population, as the rate of writes
// does, and not the length of the history. See journal/growth.md.
const (
	minFlushIntervalBytes        = 512 << 10
	flushIntervalBytesPerPatient = 64
	// minEarlyFlushGap keeps a burst of writes from causing many small flushes.
	minEarlyFlushGap        = 3 * time.Second
	minRetainedLogBytes     = 1 << 20
	retainedBytesPerPatient = 64
	// maxUnneededLogBytes bounds the log that is kept although every member has applied it.
	maxUnneededLogBytes = 32 << 20
	// Applying a record takes about ten times as long as copying it in a snapshot,
	// and the retained log takes memory. So a replica that lacks more than about a
	// twentieth of the records gets a snapshot.
	retainedBytesPerRecord = 10
)

func (c *Core) isFlushDue() bool {
	unflushedBytes := c.applies.unflushedBytes
	return unflushedBytes >= c.config.FlushIntervalBytes ||
		unflushedBytes >= c.getFlushIntervalBytes() && c.now-c.applies.lastFlushTime >= minEarlyFlushGap
}

func (c *Core) getFlushIntervalBytes() int {
	return min(c.config.FlushIntervalBytes, minFlushIntervalBytes+flushIntervalBytesPerPatient*c.config.Ledger.GetPatientCount())
}

// FinishFlush reports that the ledger is durable through durableIndex.
func (c *Core) FinishFlush(durableIndex uint64) {
	c.applies.flushing = false
	maxBytes := min(c.config.RetainedLogBytes, minRetainedLogBytes+retainedBytesPerRecord*int(c.config.Ledger.GetState().Position))
	minBytes := min(maxBytes, maxUnneededLogBytes, minRetainedLogBytes+retainedBytesPerPatient*c.config.Ledger.GetPatientCount())
	if len(c.snapshotRecipients) > 0 {
		maxBytes *= snapshotRetentionFactor
		minBytes = maxBytes
	}
	// A shorter flush interval must not shorten the absence that the log covers.
	maxBytes += c.config.FlushIntervalBytes - c.getFlushIntervalBytes()
	c.processReady()
	unneededIndex := min(c.log.findIndexBefore(minBytes), c.findMinPeerAppliedIndex())
	index := min(durableIndex, c.applies.appliedIndex, max(unneededIndex, c.log.findIndexBefore(maxBytes)))
	if index > c.log.getBaseIndex() {
		requireNoError(c.log.Compact(index))
		c.writes.compactIndex = index
	}
}

// findMinPeerAppliedIndex returns an index through which every other member has
// reported applying the log. Followers use it too, because any of them may lead next.
func (c *Core) findMinPeerAppliedIndex() uint64 {
	index := uint64(math.MaxUint64)
	for _, member := range c.latestMembership.members {
		if p := c.findPeer(member.Name); p != nil {
			index = min(index, p.appliedIndex)
		} else if member.Name != c.name {
			return 0
		}
	}
	return index
}
