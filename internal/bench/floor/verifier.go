package floor

import (
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Devices do not wait on an upload's latency, so a batch may fill for a while.
const (
	maxBatchSize  = 64
	maxBatchDelay = 50 * time.Millisecond
)

type batch struct {
	messages []protocol.SignedMessage
	full     chan struct{}
	// results is set before verified is closed.
	results  []bool
	verified chan struct{}
}

// verifier verifies the signatures of concurrent requests in batches. The first
// request of a batch does the work.
type verifier struct {
	mutex   sync.Mutex
	filling *batch
}

func (v *verifier) verifySignature(message protocol.SignedMessage) bool {
	if message.Key.Algorithm() != protocol.Ed25519 {
		return message.Key.Verify(message.Message, message.Signature)
	}
	v.mutex.Lock()
	if v.filling == nil {
		v.filling = &batch{full: make(chan struct{}), verified: make(chan struct{})}
	}
	b := v.filling
	index := len(b.messages)
	if b.messages = append(b.messages, message); len(b.messages) == maxBatchSize {
		v.filling = nil
		close(b.full)
	}
	v.mutex.Unlock()
	if index == 0 {
		v.verifyBatch(b)
	}
	<-b.verified
	return b.results[index]
}

func (v *verifier) verifyBatch(b *batch) {
	select {
	case <-b.full:
	case <-time.After(maxBatchDelay):
	}
	v.mutex.Lock()
	if v.filling == b {
		v.filling = nil
	}
	v.mutex.Unlock()
	b.results = protocol.VerifyBatch(b.messages)
	close(b.verified)
}
