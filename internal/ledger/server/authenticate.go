package server

import (
	"context"
	"errors"
	"slices"
	"sync"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// badSignature is the one answer to an unknown patient, an unknown key
// generation and a forgery, so that nobody can probe who is enrolled.
var badSignature = rpcerror.NewRejection(fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE,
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
	// key is the one that must have signed.
	key protocol.PublicKey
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
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	return requests, s.verifyAgain(ctx, failed)
}

// verifyAgain decides on requests that failed authentication. A read barrier must precede it.
func (s *server) verifyAgain(ctx context.Context, requests []*patientRequest) error {
	position := s.ledger.GetState().Position
	if err := s.verifySignatures(ctx, requests); err != nil {
		return err
	}
	for _, request := range requests {
		if request.readErr != nil {
			return request.readErr
		}
		if request.rejection == badSignature && request.canBecomeAuthentic(position) {
			request.rejection = undecidedSignature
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
		request.rejection = rpcerror.NewRejection(rpcerror.ReasonInvalidArgument, "%v", err)
	case protocol.NamesExchange(payload) && payload.GetHeader().Cluster != s.ledger.GetExchangeID():
		request.rejection = rpcerror.NewRejection(rpcerror.ReasonInvalidArgument, "payload is signed for exchange %v, but this is exchange %v", payload.GetHeader().Cluster, s.ledger.GetExchangeID())
	case !protocol.NamesExchange(payload) && payload.GetHeader().Cluster != s.cluster:
		request.rejection = rpcerror.NewRejection(rpcerror.ReasonInvalidArgument, "payload is signed for cluster %v, but this is cluster %v", payload.GetHeader().Cluster, s.cluster)
	case isEarlierFormatCopy(payload):
		request.rejection = rpcerror.NewRejection(rpcerror.ReasonInvalidArgument, "payload has no validity, but its nonce begins with %q", protocol.ValidityNoncePrefix)
	case signatureSize != protocol.SignatureSize:
		request.rejection = rpcerror.NewRejection(rpcerror.ReasonInvalidArgument, "signature has %d bytes, expected %d", signatureSize, protocol.SignatureSize)
	}
	return request
}

// verifySignatures verifies many requests in parallel, and a single one on the caller's goroutine, without one of batchCores.
func (s *server) verifySignatures(ctx context.Context, requests []*patientRequest) error {
	// Here the cost per Ed25519 signature stops falling. It also bounds the time for which one batch occupies a core.
	const batchSize = 64
	if len(requests) == 1 {
		s.finishAuthentication(requests[0], s.verifier.VerifySignature(s.loadSignedMessage(requests[0])))
		return nil
	}
	var group sync.WaitGroup
	defer group.Wait()
	for batch := range slices.Chunk(requests, batchSize) {
		if err := s.batchCores.Acquire(ctx, 1); err != nil {
			return rpcerror.ErrBusy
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
		s.finishAuthentication(requests[i], valid)
	}
}

// finishAuthentication reads the key's position only after a valid signature, so that the latency discloses no enrollment.
func (s *server) finishAuthentication(request *patientRequest, isSignatureValid bool) {
	if !isSignatureValid {
		request.rejection = badSignature
	}
	if request.rejection == nil && !s.hasValidEarlierSignature(request) {
		request.rejection = badEarlierSignature
	}
	validity := protocol.GetValidity(request.payload)
	if request.rejection != nil || !validity.IsSet() {
		return
	}
	request.rejection = s.rejectFutureVersion(validity.ClusterVersion)
	if err := s.ledger.CheckKeyPosition(request.payload.GetHeader(), request.signed.GetSignerKey(), validity.KeyPosition); err != nil {
		request.rejectKey(err)
	}
}

// rejectKey records the failed lookup of the signer's key.
func (r *patientRequest) rejectKey(err error) {
	if r.rejection = badSignature; !errors.Is(err, statemachine.ErrNotFound) {
		r.readErr = err
	}
}

// loadSignedMessage reads the signer's key. Without one it rejects request, and uses dummyKey.
func (s *server) loadSignedMessage(request *patientRequest) protocol.SignedMessage {
	key, err := s.ledger.GetSigningKey(request.payload, request.signed.GetSignerKey())
	request.rejection, request.readErr = nil, nil
	if err != nil {
		key = dummyKey
		request.rejectKey(err)
	}
	request.key = key
	return protocol.SignedMessage{Key: key, Message: request.signed.GetPayload(), Signature: request.signed.GetSignature()}
}
