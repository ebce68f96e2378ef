package acceptance

import (
	"context"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestHugeWeightIsCappedAndTheClipNormAdapts(t *testing.T) {
	const deviceCount = 8
	e := startExchange(t, localcluster.Options{AggregatorCount: 2})
	initial, err := e.Researcher.GetModel(e.Context, e.study.GetId(), 0)
	require.NoError(t, err)
	e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
		Name: "weighted", Terms: clustertest.NewTerms(t, scope, deviceCount), InitialModel: initial.GetModel(), Paused: true,
		Config: &fedfencev1.RoundConfig{
			DurationMs: 2000, CohortSize: 20, ClipNorm: 1, MaxWeight: math.MaxUint16, TargetClippedShare: 0.5, VersionLimit: 1,
		},
	})
	var devices sync.WaitGroup
	defer devices.Wait()
	ctx, cancel := context.WithCancel(e.Context)
	defer cancel()
	honest, dominant := client.Update{Delta: []float32{0.5}, Weight: 2}, client.Update{Delta: []float32{-1e30}, Weight: math.MaxUint32}
	for _, update := range append(slices.Repeat([]client.Update{honest}, deviceCount-1), dominant) {
		participant := e.newParticipant(update)
		devices.Go(func() { _ = participant.Run(ctx) })
	}
	e.resumeStudy()

	require.EqualValues(t, 7*2+8, e.waitForVersion(1).GetTotalWeight())
	model, err := fleet.ReadModel(e.Context, e.Researcher, e.study, 1)
	require.NoError(t, err)
	require.InDelta(t, (7*2*0.5-8)/22, model.Parameters[0], 1e-4)
	study, err := e.Researcher.GetStudy(e.Context, e.study.GetId())
	require.NoError(t, err)
	require.InDelta(t, 1.0/deviceCount, study.GetLastRound().GetClippedShare().GetValue(), 1e-12)
	require.InDelta(t, math.Exp(0.5*(1.0/deviceCount-0.5)), study.GetConfig().GetClipNorm(), 1e-12)
	require.InDelta(t, 1, e.waitForVersion(1).GetConfig().GetClipNorm(), 0)
	study, err = e.Public.GetStudy(e.Context, e.study.GetId())
	require.NoError(t, err)
	require.Nil(t, study.GetLastRound().GetClippedShare())
}

func TestOneDeviceCannotCorruptTheStatisticsOfAModel(t *testing.T) {
	const honestCount = 7
	e := startExchange(t, localcluster.Options{AggregatorCount: 2})
	initial, err := tensor.BuildModel([]tensor.Tensor{{Name: "norm.running_var", Shape: []uint64{2}}}, []float32{1, 1e10}, nil)
	require.NoError(t, err)
	e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
		Name: "normalized", Terms: clustertest.NewTerms(t, scope, honestCount), InitialModel: initial, Paused: true,
		Config: &fedfencev1.RoundConfig{DurationMs: 2000, CohortSize: 20, ClipNorm: 1},
	})
	var devices sync.WaitGroup
	defer devices.Wait()
	ctx, cancel := context.WithCancel(e.Context)
	defer cancel()
	// The outlier has the smaller norm.
	honest, outlier := client.Update{Delta: []float32{0.5, 2e9}, Weight: 1}, client.Update{Delta: []float32{1e9, 0}, Weight: 1}
	for _, update := range append(slices.Repeat([]client.Update{honest}, honestCount), outlier) {
		participant := e.newParticipant(update)
		devices.Go(func() { _ = participant.Run(ctx) })
	}
	e.resumeStudy()

	// A slow machine may miss the outlier's upload in a round.
	for number, outlierCount := uint64(1), uint32(0); outlierCount == 0; number++ {
		version := e.waitForVersion(number)
		model, err := fleet.ReadModel(e.Context, e.Researcher, e.study, number)
		require.NoError(t, err)
		require.InEpsilonSlice(t, []float32{1 + 0.5*float32(number), 1e10 + 2e9*float32(number)}, model.Parameters, 1e-6)
		rounds, err := e.Researcher.ListRounds(e.Context, e.study.GetId(), version.GetRound())
		require.NoError(t, err)
		outlierCount = rounds[0].GetCounts().GetOutliers()
	}
}
