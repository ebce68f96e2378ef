package core

import "go.etcd.io/raft/v3/raftpb"

// Raft paces a leader only by its followers' logs, so the log of a follower that applies more slowly would grow without
// a bound. Such a learner or gateway withholds its acknowledgements. The leader then sends maxInflightBytes more, and later a snapshot.
// A voter never does: the majority can need it at any time, and it could not restore that snapshot during a stall.

// maxBacklogFlushCount, times Config.FlushIntervalBytes, is the size of the committed entries that may wait for the ledger.
const maxBacklogFlushCount = 8

// applyBacklog measures those entries, in one range for each tick.
type applyBacklog struct {
	ranges    []committedRange
	sizeBytes int
}

type committedRange struct {
	lastIndex uint64
	sizeBytes int
}

func (c *Core) tickApplyBacklog() {
	b, index := &c.applies.backlog, max(c.applies.appliedIndex, c.log.getBaseIndex())
	for len(b.ranges) > 0 && b.ranges[0].lastIndex <= index {
		b.ranges, b.sizeBytes = b.ranges[1:], b.sizeBytes-b.ranges[0].sizeBytes
	}
	if len(b.ranges) > 0 {
		index = b.ranges[len(b.ranges)-1].lastIndex
	}
	next := committedRange{lastIndex: c.log.hardState.GetCommit()}
	if next.lastIndex <= index {
		return
	}
	for _, entry := range c.log.listEntriesAfter(index) {
		if entry.GetIndex() <= next.lastIndex {
			next.sizeBytes += len(entry.GetData()) + entryOverheadBytes
		}
	}
	b.ranges, b.sizeBytes = append(b.ranges, next), b.sizeBytes+next.sizeBytes
}

// dropsAppendResponse reports whether message must not leave. The leader asks again after each heartbeat.
func (c *Core) dropsAppendResponse(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgAppResp && c.applies.backlog.sizeBytes > maxBacklogFlushCount*c.config.FlushIntervalBytes &&
		!c.latestMembership.findByName(c.name).GetVoter()
}
