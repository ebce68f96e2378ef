package server

import (
	"cmp"
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxAuditsPerPatient bounds a patient's audits and receipts in progress, their transfer
// included. It is thus the patient's share of the audit slots and of the memory for responses.
const maxAuditsPerPatient = 8

var errAuditShare = newUnavailableError("the patient has too many audits in progress")

// runAudit calls read in an audit slot, with the patient whose history the caller may read, and logs the read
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
		if call, hasResponse := ctx.Value(admittedCallKey{}).(*admittedCall); hasResponse {
			if !s.patientAudits.TryAcquire(signed.Patient) {
				return errAuditShare
			}
			call.releases = append(call.releases, func() { s.patientAudits.Release(signed.Patient) })
		}
		err = s.readInAuditSlot(ctx, signed.Patient, read)
		// After a rotation during the wait or the read, the result may hold records that follow it.
		return cmp.Or(s.checkKeyGeneration(signed), err)
	case *fedfencev1.GetAuditRequest_PatientId:
		if err := requireRole("an audit by patient_id", getCaller(ctx).Role, pki.RoleRegistrar, pki.RoleAuditor); err != nil {
			return err
		}
		patient, err := protocol.IDFromBytes(subject.PatientId)
		if err != nil {
			return rejectRequest(reasonInvalidArgument, "patient_id: %v", err)
		}
		if err := s.awaitBarrier(ctx); err != nil {
			return err
		}
		return s.readInAuditSlot(ctx, patient, read)
	}
	return rejectRequest(reasonInvalidArgument, "neither signed_request nor patient_id is set")
}

func (s *server) readInAuditSlot(ctx context.Context, patient protocol.PatientID, read func(protocol.PatientID) error) error {
	return runInSlot(ctx, s.auditSlots, func() error { return read(patient) })
}

// authorizeSignedAudit includes the read barrier, so that a rotated key is refused on every replica.
func (s *server) authorizeSignedAudit(ctx context.Context, signed *fedfencev1.SignedPayload) (*protocol.AuditRequest, error) {
	requests, err := s.authenticatePayloads(ctx, []*fedfencev1.SignedPayload{signed})
	if err != nil {
		return nil, err
	}
	if rejection := requests[0].rejection; rejection != nil {
		return nil, newRejectionError(rejection)
	}
	request, ok := requests[0].payload.(*protocol.AuditRequest)
	if !ok {
		return nil, rejectRequest(reasonInvalidArgument, "signed_request is a consent write, expected an audit request")
	}
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	if err := s.checkKeyGeneration(request); err != nil {
		return nil, err
	}
	nowMs, _ := s.replica.GetLedgerTime()
	if request.IssuedAtMs < nowMs-protocol.AuditRequestLifetimeMs || request.IssuedAtMs > nowMs+protocol.AuditRequestLifetimeMs {
		rejection := newRejection(fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED,
			"audit request was issued at %d, more than %d ms from ledger time %d", request.IssuedAtMs, protocol.AuditRequestLifetimeMs, nowMs)
		rejection.TimeMs = nowMs
		return nil, newRejectionError(rejection)
	}
	return request, nil
}

func (s *server) checkKeyGeneration(request *protocol.AuditRequest) error {
	if s.ledger.GetKeyGeneration(request.Patient) != request.KeyGeneration {
		return rejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION,
			"key generation %d was replaced by a key rotation", request.KeyGeneration)
	}
	return nil
}
