package server

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// newCallerCode returns the caller's code with the given lifetime, without a patient. It includes a read barrier.
func (s enrollmentService) newCallerCode(ctx context.Context, lifetimeMs int64) (enrollmentCode, error) {
	if lifetimeMs < minCodeLifetimeMs || lifetimeMs > maxCodeLifetimeMs {
		return enrollmentCode{}, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument,
			"lifetime_ms is %d, expected %d (1 s) to %d (30 days)", lifetimeMs, minCodeLifetimeMs, maxCodeLifetimeMs)
	}
	err := s.awaitSecrets(ctx)
	nowMs, _ := s.replica.GetLedgerTime()
	return enrollmentCode{
		registrar: getCaller(ctx).Name, expirySeconds: uint32((nowMs + lifetimeMs + 999) / 1000), secretTag: byte(s.getTaggedSecretGeneration() % secretTagCount),
	}, err
}

func (s enrollmentService) IssueEnrollmentCodes(
	ctx context.Context, request *fedfencev1.IssueEnrollmentCodesRequest,
) (*fedfencev1.IssueEnrollmentCodesResponse, error) {
	if err := checkBatchCount("patient_ids", len(request.GetPatientIds())); err != nil {
		return nil, err
	}
	code, err := s.newCallerCode(ctx, request.GetLifetimeMs())
	if err != nil {
		return nil, err
	}
	key := s.deriveCodeKey(code.registrar)
	response := &fedfencev1.IssueEnrollmentCodesResponse{Codes: make([]string, len(request.GetPatientIds())), ExpiryMs: code.getExpiryMs()}
	response.ReadPosition = s.ledger.GetState().Position
	for i, patientID := range request.GetPatientIds() {
		if code.patient, err = protocol.IDFromBytes(patientID); err != nil {
			return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "patient_ids[%d]: %v", i, err)
		}
		if s.ledger.GetKeyGeneration(code.patient) == 0 {
			code.closureCount = s.ledger.CountClosures(code.patient)
			code.mac = code.computeMAC(key, 1)
			response.Codes[i] = code.formatText()
		}
	}
	return response, nil
}
