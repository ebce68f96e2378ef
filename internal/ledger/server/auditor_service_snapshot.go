package server

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (s auditorService) ExportSnapshot(ctx context.Context, request *fedfencev1.ExportSnapshotRequest, stream *connect.ServerStream[fedfencev1.ExportSnapshotResponse]) error {
	if err := s.awaitBarrier(ctx); err != nil {
		return err
	}
	if err := s.recordAccess(ctx, &fedfencev1.Access{Resource: protocol.ResourceExport, FirstPosition: 1, LastPosition: s.ledger.GetState().Position}); err != nil {
		return err
	}
	writer := snapshotWriter(func(data []byte) error {
		return sendMessage(ctx, s.server, stream, func(message *fedfencev1.ExportSnapshotResponse) error {
			message.Data = data
			return nil
		})
	})
	if len(request.GetSegmentHash()) == 0 {
		// A checkpoint keeps obsolete tables on the disk.
		if !s.isExportingState.CompareAndSwap(false, true) {
			return rpcerror.ErrBusy
		}
		defer s.isExportingState.Store(false)
		buffered := bufio.NewWriterSize(writer, limits.SlotBytes/2)
		if err := s.replica.ExportCheckpoint(ctx, buffered); err != nil {
			return err
		}
		return buffered.Flush()
	}
	references := s.ledger.ListSegments()
	index := slices.IndexFunc(references, func(reference segment.Reference) bool {
		return bytes.Equal(reference.Hash[:], request.GetSegmentHash())
	})
	if index < 0 {
		return rpcerror.NewUnavailable(fmt.Sprintf("replica has not archived a segment with hash %.32x", request.GetSegmentHash()))
	}
	store, reference := s.ledger.GetSegmentStore(), references[index]
	for offset := int64(0); offset < int64(reference.SizeBytes); offset += limits.SlotBytes / 2 {
		if err := sendMessage(ctx, s.server, stream, func(message *fedfencev1.ExportSnapshotResponse) (err error) {
			if offset == 0 {
				if _, err := store.ReadSegment(reference); err != nil {
					return err // sendMessage repairs the segment.
				}
			}
			message.Data, err = store.ReadRange(reference.Hash, offset, min(limits.SlotBytes/2, int64(reference.SizeBytes)-offset))
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// snapshotWriter splits its input into messages.
type snapshotWriter func(data []byte) error

func (send snapshotWriter) Write(data []byte) (writtenBytes int, err error) {
	for chunk := range slices.Chunk(data, limits.SlotBytes/2) {
		if err := send(chunk); err != nil {
			return writtenBytes, err
		}
		writtenBytes += len(chunk)
	}
	return writtenBytes, nil
}
