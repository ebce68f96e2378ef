package server

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (s *server) newTransferClient(member *fedfencev1.Member) fedfencev1connect.ModelTransferServiceClient {
	return fedfencev1connect.NewModelTransferServiceClient(node.ProgressClient{Client: s.peerClient}, "https://"+member.GetAddress(),
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(modelRequestBytes))
}

// listOtherReplicas omits gateways, which count as no copy of a model or a segment.
func (s *server) listOtherReplicas() []*fedfencev1.Member {
	return slices.DeleteFunc(slices.Clone(s.replica.ListMembers()), func(member *fedfencev1.Member) bool {
		return member.GetName() == s.name || protocol.IsGateway(member.GetName())
	})
}

// listModelPeers returns the other members as sources of model repair.
func (s *server) listModelPeers() []modelstore.Peer {
	var peers []modelstore.Peer
	for _, member := range s.listOtherReplicas() {
		peers = append(peers, func(ctx context.Context, studyID uint32, version uint64) ([]byte, error) {
			ctx, cancel := node.WithProgressTimeout(ctx, longTimeout)
			defer cancel()
			response, err := s.newTransferClient(member).FetchModel(ctx, &fedfencev1.FetchModelRequest{StudyId: studyID, Version: version, ObjectStoreId: s.getObjectStoreID()})
			switch {
			case err == nil:
				return response.GetModel(), nil
			case connect.CodeOf(err) == connect.CodeDataLoss:
				return nil, modelstore.ErrMissing
			}
			return nil, newUnavailableError(fmt.Sprintf("replica %s did not supply the model (%v)", member.GetName(), err))
		})
	}
	return peers
}

// stageOnMajority sends an initial model to every voter, and returns once a
// majority has fsynced it. Repair supplies the others.
func (s *server) stageOnMajority(ctx context.Context, request *fedfencev1.StageInitialModelRequest) ([]*fedfencev1.ModelHolder, error) {
	return s.storeOnMajority(ctx, "the initial model", func(ctx context.Context, member *fedfencev1.Member) (*fedfencev1.ModelHolder, error) {
		var target fedfencev1connect.ModelTransferServiceClient = modelTransferService{s}
		if member.GetName() != s.name {
			target = s.newTransferClient(member)
		}
		response, err := target.StageInitialModel(ctx, request)
		return response.GetHolder(), err
	})
}

// replicateRollback gives a majority of the voters the model of a committed rollback. Only the object store may have its source.
func (s *server) replicateRollback(ctx context.Context, studyID uint32, version uint64, model []byte) error {
	request := &fedfencev1.RepairHistoryRequest{Data: model, Model: &fedfencev1.LostModel{StudyId: studyID, Version: version}}
	_, err := s.storeOnMajority(ctx, "the model of the committed rollback", func(ctx context.Context, member *fedfencev1.Member) (*fedfencev1.ModelHolder, error) {
		_, err := s.newHistoryClient(member).RepairHistory(ctx, request)
		return nil, err
	})
	if s.ledger.GetState().ClusterVersion < historyClusterVersion {
		return nil // A voter of an earlier release fetches the model itself.
	}
	return err
}

// storeOnMajority calls store for every voter, and returns the results of the first majority that succeeds.
func (s *server) storeOnMajority(
	ctx context.Context, description string, store func(context.Context, *fedfencev1.Member) (*fedfencev1.ModelHolder, error),
) ([]*fedfencev1.ModelHolder, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type reply struct {
		holder *fedfencev1.ModelHolder
		err    error
	}
	members := s.replica.ListMembers()
	replies := make(chan reply, len(members))
	voterCount := 0
	for _, member := range members {
		if !member.GetVoter() {
			continue
		}
		voterCount++
		go func() {
			holder, err := store(ctx, member)
			replies <- reply{holder, err}
		}()
	}
	var holders []*fedfencev1.ModelHolder
	var lastErr error
	for range voterCount {
		if r := <-replies; r.err != nil {
			lastErr = r.err
		} else if holders = append(holders, r.holder); len(holders) > voterCount/2 {
			return holders, nil
		}
	}
	return nil, newUnavailableError(fmt.Sprintf("%d of %d voters stored %s, expected a majority (%v)", len(holders), voterCount, description, lastErr))
}
