package server

import (
	"context"
	"errors"
	"syscall"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// translateError gives the errors of lower layers their codes. An unexpected error is logged, and its text is withheld.
func (s *server) translateError(procedure string, err error) error {
	var coded *connect.Error
	switch {
	case err == nil:
		return nil
	case errors.As(err, &coded):
		return coded
	case errors.Is(err, context.DeadlineExceeded):
		return rpcerror.ErrNoMajority
	case errors.Is(err, context.Canceled), errors.Is(err, replica.ErrClosed), errors.Is(err, statemachine.ErrClosed):
		// A client that canceled reads no answer, so a cancellation that is read is a drain.
		return rpcerror.ErrDraining
	case errors.Is(err, replica.ErrDiskReserved), errors.Is(err, syscall.ENOSPC):
		return rpcerror.NewUnavailable("replica's remaining disk space is reserved for consent writes")
	case errors.Is(err, modelstore.ErrRoundNotOpened), errors.Is(err, modelstore.ErrNotCommitted):
		return rpcerror.NewUnavailable(err.Error())
	case errors.Is(err, modelstore.ErrRoundEnded):
		return rpcerror.RejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_WRONG_ROUND, "%v", err)
	case errors.Is(err, modelstore.ErrStudyExists):
		return rpcerror.RejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_ALREADY_EXISTS, "%v", err)
	case errors.Is(err, modelstore.ErrMissing):
		return connect.NewError(connect.CodeDataLoss, err)
	case errors.Is(err, objectstore.ErrUnreachable):
		s.logger.Warn("request failed", "procedure", procedure, "error", err)
		return rpcerror.NewUnavailable("replica cannot reach the object store")
	case errors.Is(err, replica.ErrInvalidMembership), errors.Is(err, reader.ErrInvalidPageToken):
		return rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "%v", err)
	}
	// The fault is in this replica's storage, so another replica may succeed.
	s.logger.Error("request failed", "procedure", procedure, "error", err)
	return rpcerror.NewUnavailable("replica failed internally, and its log has the cause")
}
