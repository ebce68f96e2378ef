package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (m *Maintainer) NewTransferClient(member *fedfencev1.Member) fedfencev1connect.ModelTransferServiceClient {
	return fedfencev1connect.NewModelTransferServiceClient(node.ProgressClient{Client: m.config.PeerClient}, "https://"+member.GetAddress(),
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(limits.ModelRequestBytes))
}

// listOtherReplicas omits gateways, which count as no copy of a model or a segment.
func (m *Maintainer) listOtherReplicas() []*fedfencev1.Member {
	return slices.DeleteFunc(slices.Clone(m.replica.ListMembers()), func(member *fedfencev1.Member) bool {
		return member.GetName() == m.name || protocol.IsGateway(member.GetName())
	})
}

// listModelPeers returns the other members as sources of model repair.
func (m *Maintainer) listModelPeers() []modelstore.Peer {
	var peers []modelstore.Peer
	for _, member := range m.listOtherReplicas() {
		peers = append(peers, func(ctx context.Context, studyID uint32, version uint64) ([]byte, error) {
			return m.fetchPeerModel(ctx, member, &fedfencev1.FetchModelRequest{StudyId: studyID, Version: version, ObjectStoreId: m.getObjectStoreID()})
		})
	}
	return peers
}

func (m *Maintainer) fetchPeerModel(ctx context.Context, member *fedfencev1.Member, request *fedfencev1.FetchModelRequest) ([]byte, error) {
	ctx, cancel := node.WithProgressTimeout(ctx, limits.LongTimeout)
	defer cancel()
	response, err := m.NewTransferClient(member).FetchModel(ctx, request)
	switch {
	case err == nil:
		return response.GetModel(), nil
	case connect.CodeOf(err) == connect.CodeDataLoss:
		return nil, modelstore.ErrMissing
	}
	return nil, rpcerror.NewUnavailable(fmt.Sprintf("replica %s did not supply the model (%v)", member.GetName(), err))
}

// StageOnMajority sends an initial model to every voter, and returns once a
// majority has fsynced it. Repair supplies the others.
func (m *Maintainer) StageOnMajority(ctx context.Context, request *fedfencev1.StageInitialModelRequest) ([]*fedfencev1.ModelHolder, error) {
	return m.storeOnMajority(ctx, "the initial model", func(ctx context.Context, member *fedfencev1.Member) (*fedfencev1.ModelHolder, error) {
		target := m.config.LocalTransferService
		if member.GetName() != m.name {
			target = m.NewTransferClient(member)
		}
		response, err := target.StageInitialModel(ctx, request)
		return response.GetHolder(), err
	})
}

// ReplicateRollback gives a majority of the voters the model of a committed rollback. Only the object store may have its source.
func (m *Maintainer) ReplicateRollback(ctx context.Context, studyID uint32, version uint64, model []byte) error {
	request := &fedfencev1.RepairHistoryRequest{Data: model, Model: &fedfencev1.LostModel{StudyId: studyID, Version: version}}
	_, err := m.storeOnMajority(ctx, "the model of the committed rollback", func(ctx context.Context, member *fedfencev1.Member) (*fedfencev1.ModelHolder, error) {
		_, err := m.newHistoryClient(member).RepairHistory(ctx, request)
		return nil, err
	})
	if m.ledger.GetState().ClusterVersion < historyClusterVersion {
		return nil // A voter of an earlier release fetches the model itself.
	}
	return err
}

// storeOnMajority calls store for every voter, and returns the results of the first majority that succeeds.
// The other calls continue until ctx ends, because the leader needs an initial model for the log archive.
func (m *Maintainer) storeOnMajority(
	ctx context.Context, description string, store func(context.Context, *fedfencev1.Member) (*fedfencev1.ModelHolder, error),
) ([]*fedfencev1.ModelHolder, error) {
	type reply struct {
		holder *fedfencev1.ModelHolder
		err    error
	}
	members := m.replica.ListMembers()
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
	return nil, rpcerror.NewUnavailable(fmt.Sprintf("%d of %d voters stored %s, expected a majority (%v)", len(holders), voterCount, description, lastErr))
}

// FetchModel answers the call of that name in ModelTransferService.
func (m *Maintainer) FetchModel(ctx context.Context, request *fedfencev1.FetchModelRequest) (*fedfencev1.FetchModelResponse, error) {
	if request.GetFile() != nil {
		model, err := m.models.ReadModelFile(request.GetStudyId(), request.GetFile())
		return &fedfencev1.FetchModelResponse{Model: model}, err
	}
	model, err := m.models.ReadLocal(request.GetStudyId(), request.GetVersion())
	if errors.Is(err, modelstore.ErrMissing) && m.relaysObjects(request.ObjectStoreId) {
		model, err = m.models.ReadObject(ctx, request.GetStudyId(), request.GetVersion())
	}
	if err != nil {
		return nil, err
	}
	return &fedfencev1.FetchModelResponse{Model: model}, nil
}
