package server

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
)

// readWithinMemory is for a read whose size only its rows can tell. Whenever the read
// exceeds its memory, it ends, reserves more and begins again. At most it gets the whole pool.
func readWithinMemory[T any](ctx context.Context, s *server, read func(*reader.Reader) (T, error)) (T, error) {
	call := limits.GetCall(ctx)
	for maxBytes := limits.SlotBytes; int64(maxBytes)*limits.ResponseMemoryFactor < call.Lane.MemoryBytes; {
		value, err := read(s.ledger.LimitRowBytes(maxBytes))
		if !errors.Is(err, reader.ErrRowBytes) {
			return value, err
		}
		maxBytes *= 4
		if err := call.ReserveResponse(ctx, maxBytes); err != nil {
			return *new(T), err
		}
	}
	return read(s.ledger.Reader)
}

// sendMessage builds and sends one message of a stream, with the slot and the memory of a unary call.
func sendMessage[T any](ctx context.Context, s *server, stream *connect.ServerStream[T], build func(*T) error) error {
	defer limits.GetCall(ctx).ReleaseResources()
	response, err := s.buildWithSegments(ctx, func() (connect.AnyResponse, error) {
		message := new(T)
		return connect.NewResponse(message), build(message)
	})
	if err != nil {
		return err
	}
	return stream.Send(response.Any().(*T))
}

// buildWithSegments is buildResponse, and holds no slot while it fetches a segment that build lacks.
func (s *server) buildWithSegments(ctx context.Context, build func() (connect.AnyResponse, error)) (response connect.AnyResponse, err error) {
	err = s.history.RunWithSegments(ctx, func() (err error) {
		response, err = limits.GetCall(ctx).BuildResponse(ctx, build)
		return err
	})
	return response, err
}
