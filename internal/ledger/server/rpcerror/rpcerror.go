// Package rpcerror has the errors of the control API, with their Connect codes.
package rpcerror

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// Unavailable is the only code after which a client should retry, on another
// replica and with the same bytes.
var (
	ErrRecovering = NewUnavailable("replica is recovering")
	ErrDraining   = NewUnavailable("replica is shutting down")
	ErrNoLeader   = NewUnavailable("replica has no leader")
	ErrBusy       = NewUnavailable("replica is at its concurrency limit for this kind of request")
	ErrNoMajority = NewUnavailable("no ledger majority answered before the timeout, and the outcome of a write is unknown")
)

func NewUnavailable(cause string) error {
	err := connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s: retry on another replica", cause))
	err.Meta() // Allocated now, because concurrent requests share the error.
	return err
}

const (
	ReasonInvalidArgument = fedfencev1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT
	ReasonNotFound        = fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND
)

func GetRejectionCode(reason fedfencev1.RejectionReason) connect.Code {
	switch reason {
	case ReasonInvalidArgument:
		return connect.CodeInvalidArgument
	case fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE,
		fedfencev1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION,
		fedfencev1.RejectionReason_REJECTION_REASON_CREDENTIAL_REVOKED,
		fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED:
		return connect.CodeUnauthenticated
	case fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT:
		return connect.CodeAborted
	case ReasonNotFound:
		return connect.CodeNotFound
	case fedfencev1.RejectionReason_REJECTION_REASON_ALREADY_EXISTS:
		return connect.CodeAlreadyExists
	case fedfencev1.RejectionReason_REJECTION_REASON_NOT_OWNER:
		return connect.CodePermissionDenied
	}
	return connect.CodeFailedPrecondition
}

func NewRejection(reason fedfencev1.RejectionReason, format string, arguments ...any) *fedfencev1.Rejection {
	return &fedfencev1.Rejection{Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

// WrapRejection returns an error that carries rejection as its detail.
func WrapRejection(rejection *fedfencev1.Rejection) error {
	err := connect.NewError(GetRejectionCode(rejection.GetReason()), errors.New(rejection.GetMessage()))
	if detail, detailErr := connect.NewErrorDetail(rejection); detailErr == nil {
		err.AddDetail(detail)
	}
	return err
}

func RejectRequest(reason fedfencev1.RejectionReason, format string, arguments ...any) error {
	return WrapRejection(NewRejection(reason, format, arguments...))
}
