package ledgerapi

import (
	"context"
	"errors"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger"
	"github.com/vuong-health-commons/fedfence/internal/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// maxBatchCount bounds the writes or enrollments in one request.
	maxBatchCount = 1000
	// auditQueueTimeout is below a client's timeout of 1 s. With a longer queue, a saturated
	// replica would compute only audits whose clients have left. See journal/audit-load.md.
	auditQueueTimeout = 500 * time.Millisecond
)

type patientService struct{ *server }

func (s patientService) Write(ctx context.Context, request *fedfencev1.WriteRequest) (*fedfencev1.WriteResponse, error) {
	if !s.replica.IsServing() {
		return s.relayWrite(ctx, request)
	}
	startTime := time.Now()
	outcomes, err := s.commitWrites(ctx, []*fedfencev1.SignedPayload{request.GetWrite()})
	if err != nil {
		return nil, err
	}
	if rejection := outcomes[0].GetRejection(); rejection != nil {
		return nil, newRejectionError(rejection)
	}
	s.metrics.writeSeconds.Observe(time.Since(startTime).Seconds())
	return &fedfencev1.WriteResponse{Receipt: outcomes[0].GetReceipt()}, nil
}

func (s patientService) WriteBatch(ctx context.Context, request *fedfencev1.WriteBatchRequest) (*fedfencev1.WriteBatchResponse, error) {
	if err := checkBatchCount("writes", len(request.GetWrites())); err != nil {
		return nil, err
	}
	outcomes, err := s.commitWrites(ctx, request.GetWrites())
	if err != nil {
		return nil, err
	}
	return &fedfencev1.WriteBatchResponse{Outcomes: outcomes}, nil
}

func checkBatchCount(field string, count int) error {
	if count == 0 || count > maxBatchCount {
		return rejectRequest(reasonInvalidArgument, "%s has %d elements, expected 1 to %d", field, count, maxBatchCount)
	}
	return nil
}

// commitWrites proposes the authentic writes as one entry, in order.
func (s patientService) commitWrites(ctx context.Context, writes []*fedfencev1.SignedPayload) ([]*fedfencev1.WriteOutcome, error) {
	requests, err := s.authenticatePayloads(ctx, writes)
	if err != nil {
		return nil, err
	}
	outcomes := make([]*fedfencev1.WriteOutcome, len(requests))
	commands := make([]*fedfencev1.Command, 0, len(requests))
	patients := make([]protocol.PatientID, 0, len(requests))
	for i, request := range requests {
		command, rejection := buildConsentCommand(request)
		if rejection != nil {
			outcomes[i] = &fedfencev1.WriteOutcome{Rejection: rejection}
			continue
		}
		commands = append(commands, command)
		patients = append(patients, request.payload.GetHeader().Patient)
	}
	if len(commands) == 0 {
		return outcomes, nil
	}
	if err := s.awaitWriteTokens(ctx, patients, commands, s.awaitBarrier, s.proposeCommands); err != nil {
		return nil, err
	}
	results, err := s.proposeCommands(ctx, commands...)
	if err != nil {
		return nil, err
	}
	for i := range outcomes {
		if outcomes[i] == nil {
			outcomes[i], results = newOutcome(results[0]), results[1:]
		}
	}
	return outcomes, nil
}

// buildConsentCommand copies only the signed fields: unknown Protobuf fields
// are unauthenticated, and must not reach the permanent record.
func buildConsentCommand(request *patientRequest) (*fedfencev1.Command, *fedfencev1.Rejection) {
	if request.rejection != nil {
		return nil, request.rejection
	}
	signed := &fedfencev1.SignedPayload{Payload: request.signed.GetPayload(), Signature: request.signed.GetSignature()}
	switch request.payload.(type) {
	case *protocol.Grant:
		return &fedfencev1.Command{Kind: &fedfencev1.Command_Grant{Grant: signed}}, nil
	case *protocol.Revocation:
		return &fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: signed}}, nil
	}
	return nil, newRejection(reasonInvalidArgument, "payload is an audit request, expected a grant or a revocation")
}

