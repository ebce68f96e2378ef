package deviceapi

import (
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// batchDelay is how long the first signature of a batch waits for others.
const batchDelay = 5 * time.Millisecond

// BatchVerifier verifies the Ed25519 signatures of concurrent requests together.
// It trades latency, which a device does not notice, for half the CPU time or less.
type BatchVerifier struct {
	mu   sync.Mutex
	open *batch
}

type batch struct {
	messages []protocol.SignedMessage
	timer    *time.Timer
	// done is closed when valid is set.
	done  chan struct{}
	valid []bool
}

// VerifySignature returns the result of PublicKey.Verify.
func (v *BatchVerifier) VerifySignature(message protocol.SignedMessage) bool {
	if message.Key.Algorithm() != protocol.Ed25519 {
		return message.Key.Verify(message.Message, message.Signature)
	}
	b, index := v.addMessage(message)
	if index == protocol.GetFullBatchSize()-1 {
		b.timer.Stop()
		b.verifyMessages()
	}
	<-b.done
	return b.valid[index]
}

// addMessage closes the batch that message fills.
func (v *BatchVerifier) addMessage(message protocol.SignedMessage) (b *batch, index int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if b = v.open; b == nil {
		b = &batch{messages: make([]protocol.SignedMessage, 0, protocol.GetFullBatchSize()), done: make(chan struct{})}
		b.timer = time.AfterFunc(batchDelay, func() { v.verifyIfOpen(b) })
		v.open = b
	}
	if b.messages = append(b.messages, message); len(b.messages) == protocol.GetFullBatchSize() {
		v.open = nil
	}
	return b, len(b.messages) - 1
}

func (v *BatchVerifier) verifyIfOpen(b *batch) {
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
	b.valid = protocol.VerifyBatch(b.messages)
	close(b.done)
}
