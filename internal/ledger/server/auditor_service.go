package server

import (
	"context"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type auditorService struct{ *server }

func (s auditorService) ExportRecords(ctx context.Context, request *fedfencev1.ExportRecordsRequest, stream *connect.ServerStream[fedfencev1.ExportRecordsResponse]) error {
	if err := s.awaitBarrier(ctx); err != nil {
		return err
	}
	endPosition := s.ledger.GetState().Position
	access := &fedfencev1.Access{Resource: protocol.ResourceExport, FirstPosition: request.GetAfterPosition() + 1, LastPosition: endPosition}
	if request.GetAfterPosition() < endPosition {
		if err := s.recordAccess(ctx, access); err != nil {
			return err
		}
	}
	for position := request.GetAfterPosition(); position < endPosition; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := sendMessage(ctx, s.server, stream, func(message *fedfencev1.ExportRecordsResponse) (err error) {
			if message.Records, err = s.ledger.ListLeaves(position, endPosition, limits.SlotBytes); err == nil {
				position += uint64(len(message.Records))
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}
