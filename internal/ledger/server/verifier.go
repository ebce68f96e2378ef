package server

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// verificationBatchSize is where the cost per Ed25519 signature stops falling.
// It also bounds the time for which one batch occupies a core.
const verificationBatchSize = 64

// signatureVerifier schedules signature verification.
//
// Single signatures never wait for a batch to fill. A caller that finds a free
// worker slot verifies at once on its own goroutine; those that arrive in the
// meantime are verified together as soon as that slot is free.
type signatureVerifier struct {
	mutex         sync.Mutex
	freeSlotCount int
	// queue holds at most one element per request in progress.
	queue []queuedSignature
	// bulkSlots leaves one core to single writes and to Raft.
	bulkSlots *semaphore.Weighted
}

type queuedSignature struct {
	message protocol.SignedMessage
	valid   chan bool
}

func newSignatureVerifier(coreCount int) *signatureVerifier {
	// Verification is about a third of a write's cost. More slots would only shrink the batches.
	return &signatureVerifier{freeSlotCount: max(1, coreCount/3), bulkSlots: semaphore.NewWeighted(int64(max(1, coreCount-1)))}
}

func (v *signatureVerifier) verifyOne(message protocol.SignedMessage) bool {
	if message.Key.Algorithm() != protocol.Ed25519 {
		return message.Key.Verify(message.Message, message.Signature)
	}
	v.mutex.Lock()
	if v.freeSlotCount == 0 {
		valid := make(chan bool, 1)
		v.queue = append(v.queue, queuedSignature{message, valid})
		v.mutex.Unlock()
		return <-valid
	}
	v.freeSlotCount--
	v.mutex.Unlock()
	valid := message.Key.Verify(message.Message, message.Signature)
	if batch := v.takeBatchOrFreeSlot(); batch != nil {
		go v.drainQueue(batch)
	}
	return valid
}

func (v *signatureVerifier) takeBatchOrFreeSlot() []queuedSignature {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.queue) == 0 {
		v.freeSlotCount++
		return nil
	}
	count := min(len(v.queue), verificationBatchSize)
	batch := v.queue[:count:count]
	v.queue = v.queue[count:]
	return batch
}

func (v *signatureVerifier) drainQueue(batch []queuedSignature) {
	for ; batch != nil; batch = v.takeBatchOrFreeSlot() {
		messages := make([]protocol.SignedMessage, len(batch))
		for i, queued := range batch {
			messages[i] = queued.message
		}
		for i, valid := range protocol.VerifyBatch(messages) {
			batch[i].valid <- valid
		}
		// The requests that are runnable now join the next batch.
		runtime.Gosched()
	}
}

// verifyAll returns the validity of each message.
func (v *signatureVerifier) verifyAll(messages []protocol.SignedMessage) []bool {
	if len(messages) == 1 {
		return []bool{v.verifyOne(messages[0])}
	}
	return protocol.VerifyBatch(messages)
}

// forEachBatch calls work in parallel for consecutive batches of items. A
// single item runs on the caller's goroutine and takes no slot.
func forEachBatch[T any](ctx context.Context, v *signatureVerifier, items []T, work func([]T)) error {
	if len(items) == 1 {
		work(items)
		return nil
	}
	var group sync.WaitGroup
	defer group.Wait()
	for len(items) > 0 {
		if err := v.bulkSlots.Acquire(ctx, 1); err != nil {
			return errBusy
		}
		batch := items[:min(len(items), verificationBatchSize)]
		items = items[len(batch):]
		group.Go(func() {
			defer v.bulkSlots.Release(1)
			work(batch)
		})
	}
	return nil
}
