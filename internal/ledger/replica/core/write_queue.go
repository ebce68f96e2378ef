package core

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// writeQueue merges everything that arrives during one fsync into the next.
type writeQueue struct {
	inFlight, next *write
	compactIndex   uint64
}

type write struct {
	record *peerv1.LogRecord
	// Delivered once the record and all earlier ones are durable.
	messages []*raftpb.Message
}

// addMessage skips a repeated message. Each heartbeat causes one, for as long as the disk is stalled.
func (w *write) addMessage(message *raftpb.Message) {
	const comparedCount = 8
	isRepeated := slices.ContainsFunc(w.messages[max(0, len(w.messages)-comparedCount):], func(queued *raftpb.Message) bool {
		return queued.GetIndex() == message.GetIndex() && queued.GetType() == message.GetType() && proto.Equal(queued, message)
	})
	if !isRepeated {
		w.messages = append(w.messages, message)
	}
}

func (c *Core) getNextRecord() *peerv1.LogRecord {
	if c.writes.next == nil {
		c.writes.next = &write{record: new(peerv1.LogRecord)}
	}
	return c.writes.next.record
}

func (c *Core) updateIdentity(update func(*peerv1.Identity)) {
	c.identity = proto.CloneOf(c.identity)
	update(c.identity)
	c.getNextRecord().Identity = c.identity
}

// queueRaftState schedules the write for ready. A change of only the commit index
// causes no write; it is stored with the next one.
func (c *Core) queueRaftState(ready raft.Ready) {
	if !raft.IsEmptyHardState(ready.HardState) {
		previous := c.log.hardState
		c.log.hardState = &peerv1.HardState{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()}
		if previous.Term != ready.GetTerm() || previous.Vote != ready.GetVote() {
			c.getNextRecord()
			c.resetElectionTimer(minElectionTicks)
		}
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		header := new(peerv1.SnapshotHeader)
		requireNoError(proto.Unmarshal(ready.Snapshot.GetData(), header))
		requireNoError(c.log.ApplySnapshot(ready.Snapshot))
		record := c.getNextRecord()
		record.Snapshot, record.Entries = header.LastEntry, nil
		c.setMembership(committedMembership{entry: header.MembershipEntry, members: header.Membership.GetMembers()})
	}
	if len(ready.Entries) > 0 {
		requireNoError(c.log.Append(ready.Entries))
		record := c.getNextRecord()
		record.Entries = append(record.Entries, convertToLogEntries(ready.Entries)...)
	}
}

// deliverAfterWrites delivers messages once everything queued so far is durable.
func (c *Core) deliverAfterWrites(messages []*raftpb.Message) {
	last := c.writes.next
	if last == nil {
		last = c.writes.inFlight
	}
	if last != nil {
		for _, message := range messages {
			last.addMessage(message)
		}
		return
	}
	for _, message := range messages {
		c.deliverRaftMessage(message)
	}
}

func (c *Core) startWrite() {
	queue := &c.writes
	if queue.inFlight != nil || queue.next == nil {
		return
	}
	queue.next.record.HardState = c.log.hardState
	c.output.Write = &WriteTask{Record: queue.next.record, CompactIndex: queue.compactIndex}
	*queue = writeQueue{inFlight: queue.next}
}

// FinishWrite reports that the outstanding WriteTask is durable. A failed write
// has no report: the host must stop the replica, since a retried fsync proves nothing.
func (c *Core) FinishWrite() {
	finished := c.writes.inFlight
	c.writes.inFlight, c.diskProgress.writeTicks = nil, 0
	if c.leadership != nil {
		c.leadership.writeLagTicks = 0
	}
	if identity := finished.record.Identity; identity != nil {
		c.incarnation = identity.Incarnation
	}
	if snapshot := finished.record.Snapshot; snapshot != nil {
		c.queueSnapshotRestore(snapshot)
	}
	if c.node == nil {
		return
	}
	for _, message := range finished.messages {
		c.deliverRaftMessage(message)
	}
}

// isStorageIdle reports whether no write or apply is queued or outstanding.
func (c *Core) isStorageIdle() bool {
	return c.writes.inFlight == nil && c.writes.next == nil && len(c.applies.queue) == 0
}
