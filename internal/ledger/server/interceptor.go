package server

import (
	"cmp"
	"context"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// interceptor runs between the arrival of a request and the transfer of its response.
type interceptor struct{ *server }

func (i interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := i.scheduleCall(ctx, request, next)
		if err == nil {
			err = i.filterResponse(ctx, response.Any())
		}
		procedure, message := request.Spec().Procedure, any(nil)
		if err = i.translateError(procedure, err); err == nil {
			message = response.Any()
			omitTypedDocuments(request, message)
		} else if connect.CodeOf(err) == connect.CodeUnavailable {
			return nil, err
		}
		return response, cmp.Or(i.translateError(procedure, i.awaitArchival(ctx, procedure, message)), err)
	}
}

// WrapStreamingHandler leaves the scheduling of each message to sendMessage.
func (i interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		procedure, isArchived := conn.Spec().Procedure, false
		stream := filteredStream{conn, func(response any) error {
			if err := i.filterResponse(ctx, response); err != nil || isArchived {
				return err
			}
			isArchived = hasFixedPosition(procedure)
			return i.awaitArchival(ctx, procedure, response)
		}}
		return i.translateError(procedure, next(ctx, stream))
	}
}

func (interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type filteredStream struct {
	connect.StreamingHandlerConn
	filterResponse func(any) error
}

func (s filteredStream) Send(response any) error {
	if err := s.filterResponse(response); err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(response)
}

// scheduleCall is the only part of a call that has a timeout, and that of a consent write has none.
func (s *server) scheduleCall(ctx context.Context, request connect.AnyRequest, next connect.UnaryFunc) (connect.AnyResponse, error) {
	call := limits.GetCall(ctx)
	if !isConsentWrite(request.Spec().Procedure) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, call.Timeout)
		defer cancel()
	}
	call.WaitsForMajority = request.Header().Get(protocol.WaitHeader) == "1"
	// Nodes send the heartbeats, and open and publish rounds.
	if !limits.IsNode(getCaller(ctx).Role) && s.cpuGate.AwaitTurn(ctx, classifyRequest(call.Lane, request.Any())) != nil {
		return nil, rpcerror.ErrBusy
	}
	if call.Lane.BeginsWithBarrier {
		awaitBarrier := s.awaitBarrier
		if reportsLedgerTime(request.Spec().Procedure) {
			awaitBarrier = s.awaitCurrentTime
		}
		if err := awaitBarrier(ctx); err != nil {
			return nil, err
		}
	}
	return s.buildWithSegments(ctx, func() (connect.AnyResponse, error) { return next(ctx, request) })
}

// classifyRequest precedes authentication, so it must not depend on the ledger's state: the
// delay would reveal a membership. The replica later prefers revocations that end a mandate.
func classifyRequest(l *limits.Lane, request any) admission.Class {
	switch request := request.(type) {
	case *fedfencev1.WriteRequest:
		payload, _ := protocol.ParsePayload(request.GetWrite().GetPayload())
		if protocol.IsRevocation(payload) {
			return admission.Revocation
		}
		return admission.ConsentWrite
	case *fedfencev1.RevokeCredentialRequest, *fedfencev1.RevokePatientRequest, *fedfencev1.RotatePatientKeyRequest:
		return admission.Revocation
	}
	return l.Class
}
