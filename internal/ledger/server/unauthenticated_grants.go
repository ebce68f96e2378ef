package server

import (
	"context"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// unstoredBadSignature replaces badSignature where that would not be final.
var unstoredBadSignature = newRejection(fedfencev1.RejectionReason_REJECTION_REASON_QUOTA_EXCEEDED,
	"the ledger stores no further rejection, so the write waits until this cause ends: %s", badSignature.GetMessage())

// awaitsAuthorization reports whether request is a rejected write without a signer_key, or one that the authorization of its signer_key would make authentic.
// Any other signature with a signer_key is invalid forever, so a forged copy cannot block the authentic write.
func awaitsAuthorization(request *patientRequest) bool {
	if request.rejection != badSignature {
		return false
	}
	switch payload := request.payload.(type) {
	case *protocol.Grant, *protocol.KeyAuthorization:
	case *protocol.Revocation:
		// A device names the position of its grant, so it signs only after that has committed.
		if payload.IsByDevice() {
			return false
		}
	default:
		return false
	}
	key := protocol.PublicKey(request.signed.GetSignerKey())
	return len(key) == 0 || key.Verify(request.signed.GetPayload(), request.signed.GetSignature())
}

func (r *patientRequest) hasSignerKey() bool { return len(r.signed.GetSignerKey()) > 0 }

// getRejectedWrite returns the write whose rejection the ledger stores for r.
//
// A forgery for an enrolled key is stored too, or the latency would disclose the enrollment.
// It gets an invalid signer_key, so that it cannot block the authentic write.
func (r *patientRequest) getRejectedWrite() *fedfencev1.SignedPayload {
	if r.hasSignerKey() || r.isKeyUnknown {
		return r.signed
	}
	return &fedfencev1.SignedPayload{Payload: r.signed.GetPayload(), SignerKey: []byte{0}}
}

// storeGrantRejections makes the rejection of each write that awaitsAuthorization final, or marks it as not final.
// Beyond its limit, a write without a signer_key keeps badSignature: see journal/bugs/unauthenticated-write-applies-later.md.
func (s *server) storeGrantRejections(ctx context.Context, requests []*patientRequest) error {
	var failed []*patientRequest
	for _, request := range requests {
		if awaitsAuthorization(request) {
			failed = append(failed, request)
		}
	}
	if len(failed) == 0 || s.ledger.GetState().ClusterVersion < statemachine.QuotaClusterVersion {
		return nil
	}
	if canStore, err := s.ledger.CanStoreGrantRejection(false); err != nil {
		return err
	} else if !canStore {
		if failed = slices.DeleteFunc(failed, func(request *patientRequest) bool { return !request.hasSignerKey() }); len(failed) == 0 {
			return nil
		}
	}
	if err := s.commitGrantRejections(ctx, failed); err != nil {
		return err
	}
	unstored, err := s.listUnstoredGrants(failed)
	if err != nil {
		return err
	}
	// The authorization and a copy of the write may have preceded the stored rejection. The state machine then has its receipt.
	if err := s.verifyAfterBarrier(ctx, failed); err != nil {
		return err
	}
	for _, request := range slices.DeleteFunc(unstored, func(request *patientRequest) bool { return request.rejection == nil || !request.hasSignerKey() }) {
		request.rejection = unstoredBadSignature
	}
	return nil
}

// commitGrantRejections returns once the local ledger has applied the rejections that it can store.
func (s *server) commitGrantRejections(ctx context.Context, failed []*patientRequest) error {
	if canStore, err := s.ledger.CanStoreGrantRejection(true); !canStore || err != nil {
		return err
	}
	unstored, err := s.listUnstoredGrants(failed)
	if len(unstored) == 0 {
		return err
	}
	commands := make([]*fedfencev1.Command, len(unstored))
	for i, request := range unstored {
		commands[i] = statemachine.NewGrantRejection(request.getRejectedWrite(), request.hasSignerKey())
	}
	if _, err := s.proposeCommands(ctx, commands...); err != nil {
		return err
	}
	return s.awaitBarrier(ctx)
}

func (s *server) listUnstoredGrants(failed []*patientRequest) (unstored []*patientRequest, err error) {
	for _, request := range failed {
		if isStored, err := s.ledger.HasFailedAuthentication(request.getRejectedWrite()); err != nil {
			return nil, err
		} else if !isStored {
			unstored = append(unstored, request)
		}
	}
	return unstored, nil
}
