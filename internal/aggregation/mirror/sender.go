package mirror

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	// batchDelay is how long the first entry of a batch waits for others, unless FinishBatch is called.
	batchDelay = 3 * time.Millisecond
	// fullBatchBytes of payloads make a batch's own cost negligible, and should leave while they are in the cache.
	fullBatchBytes = 512 << 10
	// maxBatchBytes is the payload size at which a batch takes no further copy.
	maxBatchBytes = 4 << 20
	// MaxOpenBatchCount bounds the batches of uploads in transit. They overlap on a long link, and after the hedge timeout.
	MaxOpenBatchCount = 16
	// unboundedTimeout is that of a wait for another goroutine, whose own calls have timeouts.
	unboundedTimeout = timeutil.NoTimeout
)

// Outcome is the result of MirrorUpdate.
type Outcome int

const (
	// Unconfirmed means that the upload must be neither acknowledged nor refused: a version may or may not include it.
	Unconfirmed Outcome = iota
	// Mirrored means that a second aggregator retains the update.
	Mirrored
	// Alone means that a quorum read after the update's arrival showed no aggregator that could take a copy.
	Alone
)

// sender is the state of the origin role.
type sender struct {
	senderMutex sync.Mutex
	// fillingBatch is the batch that the next upload joins, or nil.
	fillingBatch   *uploadBatch
	openBatchCount int
	// slotFreed is closed and replaced when openBatchCount falls.
	slotFreed  chan struct{}
	placements map[RoundKey]*placement
	// isAdopted is set during a drain while the candidates report that they have adopted everything.
	isAdopted    atomic.Bool
	copyFailures copyFailures
}

// uploadBatch is a group commit. The goroutine of its first entry sends it.
type uploadBatch struct {
	copies    []Copy
	byteCount int
	quotas    []*fedfencev1.SavedQuota
	// ready is closed, and isReady set, once the batch should wait for no further entry.
	ready   chan struct{}
	isReady bool
	// done is closed when outcome and reply, which may be nil, are set.
	done    chan struct{}
	outcome Outcome
	reply   *fedfencev1.MirrorReply
}

// MirrorUpdate copies an update of the Share to a mirror. It reads the payload until it returns, and makes no copy in this process.
func (r *Replicator) MirrorUpdate(update Copy) Outcome {
	var index uint32
	outcome, reply := r.commitInBatch(func(batch *uploadBatch) {
		index = uint32(len(batch.copies))
		batch.copies, batch.byteCount = append(batch.copies, update), batch.byteCount+int(update.Header.GetPayloadSize())
	})
	if slices.Contains(reply.GetLateIndexes(), index) {
		return Unconfirmed
	}
	return outcome
}

// MirrorQuota reports whether a coordinator that takes over the round will learn of quotas, even if this process is cut off by then.
func (r *Replicator) MirrorQuota(quotas ...*fedfencev1.SavedQuota) bool {
	candidates := r.listCandidates()
	if _, isFound := r.chooseMirror(candidates); !isFound {
		return len(candidates) == 0
	}
	outcome, reply := r.commitInBatch(func(batch *uploadBatch) {
		for _, quota := range quotas {
			if !slices.Contains(batch.quotas, quota) {
				batch.quotas = append(batch.quotas, quota)
			}
		}
	})
	return outcome != Unconfirmed && !slices.ContainsFunc(quotas, func(quota *fedfencev1.SavedQuota) bool {
		return slices.Contains(reply.GetSupersededStudyIds(), quota.GetStudyId())
	})
}

// commitInBatch calls addEntry with the batch that is filling, and waits for its result.
func (r *Replicator) commitInBatch(addEntry func(*uploadBatch)) (Outcome, *fedfencev1.MirrorReply) {
	r.senderMutex.Lock()
	isFirst := r.fillingBatch == nil || r.fillingBatch.byteCount >= maxBatchBytes
	if isFirst {
		r.fillingBatch = &uploadBatch{ready: make(chan struct{}), done: make(chan struct{})}
	}
	batch := r.fillingBatch
	if addEntry(batch); batch.byteCount >= fullBatchBytes {
		batch.markReady()
	}
	r.senderMutex.Unlock()
	if isFirst {
		r.sendUploadBatch(batch)
	} else if !r.config.Environment.WaitForSignal(batch.done, unboundedTimeout) {
		return Unconfirmed, nil
	}
	return batch.outcome, batch.reply
}

// FinishBatch sends the waiting uploads. The caller knows that no others are about to arrive.
func (r *Replicator) FinishBatch() {
	r.senderMutex.Lock()
	defer r.senderMutex.Unlock()
	if r.fillingBatch != nil {
		r.fillingBatch.markReady()
	}
}

func (b *uploadBatch) markReady() {
	if !b.isReady {
		b.isReady = true
		close(b.ready)
	}
}

