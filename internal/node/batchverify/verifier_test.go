package batchverify

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestVerifierAnswersEachCallerInFullAndPartialBatches(t *testing.T) {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	signature, err := key.Sign([]byte{0})
	require.NoError(t, err)
	var callers sync.WaitGroup
	for _, verifier := range []*Verifier{{}, NewImmediate(1)} {
		for i := range 3*protocol.GetFullBatchSize() + 1 {
			callers.Go(func() {
				assert.Equal(t, i%3 == 0, verifier.VerifySignature(protocol.SignedMessage{Key: key.PublicKey(), Message: []byte{byte(i % 3)}, Signature: signature}))
			})
		}
	}
	callers.Wait()
}

func TestFinishBatchEndsTheDelay(t *testing.T) {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	signature, err := key.Sign(nil)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		var verifier Verifier
		startTime := time.Now()
		time.AfterFunc(time.Millisecond, verifier.FinishBatch)
		require.True(t, verifier.VerifySignature(protocol.SignedMessage{Key: key.PublicKey(), Signature: signature}))
		require.Equal(t, time.Millisecond, time.Since(startTime))
		verifier.FinishBatch()
	})
}
