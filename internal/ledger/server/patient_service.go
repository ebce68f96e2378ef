package server

import (
	"context"
	"errors"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// maxBatchCount bounds the writes or enrollments in one request.
	maxBatchCount = 1000
)

type patientService struct{ *server }

func (s patientService) Write(ctx context.Context, request *fedfencev1.WriteRequest) (*fedfencev1.WriteResponse, error) {
	if !s.replica.IsServing() {
		return s.relayWrite(ctx, request)
	}
	startTime := time.Now()
	outcomes, err := s.commitWrites(ctx, []*fedfencev1.SignedPayload{request.GetWrite()})
	if errors.Is(err, rpcerror.ErrRecovering) {
		return s.relayWrite(ctx, request)
	} else if err != nil {
		return nil, err
	}
	if rejection := outcomes[0].GetRejection(); rejection != nil {
		return nil, newWriteError(rejection)
	}
	s.metrics.writeSeconds.Observe(time.Since(startTime).Seconds())
	return &fedfencev1.WriteResponse{Receipt: outcomes[0].GetReceipt()}, nil
}

// newWriteError is newRejectionError for a consent write.
func newWriteError(rejection *fedfencev1.Rejection) error {
	if rejection.GetReason() == fedfencev1.RejectionReason_REJECTION_REASON_QUOTA_EXCEEDED {
		// The ledger has not stored this rejection, so another attempt of the write may still apply.
		// A batch returns it, because an error would withhold the receipts of other patients.
		return rpcerror.NewUnavailable(rejection.GetMessage())
	}
	return rpcerror.WrapRejection(rejection)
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
		return rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "%s has %d elements, expected 1 to %d", field, count, maxBatchCount)
	}
	return nil
}

// commitRequests proposes the authentic writes as one entry, in order. Unless mayWait, it rejects those beyond their quota.
func (s patientService) commitRequests(ctx context.Context, requests []*patientRequest, mayWait bool) (_ []*fedfencev1.WriteOutcome, err error) {
	outcomes := make([]*fedfencev1.WriteOutcome, len(requests))
	commands := make([]*fedfencev1.Command, 0, len(requests))
	accounts := make([]limits.Account, 0, len(requests))
	for i, request := range requests {
		command, rejection := buildConsentCommand(request)
		if rejection != nil {
			if outcomes[i], err = s.rejectUnlessRestored(request, rejection); err != nil {
				return nil, err
			}
			continue
		}
		commands = append(commands, command)
		accounts = append(accounts, getSignerAccount(request.payload))
	}
	if len(commands) == 0 {
		return outcomes, nil
	}
	admitted, err := s.admitWrites(ctx, accounts, commands, mayWait)
	if err != nil {
		return nil, err
	}
	defer httpserver.GetCall(ctx).ProtectConnection()()
	results, err := s.proposeCommands(ctx, admitted...)
	if err != nil {
		return nil, err
	}
	for i := range outcomes {
		if outcomes[i] != nil {
			continue
		}
		if len(admitted) > 0 && admitted[0] == commands[0] {
			outcomes[i], admitted, results = newOutcome(results[0]), admitted[1:], results[1:]
		} else {
			outcomes[i] = &fedfencev1.WriteOutcome{Rejection: writeQuotaExceeded}
		}
		commands = commands[1:]
	}
	return outcomes, nil
}

// rejectUnlessRestored returns the receipt of a write that a previous cluster committed, if every restore
// since had a complete log. Such a write is in force, and its client may never have received the receipt.
func (s patientService) rejectUnlessRestored(request *patientRequest, rejection *fedfencev1.Rejection) (*fedfencev1.WriteOutcome, error) {
	rejected, signed := &fedfencev1.WriteOutcome{Rejection: rejection}, request.signed
	if request.payload == nil || request.payload.GetHeader().Cluster == s.cluster {
		return rejected, nil
	}
	record, err := s.ledger.FindWriteRecord(statemachine.NewWriteCommand(request.payload, signed))
	if err != nil || record.GetPosition() <= s.ledger.GetRestorePosition() {
		return rejected, err
	}
	if !s.verifier.VerifySignature(s.loadSignedMessage(request)) {
		return rejected, request.readErr
	}
	return &fedfencev1.WriteOutcome{Receipt: newReceipt(record)}, nil
}

// buildConsentCommand copies only the signed fields: unknown Protobuf fields
// are unauthenticated, and must not reach the permanent record.
func buildConsentCommand(request *patientRequest) (*fedfencev1.Command, *fedfencev1.Rejection) {
	if request.rejection != nil {
		return nil, request.rejection
	}
	signed := &fedfencev1.SignedPayload{
		Payload: request.signed.GetPayload(), Signature: request.signed.GetSignature(), SignerKey: request.signed.GetSignerKey(),
		EarlierFormatSignature: request.signed.GetEarlierFormatSignature(),
	}
	if command := statemachine.NewWriteCommand(request.payload, signed); command != nil {
		return command, nil
	}
	return nil, rpcerror.NewRejection(rpcerror.ReasonInvalidArgument, "payload is an audit request, expected a grant or a revocation")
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
	var audit *fedfencev1.GetAuditResponse
	err := s.runAudit(ctx, request, protocol.ResourceAudit, func(patient protocol.PatientID) (err error) {
		audit, err = readMandates(ctx, s.server, func(nowMs int64) (*fedfencev1.GetAuditResponse, error) {
			return readWithinMemory(ctx, s.server, func(r *reader.Reader) (*fedfencev1.GetAuditResponse, error) {
				if request.GetOmitsContributions() {
					return r.GetConsentHistory(ctx, patient, nowMs, request.GetPageToken())
				}
				return r.GetAudit(ctx, patient, nowMs, request.GetPageSize(), request.GetPageToken())
			})
		}, listAuditExpiries)
		if errors.Is(err, statemachine.ErrNotFound) {
			return rpcerror.RejectRequest(rpcerror.ReasonNotFound, "patient_id is not enrolled")
		}
		if err == nil && request.GetIncludesDeviceStatuses() && request.GetSignedRequest() != nil {
			err = s.addDeviceStatuses(patient, audit)
		}
		return err
	})
	if err == nil && request.KnownTermsPosition != nil {
		err = s.compactAudit(audit, request.GetKnownTermsPosition())
	}
	if err != nil {
		return nil, err
	}
	return audit, nil
}

// listAuditExpiries returns those of the active mandates.
func listAuditExpiries(audit *fedfencev1.GetAuditResponse) (expiriesMs []int64) {
	for _, mandate := range audit.GetMandates() {
		if mandate.GetState() == fedfencev1.MandateState_MANDATE_STATE_ACTIVE {
			expiriesMs = append(expiriesMs, mandate.GetExpiryMs())
		}
	}
	return expiriesMs
}

func (s patientService) GetKeyPosition(ctx context.Context, request *fedfencev1.GetKeyPositionRequest) (*fedfencev1.GetKeyPositionResponse, error) {
	signed, err := s.authorizeSignedAudit(ctx, request.GetSignedRequest())
	if err != nil {
		return nil, err
	}
	position, err := s.ledger.GetKeyPosition(signed.Header, request.GetSignedRequest().GetSignerKey())
	return &fedfencev1.GetKeyPositionResponse{KeyPosition: position, Cluster: s.getClusterInfo()}, err
}