func (r *Replicator) sendUploadBatch(batch *uploadBatch) {
	defer close(batch.done)
	r.config.Environment.WaitForSignal(batch.ready, batchDelay)
	r.acquireSlot(batch)
	defer r.releaseSlot()
	arrivalTime := r.config.Environment.ReadClock()
	if batch.reply = r.sendCopies(batch.copies, batch.quotas...); batch.reply == nil {
		if r.confirmAlone(arrivalTime) {
			batch.outcome = Alone
		} else {
			batch.reply = r.sendCopies(batch.copies, batch.quotas...) // The quorum read may have shown a new candidate.
		}
	}
	if batch.reply != nil {
		batch.outcome = Mirrored
	} else {
		r.recordPlacement(batch.copies, nil)
	}
}

// acquireSlot waits until batch may be sent, and then stops it from filling.
func (r *Replicator) acquireSlot(batch *uploadBatch) {
	r.senderMutex.Lock()
	defer r.senderMutex.Unlock()
	for isSignaled := true; isSignaled && r.openBatchCount >= MaxOpenBatchCount; {
		slotFreed := r.slotFreed
		r.senderMutex.Unlock()
		isSignaled = r.config.Environment.WaitForSignal(slotFreed, unboundedTimeout)
		r.senderMutex.Lock()
	}
	if r.openBatchCount++; r.fillingBatch == batch {
		r.fillingBatch = nil
	}
}

func (r *Replicator) releaseSlot() {
	r.senderMutex.Lock()
	defer r.senderMutex.Unlock()
	r.openBatchCount--
	close(r.slotFreed)
	r.slotFreed = make(chan struct{})
}

// sendCopies tries each candidate at most once. It returns nil if none has confirmed the copies.
func (r *Replicator) sendCopies(copies []Copy, quotas ...*fedfencev1.SavedQuota) *fedfencev1.MirrorReply {
	batch := r.newBatch()
	batch.Message.Quotas = quotas
	for _, update := range copies {
		batch.Message.Copies, batch.PayloadParts = append(batch.Message.Copies, update.Header), append(batch.PayloadParts, update.PayloadParts...)
	}
	var failedNames []string
	for {
		peer, isFound := r.chooseMirror(r.listCandidates(), failedNames...)
		if !isFound {
			return nil
		}
		activityTime := r.config.Links.GetActivityTime(peer.Name)
		reply := r.callPeer(peer, batch)
		if len(copies) > 0 {
			r.copyFailures.recordBatch(peer.Name, reply != nil, activityTime, r.config.Environment.ReadClock())
		}
		if reply != nil {
			r.recordPlacement(copies, &process{peer.Name, reply.GetProcessId()})
			return reply
		}
		failedNames = append(failedNames, peer.Name)
	}
}

func (r *Replicator) newBatch() Batch {
	return Batch{Message: &fedfencev1.MirrorBatch{ProcessId: r.config.ProcessID}}
}

// callPeer returns nil if the call fails.
func (r *Replicator) callPeer(peer view.Peer, batch Batch) *fedfencev1.MirrorReply {
	environment := r.config.Environment
	call := r.config.Links.StartCall(peer.Name, environment.ReadClock())
	reply, err := environment.SendBatch(peer, batch, call, r.config.Links.GetTimeouts(peer.Name).Silence)
	if err != nil {
		call.RecordFailure(environment.ReadClock())
		return nil
	}
	call.RecordReply(environment.ReadClock())
	return reply
}

// confirmAlone reports whether a quorum read that was requested after arrivalTime shows no candidate. An earlier
// read would let a partitioned aggregator accept alone. A new leader's list counts only once it is complete.
func (r *Replicator) confirmAlone(arrivalTime time.Time) bool {
	var isAlone bool
	return r.AwaitQuorumRead(arrivalTime, func(presence view.Presence) bool {
		isAlone = len(listCandidates(presence, r.config.Name)) == 0
		return presence.Complete || !isAlone
	}) && isAlone
}

// AwaitQuorumRead reports whether, within view.FreshnessBound, the view reaches a quorum read
// that was requested at or after startTime, and whose presence satisfies isSufficient.
func (r *Replicator) AwaitQuorumRead(startTime time.Time, isSufficient func(view.Presence) bool) bool {
	environment, v := r.config.Environment, r.config.View
	deadline := environment.ReadClock().Add(view.FreshnessBound)
	environment.RequestQuorumRead()
	for {
		confirmed := v.WatchConfirmations()
		if !v.GetConfirmedAt().Before(startTime) && isSufficient(v.GetPresence()) {
			return true
		}
		if !environment.WaitForSignal(confirmed, deadline.Sub(environment.ReadClock())) {
			return false
		}
	}
}
