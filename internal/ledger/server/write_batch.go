package server

import (
	"context"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// authorizedKey identifies a key that may sign for one key generation of a patient.
type authorizedKey struct {
	patient       protocol.PatientID
	keyGeneration uint32
	publicKey     string
}

func newAuthorizedKey(payload protocol.Payload, publicKey []byte) authorizedKey {
	return authorizedKey{payload.GetHeader().Patient, payload.GetHeader().KeyGeneration, string(publicKey)}
}

// commitWrites commits the authentic writes in order. They share one entry, except that a write
// whose key an earlier one authorizes begins another, and is authenticated again before that.
func (s patientService) commitWrites(ctx context.Context, writes []*fedfencev1.SignedPayload) ([]*fedfencev1.WriteOutcome, error) {
	requests, err := s.authenticatePayloads(ctx, writes)
	if err != nil {
		return nil, err
	}
	var outcomes []*fedfencev1.WriteOutcome
	authorizationIndexes := make(map[authorizedKey]int)
	for index, request := range requests {
		if request.rejection == badSignature || request.rejection == undecidedSignature {
			if authorizationIndex, found := authorizationIndexes[newAuthorizedKey(request.payload, request.signed.GetSignerKey())]; found {
				if outcomes, err = s.reauthenticateWrite(ctx, requests[:index+1], authorizationIndex, outcomes); err != nil {
					return nil, err
				}
			}
		}
		// An authorization that has the retryable rejection of an earlier one passes it on to the writes of its key.
		if authorization, ok := request.payload.(*protocol.KeyAuthorization); ok && (request.rejection == nil || request.rejection == writeQuotaExceeded) {
			key := newAuthorizedKey(authorization, authorization.Key)
			if _, found := authorizationIndexes[key]; !found {
				authorizationIndexes[key] = index
			}
		}
	}
	// A wait for a quota would withhold the receipts of earlier entries.
	lastOutcomes, err := s.commitRequests(ctx, requests[len(outcomes):], len(outcomes) == 0)
	return append(outcomes, lastOutcomes...), err
}

// reauthenticateWrite authenticates the last of requests once the one at authorizationIndex has an outcome.
// outcomes has those of the first requests, and the result also those that this call has committed.
func (s patientService) reauthenticateWrite(
	ctx context.Context, requests []*patientRequest, authorizationIndex int, outcomes []*fedfencev1.WriteOutcome,
) ([]*fedfencev1.WriteOutcome, error) {
	lastIndex := len(requests) - 1
	if authorizationIndex >= len(outcomes) {
		committed, err := s.commitRequests(ctx, requests[len(outcomes):lastIndex], false)
		if err != nil {
			return nil, err
		}
		outcomes = append(outcomes, committed...)
		// The results may precede the local ledger.
		if slices.ContainsFunc(committed, func(outcome *fedfencev1.WriteOutcome) bool { return outcome.GetReceipt() != nil }) {
			if err := s.awaitBarrier(ctx); err != nil {
				return nil, err
			}
		}
	}
	if rejection := outcomes[authorizationIndex].GetRejection(); rejection.GetIsRetryable() {
		requests[lastIndex].rejection = rejection
		return outcomes, nil
	}
	return outcomes, s.verifyAgain(ctx, requests[lastIndex:])
}
