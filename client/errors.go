package client

import (
	"errors"
	"slices"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// RejectionError is the ledger's final answer to a request that changed nothing. Its field Rejection has the reason.
type RejectionError = transport.RejectionError

// UnavailableError reports that a call ended without a final answer. A write may or may not have taken effect.
// It names the Operation and its AttemptCount, and wraps the Cause of the context's end and the ServerErrors.
// IsPinned reports that the call was for one named server, so the others may be available.
type UnavailableError = transport.UnavailableError

// IsDataLoss reports whether no replica has the history that a call needs. A server says so only after all replicas have answered.
func IsDataLoss(err error) bool {
	unavailable, ok := errors.AsType[*UnavailableError](err)
	return ok && slices.ContainsFunc(unavailable.ServerErrors, func(err error) bool { return connect.CodeOf(err) == connect.CodeDataLoss })
}

// GetRejection returns the ledger's rejection in err, or nil.
func GetRejection(err error) *fedfencev1.Rejection {
	if rejected, ok := errors.AsType[*RejectionError](err); ok {
		return rejected.Rejection
	}
	return nil
}

// IsRejection reports whether err is a rejection for the given reason.
func IsRejection(err error, reason fedfencev1.RejectionReason) bool {
	rejection := GetRejection(err)
	return rejection != nil && rejection.GetReason() == reason
}
