package server

import (
	"cmp"
	"context"
	"strconv"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// runAudit calls read with the patient whose history the caller may read, and logs the read
// of resource. The caller must discard what read produced if runAudit returns an error.
func (s *server) runAudit(ctx context.Context, request *fedfencev1.GetAuditRequest, resource string, read func(protocol.PatientID) error) error {
	var subject protocol.PatientID
	if err := s.runAuthorizedRead(ctx, request, func(patient protocol.PatientID) error {
		subject = patient
		return read(patient)
	}); err != nil {
		return err
	}
	return s.recordAudit(ctx, request, resource, subject)
}

func (s *server) runAuthorizedRead(ctx context.Context, request *fedfencev1.GetAuditRequest, read func(protocol.PatientID) error) error {
	switch subject := request.GetSubject().(type) {
	case *fedfencev1.GetAuditRequest_SignedRequest:
		signed, err := s.authorizeSignedAudit(ctx, subject.SignedRequest)
		if err != nil {
			return err
		}
		if err := limits.GetCall(ctx).ChargeCaller(string(signed.Patient[:]) + strconv.Itoa(int(signed.KeyGeneration))); err != nil {
			return err
		}
		err = read(signed.Patient)
		// After a rotation during the wait or the read, the result may hold records that follow it.
		return cmp.Or(s.checkKeyGeneration(signed), err)
	case *fedfencev1.GetAuditRequest_PatientId:
		if err := requireRole("an audit by patient_id", getCaller(ctx).Role, pki.RoleRegistrar, pki.RoleAuditor); err != nil {
			return err
		}
		patient, err := protocol.IDFromBytes(subject.PatientId)
		if err != nil {
			return rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "patient_id: %v", err)
		}
		if err := s.awaitBarrier(ctx); err != nil {
			return err
		}
		return read(patient)
	}
	return rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "neither signed_request nor patient_id is set")
}

// authorizeSignedAudit includes the read barrier, so that a rotated key is refused on every replica.
func (s *server) authorizeSignedAudit(ctx context.Context, signed *fedfencev1.SignedPayload) (*protocol.AuditRequest, error) {
	requests, err := s.authenticatePayloads(ctx, []*fedfencev1.SignedPayload{signed})
	if err != nil {
		return nil, err
	}
	if rejection := requests[0].rejection; rejection != nil {
		return nil, rpcerror.WrapRejection(rejection)
	}
	request, ok := requests[0].payload.(*protocol.AuditRequest)
	if !ok {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "signed_request is a consent write, expected an audit request")
	}
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	if err := s.checkKeyGeneration(request); err != nil {
		return nil, err
	}
	nowMs := s.ledger.GetState().TimeMs
	if request.IssuedAtMs < nowMs-protocol.AuditRequestLifetimeMs || request.IssuedAtMs > nowMs+protocol.AuditRequestLifetimeMs {
		rejection := rpcerror.NewRejection(fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED,
			"audit request was issued at %d, more than %d ms from ledger time %d", request.IssuedAtMs, protocol.AuditRequestLifetimeMs, nowMs)
		rejection.TimeMs = nowMs
		return nil, rpcerror.WrapRejection(rejection)
	}
	return request, nil
}

func (s *server) checkKeyGeneration(request *protocol.AuditRequest) error {
	if s.ledger.GetKeyGeneration(request.Patient) != request.KeyGeneration {
		return rpcerror.RejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION,
			"key generation %d was replaced by a key rotation", request.KeyGeneration)
	}
	return nil
}