func newOutcome(result *fedfencev1.Result) *fedfencev1.WriteOutcome {
	if rejection := result.GetRejection(); rejection != nil {
		return &fedfencev1.WriteOutcome{Rejection: rejection}
	}
	return &fedfencev1.WriteOutcome{Receipt: newReceipt(result.GetRecord())}
}

func newReceipt(record *fedfencev1.Record) *fedfencev1.Receipt {
	return &fedfencev1.Receipt{Position: record.GetPosition(), TimeMs: record.GetTimeMs(), Granted: record.GetGranted(), Ended: record.GetEnded()}
}

func (s patientService) GetAudit(ctx context.Context, request *fedfencev1.GetAuditRequest) (*fedfencev1.GetAuditResponse, error) {
	patient, err := s.authorizeAudit(ctx, request)
	if err != nil {
		return nil, err
	}
	queueCtx, cancel := context.WithTimeout(ctx, auditQueueTimeout)
	defer cancel()
	var audit *fedfencev1.GetAuditResponse
	err = runInSlot(queueCtx, s.auditSlots, func() (err error) {
		nowMs, _ := s.replica.GetLedgerTime()
		audit, err = s.ledger.GetAudit(ctx, patient, nowMs, request.GetPageSize(), request.GetPageToken())
		return err
	})
	if errors.Is(err, ledger.ErrNotFound) {
		return nil, rejectRequest(reasonNotFound, "patient_id is not enrolled")
	}
	return audit, err
}

// authorizeAudit returns the patient whose audit the caller may read. It
// includes the read barrier, so that a rotated key is refused on every replica.
func (s patientService) authorizeAudit(ctx context.Context, request *fedfencev1.GetAuditRequest) (protocol.PatientID, error) {
	switch subject := request.GetSubject().(type) {
	case *fedfencev1.GetAuditRequest_SignedRequest:
		return s.authorizeSignedAudit(ctx, subject.SignedRequest)
	case *fedfencev1.GetAuditRequest_PatientId:
		if err := requireRole("an audit by patient_id", getCaller(ctx).Role, pki.RoleRegistrar, pki.RoleAuditor); err != nil {
			return protocol.PatientID{}, err
		}
		patient, err := protocol.IDFromBytes(subject.PatientId)
		if err != nil {
			return patient, rejectRequest(reasonInvalidArgument, "patient_id: %v", err)
		}
		return patient, s.awaitBarrier(ctx)
	}
	return protocol.PatientID{}, rejectRequest(reasonInvalidArgument, "neither signed_request nor patient_id is set")
}

func (s patientService) authorizeSignedAudit(ctx context.Context, signed *fedfencev1.SignedPayload) (patient protocol.PatientID, err error) {
	requests, err := s.authenticatePayloads(ctx, []*fedfencev1.SignedPayload{signed})
	if err != nil {
		return patient, err
	}
	if rejection := requests[0].rejection; rejection != nil {
		return patient, newRejectionError(rejection)
	}
	request, ok := requests[0].payload.(*protocol.AuditRequest)
	if !ok {
		return patient, rejectRequest(reasonInvalidArgument, "signed_request is a consent write, expected an audit request")
	}
	if err := s.awaitBarrier(ctx); err != nil {
		return patient, err
	}
	if s.ledger.GetKeyGeneration(request.Patient) != request.KeyGeneration {
		return patient, rejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION,
			"key generation %d was replaced by a key rotation", request.KeyGeneration)
	}
	nowMs, _ := s.replica.GetLedgerTime()
	if request.IssuedAtMs < nowMs-protocol.AuditRequestLifetimeMs || request.IssuedAtMs > nowMs+protocol.AuditRequestLifetimeMs {
		rejection := newRejection(fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED,
			"audit request was issued at %d, more than %d ms from ledger time %d", request.IssuedAtMs, protocol.AuditRequestLifetimeMs, nowMs)
		rejection.TimeMs = nowMs
		return patient, newRejectionError(rejection)
	}
	return request.Patient, nil
}
