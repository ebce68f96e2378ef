package server

import (
	"context"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// scheduleCalls is the interceptor between the arrival of a request and the transfer of its
// response. Only that part of a call has a timeout, and that of a consent write has none.
func (s *server) scheduleCalls(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		procedure, call := request.Spec().Procedure, ctx.Value(admittedCallKey{}).(*admittedCall)
		if !isConsentWrite(procedure) {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, policies[procedure].timeout)
			defer cancel()
		}
		if err := call.acquireSlot(ctx); err != nil {
			return nil, err
		}
		defer call.releaseSlot()
		// Nodes send the heartbeats, and open and publish rounds.
		if isNode := getCaller(ctx).Role.GetServerName() != ""; !isNode && !s.cpuGate.TryEnter() {
			if err := s.cpuGate.AwaitTurn(ctx, classifyRequest(procedure, request.Any())); err != nil {
				return nil, errBusy
			}
		}
		response, err := next(ctx, request)
		if err == nil && call.responses != nil {
			err = call.chargeResponse(ctx, proto.Size(response.Any().(proto.Message)))
		}
		if err != nil {
			return nil, err
		}
		return response, nil
	}
}

// classifyRequest precedes authentication, so it must not depend on the ledger's state: the
// delay would reveal a membership. The replica later prefers revocations that end a mandate.
func classifyRequest(procedure string, request any) admission.Class {
	switch request := request.(type) {
	case *fedfencev1.WriteRequest:
		payload, _ := protocol.ParsePayload(request.GetWrite().GetPayload())
		if _, isRevocation := payload.(*protocol.Revocation); isRevocation {
			return admission.Revocation
		}
		return admission.ConsentWrite
	case *fedfencev1.RevokePatientRequest, *fedfencev1.RotatePatientKeyRequest:
		return admission.Revocation
	case *fedfencev1.WriteBatchRequest:
		return admission.ConsentWrite
	}
	if policies[procedure].timeout > shortTimeout {
		return admission.Bulk
	}
	return admission.Read
}
