package core

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	maxBatchCost = 512
	// An entry costs each member an fsync and two messages whatever its size, so a small
	// batch starts batchInterval after its first proposal. That applies only for concurrencyTimeout
	// after proposals overlapped: a sequential writer has nothing to share an entry with.
	batchInterval      = 12 * time.Millisecond
	concurrencyTimeout = 100 * time.Millisecond
	// Every member pays for an entry, so the size of a small batch grows with their number.
	unpacedBytesPerMember = 1536
	// At this rate of batches, followers learn of a commit with the next batch.
	busyInterval = TickInterval
)

// batching is a leader's group commit. Proposals move from queue, perhaps through a hold, to batches.
type batching struct {
	queue proposalQueue
	// released has the writes that holds have released. They precede queue, so a patient's writes keep their order.
	released      []leaderRequest
	batches       []proposedBatch
	unappliedCost int
	// replicatingLimit bounds unappliedCost while revocations wait. It is 0 until the log has been full.
	replicatingLimit int
	// The counts tell a hold when all earlier proposals are applied.
	proposedCount, appliedCount uint64
	// isBusy is set if the last two batches were less than busyInterval apart, and no round waits for the last.
	isBusy     bool
	proposedAt time.Duration
	// dueAt is batchInterval after queue last ceased to be empty.
	dueAt time.Duration
	// Batches are paced until concurrentUntil.
	concurrentUntil time.Duration
}

type proposedBatch struct {
	index      uint64
	proposedAt time.Duration
	// logCost is cost plus that of the earlier batches that were unapplied at proposedAt.
	cost, logCost int
	requests      []leaderRequest
}

func (b *batching) hasProposals() bool {
	return b.queue.sizeBytes > 0 || len(b.released) > 0
}

func (c *Core) queueProposal(request leaderRequest) {
	if c.mergeCopy(request) {
		return
	}
	b := &c.leadership.batching
	if b.hasProposals() || len(b.batches) > 0 {
		b.concurrentUntil = c.now + concurrencyTimeout
	}
	if !b.hasProposals() {
		b.dueAt = c.now + batchInterval
	}
	b.queue.pushRequest(request)
}

// isPacing reports whether proposals wait only for batchInterval to pass.
func (c *Core) isPacing() bool {
	b := &c.leadership.batching
	return b.hasProposals() && c.now < min(b.dueAt, b.concurrentUntil) &&
		b.queue.sizeBytes < unpacedBytesPerMember*len(c.membership.members) && len(b.queue.classes[priorityRound].requests) == 0
}

// isBatchDue lets proposals collect while the leader's previous write is in flight.
//
// No batch follows an uncommitted membership change. A promoted learner therefore
// knows that it is a voter before its copy of a batch counts, which evaluateColdStart relies on.
func (c *Core) isBatchDue() bool {
	b := &c.leadership.batching
	if !b.hasProposals() || c.writes.inFlight != nil || c.isLogFull() || c.isMembershipChanging() || c.isReconfirmingClock() {
		return false
	}
	if c.isPacing() {
		c.requestDeadline(b.dueAt)
		return false
	}
	// Raft refuses proposals during a leadership transfer.
	return c.node.BasicStatus().LeadTransferee == raft.None
}

// proposeBatch puts the next proposals in one entry. Followers receive it during the leader's fsync.
func (c *Core) proposeBatch() {
	if !c.isBatchDue() {
		return
	}
	b := &c.leadership.batching
	batch, proposed := new(peerv1.Batch), proposedBatch{index: c.log.getLastEntry().Index + 1, proposedAt: c.now}
	for b.hasProposals() && proposed.cost < maxBatchCost {
		var request leaderRequest
		if len(b.released) > 0 {
			request = popFirst(&b.released)
		} else if request = b.queue.popRequest(); c.applyHolds(request) {
			continue
		}
		batch.Commands = append(batch.Commands, request.GetProposal().GetCommands()...)
		proposed.requests, proposed.cost = append(proposed.requests, request), proposed.cost+getProposalCost(request.Request)
	}
	if len(proposed.requests) == 0 {
		return
	}
	if timeMs, confirmed := c.GetLedgerTime(); confirmed {
		batch.TimeMs = timeMs
	}
	requireNoError(c.node.Propose(mustMarshalMessage(batch)))
	proposed.logCost = b.unappliedCost + proposed.cost
	b.batches, b.unappliedCost = append(b.batches, proposed), proposed.logCost
	b.proposedCount += uint64(len(proposed.requests))
	hasRoundCommand := slices.ContainsFunc(proposed.requests, func(request leaderRequest) bool {
		return getPriority(request.Request) == priorityRound && len(request.GetProposal().GetCommands()) > 0
	})
	b.isBusy, b.proposedAt = c.now-b.proposedAt < busyInterval && !hasRoundCommand, c.now
}

// answerBatch responds to the proposals of the applied entry at index, if it has any.
func (c *Core) answerBatch(index uint64, results []*v1.Result) {
	b := &c.leadership.batching
	if len(b.batches) == 0 || b.batches[0].index != index {
		return
	}
	applied := popFirst(&b.batches)
	b.unappliedCost -= applied.cost
	b.updateReplicatingLimit(applied, c.now)
	b.appliedCount += uint64(len(applied.requests))
	for _, request := range applied.requests {
		count := len(request.GetProposal().GetCommands())
		c.answerProposal(request, results[:count:count])
		results = results[count:]
	}
}
