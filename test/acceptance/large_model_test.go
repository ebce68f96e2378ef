package acceptance

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// newParticipant enrolls a member whose trainer always returns update.
func (e *exchange) newParticipant(update client.Update) *client.Participant[struct{}] {
	p := e.addMember(protocol.Ed25519)
	return &client.Participant[struct{}]{
		Patient: p.Patient, Device: e.Public.NewDevice(p.key), Study: e.study.GetId(),
		ReadField: func(string) (struct{}, error) { return struct{}{}, nil },
		Trainer:   client.TrainerFunc[struct{}](func(context.Context, *client.TrainingTask[struct{}]) (client.Update, error) { return update, nil }),
	}
}

// The model is large enough that replicas stage it as a derivation.
func TestLargeModelGetsTheSmallUpdateOfTheOnlyDeviceWithExamples(t *testing.T) {
	testprogram.RunInParallel(t)
	t.Run("8 bits", func(t *testing.T) { requireSmallUpdate(t, nil, 1.0/125) })
	t.Run("exact", func(t *testing.T) {
		requireSmallUpdate(t, map[string]string{tensor.TransferMetadataKey: "exact"}, 1e-4)
	})
}

func requireSmallUpdate(t *testing.T, metadata map[string]string, weightTolerance float64) {
	const weightCount = 2_100_000
	e := startExchange(t, localcluster.Options{})
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight", Shape: []uint64{weightCount}}, {Name: "running_var"}}, make([]float32, weightCount+1), metadata)
	require.NoError(t, err)
	e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
		Name: "large", Terms: clustertest.NewTerms(t, scope, 1), InitialModel: model, Paused: true,
		Config: &fedfencev1.RoundConfig{DurationMs: 5000, CohortSize: 3, ClipNorm: 1, MaxWeight: 100},
	})
	var devices sync.WaitGroup
	defer devices.Wait()
	ctx, cancel := context.WithCancel(e.Context)
	defer cancel()
	for _, update := range []client.Update{{Delta: append(slices.Repeat([]float32{1e-5}, weightCount), 2500), Weight: 2}, {}, {}} {
		participant := e.newParticipant(update)
		devices.Go(func() { _ = participant.Run(ctx) })
	}
	e.resumeStudy()

	require.EqualValues(t, 1, e.waitForVersion(1).GetContributorCount())
	next, err := fleet.ReadModel(e.Context, e.Researcher, e.study, 1)
	require.NoError(t, err)
	weights := next.Parameters[:weightCount]
	require.InEpsilonSlice(t, []float32{1e-5, 1e-5}, []float32{slices.Min(weights), slices.Max(weights)}, weightTolerance)
	var mean float64
	for _, weight := range weights {
		mean += float64(weight) / weightCount
	}
	require.InEpsilonSlice(t, []float32{1e-5, 2500}, []float32{float32(mean), next.Parameters[weightCount]}, 1e-4)
}
