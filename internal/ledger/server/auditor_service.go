package server

import (
	"context"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const exportMessageBytes = 256 << 10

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
		var records [][]byte
		readRecords := func() (err error) {
			records, err = s.ledger.ListLeaves(position, endPosition, exportMessageBytes)
			return err
		}
		if err := s.runWithSegments(ctx, func() error { return runInSlot(ctx, s.scanSlots, readRecords) }); err != nil {
			return err
		}
		if err := stream.Send(&fedfencev1.ExportRecordsResponse{Records: records}); err != nil {
			return err
		}
		position += uint64(len(records))
	}
	return nil
}
