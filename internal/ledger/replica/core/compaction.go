package core

import (
	"math"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// The unflushed entries, their memtable and the retained log are all in memory.
// While no member lags, their sizes follow the population, as the rate of writes
// does, and not the length of the history. See journal/measurements/growth.md.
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
// A gateway never leads, so it keeps no entry for others.
func (c *Core) findMinPeerAppliedIndex() uint64 {
	index := uint64(math.MaxUint64)
	if protocol.IsGateway(c.name) {
		return index
	}
	for _, member := range c.latestMembership.members {
		if p := c.findPeer(member.Name); p != nil {
			index = min(index, p.appliedIndex)
		} else if member.Name != c.name {
			return 0
		}
	}
	return index
}
