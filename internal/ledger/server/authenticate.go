package server

import (
	"context"
	"errors"
	"slices"
	"sync"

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
	// isKeyUnknown reports that the ledger had no key to verify the signature with.
	isKeyUnknown bool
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
	requests, parsed := make([]*patientRequest, len(payloads)), make([]*patientRequest, 0, len(payloads))
	for i, signed := range payloads {
		if requests[i] = s.parseRequest(signed); requests[i].rejection == nil {
			parsed = append(parsed, requests[i])
		}
	}
	if err := s.verifySignatures(ctx, parsed); err != nil {
		return nil, err
	}
	failed := slices.DeleteFunc(parsed, func(request *patientRequest) bool { return request.rejection == nil })
	if len(failed) == 0 {
		return requests, nil
	}
	return requests, s.verifyAfterBarrier(ctx, failed)
}

func (s *server) verifyAfterBarrier(ctx context.Context, requests []*patientRequest) error {
	if err := s.awaitBarrier(ctx); err != nil {
		return err
	}
	if err := s.verifySignatures(ctx, requests); err != nil {
		return err
	}
	for _, request := range requests {
		if request.readErr != nil {
			return request.readErr
		}
	}
	return nil
}

// parseRequest rejects a payload that is malformed or for another cluster.
func (s *server) parseRequest(signed *fedfencev1.SignedPayload) *patientRequest {
	payload, err := protocol.ParsePayload(signed.GetPayload())
	request := &patientRequest{signed: signed, payload: payload}
	switch signatureSize := len(signed.GetSignature()); {
	case err != nil:
		request.rejection = newRejection(reasonInvalidArgument, "%v", err)
	case payload.GetHeader().Cluster != s.cluster:
		request.rejection = newRejection(reasonInvalidArgument, "payload is signed for cluster %v, but this is cluster %v", payload.GetHeader().Cluster, s.cluster)
	case signatureSize != protocol.SignatureSize:
		request.rejection = newRejection(reasonInvalidArgument, "signature has %d bytes, expected %d", signatureSize, protocol.SignatureSize)
	}
	return request
}

// verifySignatures verifies many requests in parallel, and a single one on the caller's goroutine, without one of batchCores.
func (s *server) verifySignatures(ctx context.Context, requests []*patientRequest) error {
	// Here the cost per Ed25519 signature stops falling. It also bounds the time for which one batch occupies a core.
	const batchSize = 64
	if len(requests) == 1 {
		if !s.verifier.VerifySignature(s.loadSignedMessage(requests[0])) {
			requests[0].rejection = badSignature
		}
		return nil
	}
	var group sync.WaitGroup
	defer group.Wait()
	for batch := range slices.Chunk(requests, batchSize) {
		if err := s.batchCores.Acquire(ctx, 1); err != nil {
			return errBusy
		}
		group.Go(func() {
			defer s.batchCores.Release(1)
			s.verifyBatch(batch)
		})
	}
	return nil
}

func (s *server) verifyBatch(requests []*patientRequest) {
	messages := make([]protocol.SignedMessage, len(requests))
	for i, request := range requests {
		messages[i] = s.loadSignedMessage(request)
	}
	for i, valid := range protocol.VerifyBatch(messages) {
		if !valid {
			requests[i].rejection = badSignature
		}
	}
}

// loadSignedMessage reads the signer's key. Without one it rejects request, and uses dummyKey.
func (s *server) loadSignedMessage(request *patientRequest) protocol.SignedMessage {
	key, err := s.ledger.GetSigningKey(request.payload, request.signed.GetSignerKey())
	request.rejection, request.readErr, request.isKeyUnknown = nil, nil, err != nil
	if err != nil {
		key, request.rejection = dummyKey, badSignature
		if !errors.Is(err, statemachine.ErrNotFound) {
			request.readErr = err
		}
	}
	return protocol.SignedMessage{Key: key, Message: request.signed.GetPayload(), Signature: request.signed.GetSignature()}
}
