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

// GetFullBatchSize returns the size at which a larger batch stops lowering the cost per signature.
func GetFullBatchSize() int { return 64 }

// VerifyBatch returns, for each message, the result of PublicKey.Verify. For Ed25519 it takes about half the time.
func VerifyBatch(messages []SignedMessage) []bool {
	valid, indexes := make([]bool, len(messages)), make([]int, 0, len(messages))
	for i, m := range messages {
		if m.Key.Algorithm() == Ed25519 && len(m.Signature) == SignatureSize {
			indexes = append(indexes, i)
		} else {
			valid[i] = m.verifyAlone()
		}
	}
	verifyCombined(messages, indexes, valid)
	return valid
}

func (m SignedMessage) verifyAlone() bool { return m.Key.Verify(m.Message, m.Signature) }

// verifyCombined checks one random linear combination of the signatures' equations.
func verifyCombined(messages []SignedMessage, indexes []int, valid []bool) {
	if len(indexes) < minBatchSize {
		for _, i := range indexes {
			valid[i] = messages[i].verifyAlone()
		}
		return
	}
	verifier := ed25519.NewBatchVerifierWithCapacity(len(indexes))
	verifier.ForceNoPublicKeyExpansion()
	for _, i := range indexes {
		verifier.Add(ed25519.PublicKey(messages[i].Key[1:]), messages[i].Message, messages[i].Signature)
	}
	_, results := verifier.Verify(rand.Reader)
	for j, i := range indexes {
		valid[i] = results[j]
	}
}
