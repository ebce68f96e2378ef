package protocol

import (
	"crypto/rand"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/vuong-health-commons/fedfence/internal/ed25519x8"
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
func GetFullBatchSize() int {
	if ed25519x8.IsSupported() {
		return ed25519x8.LaneCount
	}
	return 64
}

// VerifyBatch returns, for each message, the result of PublicKey.Verify.
// For Ed25519 it takes about half the time, or a fifth with AVX-512 IFMA.
func VerifyBatch(messages []SignedMessage) []bool {
	if ed25519x8.IsSupported() {
		return verifyBatchWith(verifyInLanes, messages)
	}
	return verifyBatchWith(verifyCombined, messages)
}

// verifyBatchWith gives verify the indexes of the well-formed Ed25519 messages, to set valid for them.
func verifyBatchWith(verify func(messages []SignedMessage, indexes []int, valid []bool), messages []SignedMessage) []bool {
	valid, indexes := make([]bool, len(messages)), make([]int, 0, len(messages))
	for i, m := range messages {
		if m.Key.Algorithm() == Ed25519 && len(m.Signature) == SignatureSize {
			indexes = append(indexes, i)
		} else {
			valid[i] = m.verifyAlone()
		}
	}
	verify(messages, indexes, valid)
	return valid
}

func (m SignedMessage) verifyAlone() bool { return m.Key.Verify(m.Message, m.Signature) }

func verifyInLanes(messages []SignedMessage, indexes []int, valid []bool) {
	for group := range slices.Chunk(indexes, ed25519x8.LaneCount) {
		var inputs [ed25519x8.LaneCount]ed25519x8.Input
		for lane, i := range group {
			inputs[lane] = ed25519x8.Input{Key: [32]byte(messages[i].Key[1:]), Signature: [64]byte(messages[i].Signature), Message: messages[i].Message}
		}
		var accepted [ed25519x8.LaneCount]bool
		if len(group) >= minBatchSize {
			accepted = ed25519x8.VerifyBatch(inputs[:len(group)])
		}
		for lane, i := range group {
			valid[i] = accepted[lane] || messages[i].verifyAlone()
		}
	}
}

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
