package server

import (
	"context"
	"crypto/sha256"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

var errModelNotArchived = errors.New("the replica waits for the log archive")

// archivingReplica serves no model, and answers Commit with commitErr or a position.
type archivingReplica struct {
	fedfencev1connect.RoundServiceClient
	fedfencev1connect.StudyServiceClient
	commitErr error
}

func (r *archivingReplica) Commit(context.Context, *fedfencev1.CommitRequest) (*fedfencev1.CommitResponse, error) {
	if r.commitErr != nil {
		return nil, r.commitErr
	}
	return &fedfencev1.CommitResponse{Position: 1}, nil
}

func (*archivingReplica) GetModel(context.Context, *fedfencev1.GetModelRequest) (*fedfencev1.GetModelResponse, error) {
	return nil, errModelNotArchived
}

func TestStagedModelIsServedOnlyAfterItsPublicationIsAcknowledged(t *testing.T) {
	s, replica, model := newServer(nodetest.NewCluster(t, 1, 1).Aggregators[0], nil, new(stateFiles)), new(archivingReplica), []byte("model")
	s.ledger.replicas[0].rounds, s.ledger.replicas[0].studies = replica, replica
	hash := sha256.Sum256(model)
	s.environment.cacheStagedModel(&fedfencev1.StageModelRequest{StudyId: 1, Model: model})
	for _, commitErr := range []error{errModelNotArchived, nil} {
		replica.commitErr = commitErr
		_, err := s.environment.CommitCommand(t.Context(), &fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{StudyId: 1, ModelHash: hash[:]}}})
		require.ErrorIs(t, err, commitErr)
		_, err = s.environment.FetchParentModel(t.Context(), &fedfencev1.Round{StudyId: 1, ParentModelHash: hash[:]})
		require.ErrorIs(t, err, commitErr)
	}
}
