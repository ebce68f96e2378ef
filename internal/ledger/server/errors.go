package server

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// Unavailable is the only code after which a client should retry, on another
// replica and with the same bytes.
var (
	errRecovering = newUnavailableError("replica is recovering")
	errDraining   = newUnavailableError("replica is shutting down")
	errNoLeader   = newUnavailableError("replica has no leader")
	errBusy       = newUnavailableError("replica is at its concurrency limit for this kind of request")
	errNoMajority = newUnavailableError("no ledger majority answered before the timeout, and the outcome of a write is unknown")
)

func newUnavailableError(cause string) error {
	err := connect.NewError(connect.CodeUnavailable, fmt.Errorf("%s: retry on another replica", cause))
	err.Meta() // Allocated now, because concurrent requests share the error.
	return err
}

const (
	reasonInvalidArgument = fedfencev1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT
	reasonNotFound        = fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND
)

func getRejectionCode(reason fedfencev1.RejectionReason) connect.Code {
	switch reason {
	case reasonInvalidArgument:
		return connect.CodeInvalidArgument
	case fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE,
		fedfencev1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION,
		fedfencev1.RejectionReason_REJECTION_REASON_CREDENTIAL_REVOKED,
		fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED:
		return connect.CodeUnauthenticated
	case fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT:
		return connect.CodeAborted
	case reasonNotFound:
		return connect.CodeNotFound
	case fedfencev1.RejectionReason_REJECTION_REASON_ALREADY_EXISTS:
		return connect.CodeAlreadyExists
	case fedfencev1.RejectionReason_REJECTION_REASON_NOT_OWNER:
		return connect.CodePermissionDenied
	}
	return connect.CodeFailedPrecondition
}

func newRejection(reason fedfencev1.RejectionReason, format string, arguments ...any) *fedfencev1.Rejection {
	return &fedfencev1.Rejection{Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

// newRejectionError returns an error that carries rejection as its detail.
func newRejectionError(rejection *fedfencev1.Rejection) error {
	err := connect.NewError(getRejectionCode(rejection.GetReason()), errors.New(rejection.GetMessage()))
	if detail, detailErr := connect.NewErrorDetail(rejection); detailErr == nil {
		err.AddDetail(detail)
	}
	return err
}

func rejectRequest(reason fedfencev1.RejectionReason, format string, arguments ...any) error {
	return newRejectionError(newRejection(reason, format, arguments...))
}

// translateError gives the errors of lower layers their codes. An unexpected error is logged, and its text is withheld.
func (s *server) translateError(procedure string, err error) error {
	var coded *connect.Error
	switch {
	case err == nil:
		return nil
	case errors.As(err, &coded):
		return coded
	case errors.Is(err, context.DeadlineExceeded):
		return errNoMajority
	case errors.Is(err, context.Canceled), errors.Is(err, replica.ErrClosed), errors.Is(err, statemachine.ErrClosed):
		// A client that canceled reads no answer, so a cancellation that is read is a drain.
		return errDraining
	case errors.Is(err, replica.ErrDiskReserved), errors.Is(err, syscall.ENOSPC):
		return newUnavailableError("replica's remaining disk space is reserved for consent writes")
	case errors.Is(err, modelstore.ErrRoundNotOpened), errors.Is(err, modelstore.ErrNotCommitted):
		return newUnavailableError(err.Error())
	case errors.Is(err, modelstore.ErrRoundEnded):
		return rejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_WRONG_ROUND, "%v", err)
	case errors.Is(err, modelstore.ErrStudyExists):
		return rejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_ALREADY_EXISTS, "%v", err)
	case errors.Is(err, modelstore.ErrMissing):
		return connect.NewError(connect.CodeDataLoss, err)
	case errors.Is(err, objectstore.ErrUnreachable):
		s.logger.Warn("request failed", "procedure", procedure, "error", err)
		return newUnavailableError("replica cannot reach the object store")
	case errors.Is(err, replica.ErrInvalidMembership), errors.Is(err, reader.ErrInvalidPageToken):
		return rejectRequest(reasonInvalidArgument, "%v", err)
	}
	// The fault is in this replica's storage, so another replica may succeed.
	s.logger.Error("request failed", "procedure", procedure, "error", err)
	return newUnavailableError("replica failed internally, and its log has the cause")
}
