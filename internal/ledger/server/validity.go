package server

import (
	"cmp"
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const reasonQuotaExceeded = fedfencev1.RejectionReason_REJECTION_REASON_QUOTA_EXCEEDED

// undecidedSignature replaces badSignature where that would not be final.
var undecidedSignature = &fedfencev1.Rejection{Reason: reasonQuotaExceeded, IsRetryable: true, Message: badSignature.GetMessage() +
	", but the write signs no existing key position, so a copy could apply once its key is registered"}

// canBecomeAuthentic reports whether a record after position could register the key of a write that failed authentication.
// It depends on no patient's state. It is false for a revocation, whose late copy fails safe.
func (r *patientRequest) canBecomeAuthentic(position uint64) bool {
	if _, isAuditRequest := r.payload.(*protocol.AuditRequest); isAuditRequest || protocol.IsRevocation(r.payload) {
		return false
	}
	if validity := protocol.GetValidity(r.payload); validity.IsSet() && validity.KeyPosition <= position {
		return false
	}
	key := protocol.PublicKey(r.signed.GetSignerKey())
	return len(key) == 0 || key.Verify(r.signed.GetPayload(), r.signed.GetSignature())
}

// rejectFutureVersion returns a retryable rejection if the ledger is below namedVersion, because a copy of the request could apply later.
func (s *server) rejectFutureVersion(namedVersion uint32) *fedfencev1.Rejection {
	version := s.ledger.GetState().ClusterVersion
	if namedVersion <= version {
		return nil
	}
	rejection := rpcerror.NewRejection(reasonQuotaExceeded, "request names cluster version %d, but the ledger is still at %d", namedVersion, version)
	rejection.IsRetryable = true
	return rejection
}

// admitValidity removes the validity of command while some replica could not apply it.
func (s *server) admitValidity(ctx context.Context, command *fedfencev1.Command) error {
	// The admission of the caller's credential included a read barrier.
	if rejection := s.rejectFutureVersion(command.GetValidity().GetClusterVersion()); rejection != nil {
		return newWriteError(rejection)
	}
	if rejection := statemachine.CheckNamedVersion(command); rejection != nil {
		// A replica of an earlier release discards the validity of a copy.
		return cmp.Or(s.storeVersionRejection(ctx, command, rejection), rpcerror.WrapRejection(rejection))
	}
	if s.ledger.GetState().ClusterVersion < statemachine.ArchiveClusterVersion {
		command.Validity = nil
	}
	return nil
}
