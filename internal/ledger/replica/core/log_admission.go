package core

import (
	"cmp"
	"time"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// Entries are applied in the order of the log, so priority ends where a proposal enters it.
// The leader therefore keeps only enough there for a replication and an apply to overlap.
const (
	maxUnappliedCost    = 1024
	maxUnappliedBatches = 64
	// While revocations wait, a batch that is uncommitted after slowReplicationDelay counts only toward
	// maxReplicatingCost, which lets 20,000 revocations a second commit at a latency of up to 200 ms.
	slowReplicationDelay = 10 * time.Millisecond
	maxReplicatingCost   = 4096
	// A hold's response waits for every earlier batch, so a log that takes longer than maxDrainTime to apply lowers that limit.
	maxDrainTime = 200 * time.Millisecond
)

// updateReplicatingLimit sets the limit to the cost that is applied in maxDrainTime, if batch has measured a full log.
func (b *batching) updateReplicatingLimit(batch proposedBatch, now time.Duration) {
	if batch.logCost >= maxUnappliedCost {
		cost := int(time.Duration(batch.logCost) * maxDrainTime / max(now-batch.proposedAt, time.Millisecond))
		b.replicatingLimit = min(max(cost, maxUnappliedCost), maxReplicatingCost)
	}
}

// isLogFull reports whether the leader must wait before it proposes another batch.
func (c *Core) isLogFull() bool {
	b := &c.leadership.batching
	if len(b.batches) >= maxUnappliedBatches || b.unappliedCost >= cmp.Or(b.replicatingLimit, maxReplicatingCost) {
		return true
	}
	cost := b.unappliedCost
	if cost < maxUnappliedCost || len(b.queue.classes[peerv1.Priority_PRIORITY_REVOCATION].requests) == 0 {
		return cost >= maxUnappliedCost
	}
	for _, batch := range b.batches {
		if batch.index <= c.log.hardState.GetCommit() {
			continue
		}
		if slowTime := batch.proposedAt + slowReplicationDelay; c.now < slowTime {
			c.requestDeadline(slowTime)
			break
		}
		cost -= batch.cost
	}
	return cost >= maxUnappliedCost
}
