package aggregatornode

import (
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// maxBatchSize is where a larger batch stops lowering the cost per signature.
	maxBatchSize = 64
	// batchDelay is how long the first signature of a batch waits for others.
	batchDelay = 5 * time.Millisecond
)

// batchVerifier verifies the Ed25519 signatures of concurrent requests together.
// It trades latency, which a device does not notice, for half the CPU time.
type batchVerifier struct {
	mu   sync.Mutex
	open *batch
}

type batch struct {
	messages []protocol.SignedMessage
	// full is closed when no message can be added, and done when valid is set.
	full, done chan struct{}
	valid      []bool
}

func (v *batchVerifier) verify(message protocol.SignedMessage) bool {
	if message.Key.Algorithm() != protocol.Ed25519 {
		return message.Key.Verify(message.Message, message.Signature)
	}
	b, index := v.add(message)
	if index > 0 {
		<-b.done
		return b.valid[index]
	}
	select {
	case <-b.full:
	case <-time.After(batchDelay):
	}
	v.mu.Lock()
	if v.open == b {
		v.open = nil
	}
	v.mu.Unlock()
	b.valid = protocol.VerifyBatch(b.messages)
	close(b.done)
	return b.valid[index]
}

func (v *batchVerifier) add(message protocol.SignedMessage) (b *batch, index int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.open == nil {
		v.open = &batch{messages: make([]protocol.SignedMessage, 0, maxBatchSize), full: make(chan struct{}), done: make(chan struct{})}
	}
	b = v.open
	if b.messages = append(b.messages, message); len(b.messages) == maxBatchSize {
		v.open = nil
		close(b.full)
	}
	return b, len(b.messages) - 1
}
