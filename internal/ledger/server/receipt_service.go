package server

import (
	"context"
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/ledger/disclosure"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// receiptService proves records on request, so no write waits for a proof. It
// signs only applied records, so all replicas sign consistent checkpoints.
type receiptService struct{ *server }

func (s receiptService) GetReceipt(ctx context.Context, request *fedfencev1.GetReceiptRequest) (*fedfencev1.GetReceiptResponse, error) {
	auditRequest := new(fedfencev1.GetAuditRequest)
	switch subject := request.GetSubject().(type) {
	case *fedfencev1.GetReceiptRequest_SignedRequest:
		auditRequest.Subject = &fedfencev1.GetAuditRequest_SignedRequest{SignedRequest: subject.SignedRequest}
	case *fedfencev1.GetReceiptRequest_PatientId:
		auditRequest.Subject = &fedfencev1.GetAuditRequest_PatientId{PatientId: subject.PatientId}
	}
	response := new(fedfencev1.GetReceiptResponse)
	err := s.runAudit(ctx, auditRequest, protocol.ResourceReceipt, func(patient protocol.PatientID) error {
		content, err := s.ledger.DescribeConsentEvent(ctx, patient, request.GetPosition())
		if errors.Is(err, statemachine.ErrNotFound) {
			return rpcerror.RejectRequest(rpcerror.ReasonNotFound, "position %d is not a grant or revocation of this patient", request.GetPosition())
		}
		if err != nil {
			return err
		}
		response.LastVersions = content.GetLastVersions()
		response.Receipt, err = s.issueReceipt(ctx, request.GetPosition(), content)
		return err
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

func (s receiptService) GetVersionReceipt(ctx context.Context, request *fedfencev1.GetVersionReceiptRequest) (*fedfencev1.GetVersionReceiptResponse, error) {
	number, err := studyService(s).resolveVersion(ctx, request.GetStudyId(), request.Number)
	if err == nil {
		err = s.recordVersionReceiptAccess(ctx, request.GetStudyId(), number)
	}
	if err != nil {
		return nil, err
	}
	response := new(fedfencev1.GetVersionReceiptResponse)
	study, studyErr := s.ledger.GetStudy(request.GetStudyId())
	version, err := s.ledger.GetVersion(request.GetStudyId(), number)
	if err = errors.Join(err, studyErr); err != nil {
		return response, err
	}
	response.Receipt, err = s.issueReceipt(ctx, version.GetPinnedPosition(), &fedfencev1.ReceiptContent{StudyName: study.GetName()})
	return response, err
}

// issueReceipt completes content with the record at position.
func (s receiptService) issueReceipt(ctx context.Context, position uint64, content *fedfencev1.ReceiptContent) (string, error) {
	leaves, err := s.ledger.ListLeaves(position-1, position, 0)
	if err != nil {
		return "", err
	}
	if content.Record = leaves[0]; !disclosure.CanReadManifests(getCaller(ctx)) {
		if err := audit.WithholdManifest(content); err != nil {
			return "", err
		}
	}
	size, cosignatureLines := s.selectReceiptTree(position)
	secrets, err := s.getSecrets()
	if err != nil {
		return "", err
	}
	receipt, err := audit.IssueReceipt(secrets.CheckpointSigner, s.ledger, position, size, content)
	return string(receipt) + cosignatureLines, err
}

func (s receiptService) GetCheckpoint(_ context.Context, request *fedfencev1.GetCheckpointRequest) (*fedfencev1.GetCheckpointResponse, error) {
	response := new(fedfencev1.GetCheckpointResponse)
	size, earlierSize := s.ledger.GetState().Position, request.GetEarlierSize()
	checkpoint, err := s.signTree(size)
	if response.Checkpoint = checkpoint; err != nil || earlierSize == 0 || earlierSize >= size {
		return response, err
	}
	proof, err := s.ledger.ProveConsistency(earlierSize, size)
	for _, hash := range proof {
		response.ConsistencyProof = append(response.ConsistencyProof, hash[:])
	}
	return response, err
}
