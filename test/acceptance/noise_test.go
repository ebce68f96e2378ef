package acceptance

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestEachPrivateVersionHasNewNoiseOfTheSignedScale(t *testing.T) {
	testprogram.RunInParallel(t)
	// With a clip norm of 1, sigma^2 = 1 / (2 * 0.125).
	const parameterCount, charge, expectedDeviation = 20_000, 125_000_000, 2.0
	e := startExchange(t, localcluster.Options{})
	terms, err := client.ParseStudyTerms(e.study)
	require.NoError(t, err)
	terms.Privacy = protocol.Privacy{Budget: 2 * charge, Charge: charge}
	request := &fedfencev1.CreateStudyRequest{Name: "private", Paused: true, Config: &fedfencev1.RoundConfig{DurationMs: 1500, CohortSize: 1, ClipNorm: 1}}
	request.Terms, err = client.EncodeTerms(1, terms)
	require.NoError(t, err)
	request.InitialModel, err = tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{parameterCount}}}, make([]float32, parameterCount), nil)
	require.NoError(t, err)
	e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, request)
	// A device without examples uploads zeros, so the versions hold only noise.
	participant := e.newParticipant(client.Update{})
	participant.OnOutcome = func(outcome client.Outcome, err error) {
		t.Logf("round %d: uploaded %t, next check-in in %v, error %v", outcome.Round, outcome.Uploaded, time.Until(outcome.NextCheckIn), err)
	}
	e.resumeStudy()
	require.ErrorIs(t, participant.Run(e.Context), client.ErrBudgetExhausted)

	noise, parent := [2][]float64{}, make([]float32, parameterCount)
	for index := range noise {
		model, err := fleet.ReadModel(e.Context, e.Researcher, e.study, uint64(index)+1)
		require.NoError(t, err)
		for i, value := range model.Parameters {
			noise[index] = append(noise[index], float64(value-parent[i]))
		}
		parent = model.Parameters
	}
	// Each tolerance is at least six standard errors.
	tolerance := 6 / math.Sqrt(parameterCount)
	for _, values := range noise {
		mean, deviation := stat.MeanStdDev(values, nil)
		require.InDelta(t, 0, mean, tolerance*expectedDeviation)
		require.InEpsilon(t, expectedDeviation, deviation, tolerance)
	}
	require.InDelta(t, 0, stat.Correlation(noise[0], noise[1], nil), tolerance)
	require.Empty(t, e.ListNoiseSeedFiles(), "only a benchmark cluster may store seeds")
}
