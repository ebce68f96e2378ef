package server

import (
	"context"
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/audit"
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
			return rejectRequest(reasonNotFound, "position %d is not a grant or revocation of this patient", request.GetPosition())
		}
		if err != nil {
			return err
		}
		response.LastVersions = content.GetLastVersions()
		response.Receipt, err = s.issueReceipt(request.GetPosition(), content)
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
		err = s.recordVersionAccess(ctx, protocol.ResourceManifest, request.GetStudyId(), number)
	}
	if err != nil {
		return nil, err
	}
	response := new(fedfencev1.GetVersionReceiptResponse)
	return response, runInSlot(ctx, s.scanSlots, func() error {
		study, studyErr := s.ledger.GetStudy(request.GetStudyId())
		version, err := s.ledger.GetVersion(request.GetStudyId(), number)
		if err = errors.Join(err, studyErr); err != nil {
			return err
		}
		response.Receipt, err = s.issueReceipt(version.GetPinnedPosition(), &fedfencev1.ReceiptContent{StudyName: study.GetName()})
		return err
	})
}

// issueReceipt completes content with the record at position.
func (s receiptService) issueReceipt(position uint64, content *fedfencev1.ReceiptContent) (string, error) {
	leaves, err := s.ledger.ListLeaves(position-1, position, 0)
	if err != nil {
		return "", err
	}
	content.Record = leaves[0]
	size := s.ledger.GetState().Position
	secrets, err := s.getSecrets()
	if err != nil {
		return "", err
	}
	receipt, err := audit.IssueReceipt(secrets.CheckpointSigner, s.ledger, position, size, content)
	return string(receipt), err
}

func (s receiptService) GetCheckpoint(ctx context.Context, request *fedfencev1.GetCheckpointRequest) (*fedfencev1.GetCheckpointResponse, error) {
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	response := new(fedfencev1.GetCheckpointResponse)
	return response, runInSlot(ctx, s.scanSlots, func() error {
		size, earlierSize := s.ledger.GetState().Position, request.GetEarlierSize()
		secrets, err := s.getSecrets()
		if err != nil {
			return err
		}
		checkpoint, err := audit.SignTree(secrets.CheckpointSigner, s.ledger, size)
		response.Checkpoint = string(checkpoint)
		if err != nil || earlierSize == 0 || earlierSize >= size {
			return err
		}
		proof, err := s.ledger.ProveConsistency(earlierSize, size)
		for _, hash := range proof {
			response.ConsistencyProof = append(response.ConsistencyProof, hash[:])
		}
		return err
	})
}
