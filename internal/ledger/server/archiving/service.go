package archiving

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
)

// Service implements ArchiveService.
type Service struct{ *Archiver }

func (s Service) GetArchiveKey(context.Context, *fedfencev1.GetArchiveKeyRequest) (*fedfencev1.GetArchiveKeyResponse, error) {
	key, err := archivekey.LoadWriterKey(s.config.Node.ArchiveKeyPath, s.config.Node.Cluster.ID)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
			"%s has no valid %s: copy it from the cluster directory, where 'fedfence authority create-root' writes it", s.config.Node.Name, archivekey.WriterFileName))
	}
	return &fedfencev1.GetArchiveKeyResponse{PublicKey: key.PublicKey.EncodePEM()}, nil
}

func (s Service) ReportReplay(ctx context.Context, request *fedfencev1.ReportReplayRequest) (*fedfencev1.ReportReplayResponse, error) {
	if err := s.config.Replica.ReadBarrier(ctx); err != nil {
		return nil, err
	}
	hash, err := s.ledger.GetTreeHash(request.GetPosition())
	if errors.Is(err, statemachine.ErrNotFound) || err == nil && !bytes.Equal(hash[:], request.GetTreeHash()) {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "tree_hash is not the ledger's at position %d: the archive has other records", request.GetPosition())
	} else if err != nil {
		return nil, err
	}
	event := &fedfencev1.LogArchiveEvent{Kind: fedfencev1.LogArchiveEvent_KIND_VERIFIED, Position: request.GetPosition()}
	_, err = s.config.CommitAsCaller(ctx, &fedfencev1.Command{RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_LogArchiveEvent{LogArchiveEvent: event}})
	return &fedfencev1.ReportReplayResponse{}, err
}
