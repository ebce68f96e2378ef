package server

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// outdatedCodeDepth bounds the earlier key generations, code keys and closure counts that are tried for one code.
const outdatedCodeDepth = 8

// buildRotation returns the command that redeems the code. Its request ID shows that a code created the generation.
func (c enrollmentCode) buildRotation(generation uint32, publicKey []byte) *fedfencev1.Command {
	digest := sha256.Sum256(fmt.Appendf(nil, "fedfence key rotation %v %d", c.patient, generation))
	return &fedfencev1.Command{RequestId: digest[:len(protocol.ID{})], Actor: c.registrar, Kind: &fedfencev1.Command_RotateKey{
		RotateKey: &fedfencev1.RotateKey{PatientId: c.patient[:], PublicKey: publicKey, KeyGeneration: generation},
	}}
}

// checkOutdatedCode names the reason why a code cannot create the generation after currentGeneration.
// It returns nil for a repetition, also after the code's expiry, so that a lost reply never loses a registered key.
func (s enrollmentService) checkOutdatedCode(code enrollmentCode, currentGeneration uint32, publicKey []byte) error {
	generation, closureCount := s.findCodeIssue(code, currentGeneration+1)
	const reasonCancelled = fedfencev1.RejectionReason_REJECTION_REASON_CODE_CANCELLED
	if generation == 0 && code.namesEarlierSecret(s.getTaggedSecretGeneration()) {
		return rpcerror.RejectRequest(reasonCancelled, "code was cancelled by a new ledger secret: ask the registrar for a new one")
	} else if generation == 0 {
		return rpcerror.RejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE, "code is mistyped, is from another cluster, or was cancelled by a new ledger secret: check it, or ask the registrar for a new one")
	}
	if generation > currentGeneration && closureCount < code.closureCount {
		return rpcerror.WrapRejection(statemachine.RejectCancelledCode(currentGeneration))
	} else if generation > currentGeneration {
		return rpcerror.RejectRequest(reasonCancelled, "code was cancelled by the revocation of its registrar's credential")
	}
	registered, keyErr := s.ledger.GetPatientKey(code.patient, generation)
	isByCode, err := s.ledger.IsRecorded(code.buildRotation(generation, registered))
	switch err = errors.Join(keyErr, err); {
	case err != nil || generation == currentGeneration && bytes.Equal(registered, publicKey) && !registered.IsDisabled():
		return err
	case bytes.Equal(registered, publicKey) && !registered.IsDisabled():
		// With the original result, a client could store this generation in place of a later code's.
		return rpcerror.RejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION,
			"this key was registered, and the registrar has replaced it since: use the latest code, or ask the registrar for a new one")
	case generation == 1 && !registered.IsDisabled() || isByCode:
		return rpcerror.RejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_ALREADY_EXISTS, "code has been used with another key")
	}
	return rpcerror.RejectRequest(reasonCancelled, "code was cancelled by a later replacement of the patient's key")
}

// findCodeIssue is findCodeGeneration for the closure counts through that of code. It also returns the one that matches.
func (s enrollmentService) findCodeIssue(code enrollmentCode, maxGeneration uint32) (generation, closureCount uint32) {
	for range outdatedCodeDepth {
		if generation = s.findCodeGeneration(code, maxGeneration); generation != 0 || code.closureCount == 0 {
			break
		}
		code.closureCount--
	}
	return generation, code.closureCount
}

// findCodeGeneration returns the key generation, at most maxGeneration, for which the code was issued, or 0.
func (s enrollmentService) findCodeGeneration(code enrollmentCode, maxGeneration uint32) uint32 {
	revocationCount := s.countRegistrarRevocations(code.registrar)
	for keyAge := range min(revocationCount+1, outdatedCodeDepth) {
		key := s.deriveCodeKeyAt(revocationCount - keyAge)
		for generationAge := range min(maxGeneration, outdatedCodeDepth) {
			if code.isForGeneration(key, maxGeneration-generationAge) {
				return maxGeneration - generationAge
			}
		}
	}
	return 0
}

// getTaggedSecretGeneration returns 0 while a replica of an earlier release would refuse a code with a secret tag.
func (s enrollmentService) getTaggedSecretGeneration() uint32 {
	if s.ledger.GetState().ClusterVersion < statemachine.QuotaClusterVersion {
		return 0
	}
	return s.node.GetSecrets().Generation
}
