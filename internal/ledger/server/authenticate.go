package server

import (
	"context"
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// badSignature is the one answer to an unknown patient, an unknown key
// generation and a forgery, so that nobody can probe who is enrolled.
var badSignature = newRejection(fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE,
	"signature is not from the enrolled key of this patient ID and key generation")

// dummyKey stands in for an unknown key, so that the refusal takes the same work.
var dummyKey = func() protocol.PublicKey {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	if err != nil {
		panic(err)
	}
	return key.PublicKey()
}()

// patientRequest is a signed payload and the outcome of its authentication.
type patientRequest struct {
	signed *fedfencev1.SignedPayload
	// payload is authentic if rejection is nil.
	payload   protocol.Payload
	rejection *fedfencev1.Rejection
	// readErr is a failure to read the patient's key.
	readErr error
}

// authenticatePayloads parses the payloads and verifies each against the key of
// the generation that it names. Whether that generation is current is left to
// the caller or the state machine.
//
// A generation never loses a key, so a signature that is valid in stale
// local state is valid. A failure may be due to an enrollment that this replica
// has not applied, so every failure is checked again after a read barrier.
func (s *server) authenticatePayloads(ctx context.Context, payloads []*fedfencev1.SignedPayload) ([]*patientRequest, error) {
	requests := make([]*patientRequest, len(payloads))
	for i, signed := range payloads {
		requests[i] = &patientRequest{signed: signed}
	}
	if err := forEachBatch(ctx, s.verifier, requests, func(batch []*patientRequest) {
		s.verifySignatures(s.parsePayloads(batch))
	}); err != nil {
		return nil, err
	}
	var failed []*patientRequest
	for _, request := range requests {
		if request.rejection == badSignature {
			failed = append(failed, request)
		}
	}
	if len(failed) == 0 {
		return requests, nil
	}
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	if err := forEachBatch(ctx, s.verifier, failed, s.verifySignatures); err != nil {
		return nil, err
	}
	for _, request := range failed {
		if request.readErr != nil {
			return nil, request.readErr
		}
	}
	return requests, nil
}

// parsePayloads returns the requests that are well formed and for this cluster.
func (s *server) parsePayloads(requests []*patientRequest) []*patientRequest {
	parsed := make([]*patientRequest, 0, len(requests))
	for _, request := range requests {
		payload, err := protocol.ParsePayload(request.signed.GetPayload())
		switch signatureSize := len(request.signed.GetSignature()); {
		case err != nil:
			request.rejection = newRejection(reasonInvalidArgument, "%v", err)
		case payload.GetHeader().Cluster != s.cluster:
			request.rejection = newRejection(reasonInvalidArgument, "payload is signed for cluster %v, but this is cluster %v", payload.GetHeader().Cluster, s.cluster)
		case signatureSize != protocol.SignatureSize:
			request.rejection = newRejection(reasonInvalidArgument, "signature has %d bytes, expected %d", signatureSize, protocol.SignatureSize)
		default:
			request.payload = payload
			parsed = append(parsed, request)
		}
	}
	return parsed
}

func (s *server) verifySignatures(requests []*patientRequest) {
	messages := make([]protocol.SignedMessage, len(requests))
	for i, request := range requests {
		key, err := s.ledger.GetSigningKey(request.payload, request.signed.GetSignerKey())
		request.rejection, request.readErr = nil, nil
		if err != nil {
			key, request.rejection = dummyKey, badSignature
			if !errors.Is(err, statemachine.ErrNotFound) {
				request.readErr = err
			}
		}
		messages[i] = protocol.SignedMessage{Key: key, Message: request.signed.GetPayload(), Signature: request.signed.GetSignature()}
	}
	for i, valid := range s.verifier.verifyAll(messages) {
		if !valid {
			requests[i].rejection = badSignature
		}
	}
}
