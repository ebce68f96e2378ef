package deviceapi

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestBatchVerifierAnswersEachCallerInFullAndPartialBatches(t *testing.T) {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	signature, err := key.Sign([]byte{0})
	require.NoError(t, err)
	var verifier BatchVerifier
	var callers sync.WaitGroup
	for i := range 3*protocol.GetFullBatchSize() + 1 {
		callers.Go(func() {
			assert.Equal(t, i%3 == 0, verifier.VerifySignature(protocol.SignedMessage{Key: key.PublicKey(), Message: []byte{byte(i % 3)}, Signature: signature}))
		})
	}
	callers.Wait()
}
