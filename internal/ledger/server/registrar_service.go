package server

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
)

type registrarService struct{ *server }

func (s registrarService) EnrollPatients(ctx context.Context, request *fedfencev1.EnrollPatientsRequest) (*fedfencev1.EnrollPatientsResponse, error) {
	if err := checkBatchCount("enrollments", len(request.GetEnrollments())); err != nil {
		return nil, err
	}
	commands := make([]*fedfencev1.Command, len(request.GetEnrollments()))
	for i, enrollment := range request.GetEnrollments() {
		commands[i] = &fedfencev1.Command{Kind: &fedfencev1.Command_Enroll{Enroll: enrollment}}
		s.setCaller(ctx, commands[i])
	}
	if err := s.admitCommands(ctx, commands...); err != nil {
		return nil, err
	}
	results, err := s.proposeCommands(ctx, commands...)
	if err != nil {
		return nil, err
	}
	outcomes := make([]*fedfencev1.WriteOutcome, len(results))
	for i, result := range results {
		outcomes[i] = newOutcome(result)
	}
	return &fedfencev1.EnrollPatientsResponse{Outcomes: outcomes}, nil
}

func (s registrarService) RevokePatient(ctx context.Context, request *fedfencev1.RevokePatientRequest) (*fedfencev1.RevokePatientResponse, error) {
	record, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Validity: request.GetValidity(),
		Kind: &fedfencev1.Command_RegistrarRevoke{RegistrarRevoke: &fedfencev1.RegistrarRevoke{
			PatientId: request.GetPatientId(), ClosesAccount: request.GetClosesAccount(),
		}},
	})
	if err != nil {
		return nil, err
	}
	return &fedfencev1.RevokePatientResponse{Receipt: newReceipt(record)}, nil
}

func (s registrarService) RotatePatientKey(ctx context.Context, request *fedfencev1.RotatePatientKeyRequest) (*fedfencev1.RotatePatientKeyResponse, error) {
	record, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Validity: request.GetValidity(),
		Kind: &fedfencev1.Command_RotateKey{RotateKey: &fedfencev1.RotateKey{PatientId: request.GetPatientId(), PublicKey: request.GetPublicKey()}},
	})
	if err != nil {
		return nil, err
	}
	return &fedfencev1.RotatePatientKeyResponse{Receipt: newReceipt(record), KeyGeneration: record.GetKeyGeneration()}, nil
}

func (s registrarService) ReconcileAccounts(ctx context.Context, request *fedfencev1.ReconcileAccountsRequest) (*fedfencev1.ReconcileAccountsResponse, error) {
	_, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_ReconcileAccounts{ReconcileAccounts: new(fedfencev1.ReconcileAccounts)},
	})
	if err != nil {
		return nil, err
	}
	// The result may precede the local ledger.
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	return &fedfencev1.ReconcileAccountsResponse{RemainingRegistrars: s.ledger.GetState().UnreconciledRegistrars}, nil
}

func (s registrarService) CancelInvitations(ctx context.Context, request *fedfencev1.CancelInvitationsRequest) (*fedfencev1.CancelInvitationsResponse, error) {
	if err := checkBatchCount("patient_ids", len(request.GetPatientIds())); err != nil {
		return nil, err
	}
	if request.ReadPosition == nil {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "read_position is unset, expected that of an IssueEnrollmentCodesResponse")
	}
	_, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Validity: request.GetValidity(),
		Kind: &fedfencev1.Command_CancelInvitations{CancelInvitations: &fedfencev1.CancelInvitations{
			PatientIds: request.GetPatientIds(), ReadPosition: request.GetReadPosition(),
		}},
	})
	if err != nil {
		return nil, err
	}
	return new(fedfencev1.CancelInvitationsResponse), nil
}
