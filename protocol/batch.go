package protocol

import (
	"crypto/rand"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// SignedMessage is one input of VerifyBatch.
type SignedMessage struct {
	Key       PublicKey
	Message   []byte
	Signature []byte
}

// minBatchSize is the smallest number of Ed25519 signatures for which a batch
// costs less than single verification.
const minBatchSize = 3

// VerifyBatch returns, for each message, the result of PublicKey.Verify.
// For Ed25519 it takes about half the time.
func VerifyBatch(messages []SignedMessage) []bool {
	valid := make([]bool, len(messages))
	var batched []int
	for i, m := range messages {
		if m.Key.Algorithm() == Ed25519 && len(messages) >= minBatchSize {
			batched = append(batched, i)
		} else {
			valid[i] = m.Key.Verify(m.Message, m.Signature)
		}
	}
	if len(batched) == 0 {
		return valid
	}
	verifier := ed25519.NewBatchVerifierWithCapacity(len(batched))
	verifier.ForceNoPublicKeyExpansion()
	for _, i := range batched {
		verifier.Add(ed25519.PublicKey(messages[i].Key[1:]), messages[i].Message, messages[i].Signature)
	}
	_, results := verifier.Verify(rand.Reader)
	for j, i := range batched {
		valid[i] = results[j]
	}
	return valid
}
