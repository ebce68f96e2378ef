// Package batchverify verifies the Ed25519 signatures of concurrent requests together.
package batchverify

import (
	"runtime"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// batchDelay is how long the first signature of a batch waits for others, unless FinishBatch is called.
const batchDelay = 20 * time.Millisecond

// Verifier is safe for concurrent use. The zero value delays a batch by batchDelay. It trades
// latency, which a device does not notice, for half the CPU time or less.
type Verifier struct {
	// slots has an element for each partial batch in progress. It is nil in the zero value.
	slots chan struct{}
	mu    sync.Mutex
	open  *batch
}

// NewImmediate returns a Verifier without a delay. Signatures share a batch only while slotCount others are in progress.
func NewImmediate(slotCount int) *Verifier { return &Verifier{slots: make(chan struct{}, slotCount)} }

type batch struct {
	messages []protocol.SignedMessage
	// timer is nil without a delay.
	timer *time.Timer
	// done is closed when valid is set.
	done  chan struct{}
	valid []bool
}

// VerifySignature returns the result of PublicKey.Verify.
func (v *Verifier) VerifySignature(message protocol.SignedMessage) bool {
	if message.Key.Algorithm() != protocol.Ed25519 {
		return message.Key.Verify(message.Message, message.Signature)
	}
	b, index := v.addMessage(message)
	switch {
	case index == protocol.GetFullBatchSize()-1:
		b.verifyMessages()
	case index == 0 && v.slots != nil:
		v.acquireSlot()
		v.verifyIfOpen(b)
		<-v.slots
	}
	<-b.done
	return b.valid[index]
}

// FinishBatch verifies the waiting signatures. The caller knows that no others are about to arrive.
func (v *Verifier) FinishBatch() {
	v.mu.Lock()
	b := v.open
	v.open = nil
	v.mu.Unlock()
	if b != nil {
		b.verifyMessages()
	}
}

func (v *Verifier) acquireSlot() {
	select {
	case v.slots <- struct{}{}:
	default:
		v.slots <- struct{}{}
		// The requests that are runnable now join the batch.
		runtime.Gosched()
	}
}

// addMessage closes the batch that message fills.
func (v *Verifier) addMessage(message protocol.SignedMessage) (b *batch, index int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if b = v.open; b == nil {
		b = &batch{done: make(chan struct{})}
		if v.slots == nil {
			b.messages = make([]protocol.SignedMessage, 0, protocol.GetFullBatchSize())
			b.timer = time.AfterFunc(batchDelay, func() { v.verifyIfOpen(b) })
		}
		v.open = b
	}
	if b.messages = append(b.messages, message); len(b.messages) == protocol.GetFullBatchSize() {
		v.open = nil
	}
	return b, len(b.messages) - 1
}

func (v *Verifier) verifyIfOpen(b *batch) {
	v.mu.Lock()
	isOpen := v.open == b
	if isOpen {
		v.open = nil
	}
	v.mu.Unlock()
	if isOpen {
		b.verifyMessages()
	}
}

func (b *batch) verifyMessages() {
	if b.timer != nil {
		b.timer.Stop()
	}
	b.valid = protocol.VerifyBatch(b.messages)
	close(b.done)
}
