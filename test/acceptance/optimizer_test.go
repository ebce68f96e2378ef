package acceptance

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// TestFedAdamSurvivesCoordinatorFailover kills the coordinator in every round,
// after one of two contributors has revoked. It computes the expected values by
// the formulas of docs/reference/training.md.
func TestFedAdamSurvivesCoordinatorFailover(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 2})
	initial, err := e.Researcher.GetModel(e.Context, e.study.GetId(), 0)
	require.NoError(t, err)
	request := &fedfencev1.CreateStudyRequest{
		Name: "adam", Terms: clustertest.NewTerms(t, scope, 1), InitialModel: initial.GetModel(), Paused: true,
		Config: &fedfencev1.RoundConfig{
			DurationMs: 4000, CohortSize: 10, MinContributorCount: 1, ClipNorm: tensor.MaxQuantized,
			FedAdam: &fedfencev1.FedAdam{LearningRate: 0.1, Beta1: 1, Beta2: 0.75, Tau: 0.01},
		},
	}
	_, err = e.Researcher.CreateStudy(e.Context, request)
	require.ErrorContains(t, err, "beta1 is 1")
	request.Config.FedAdam.Beta1 = 0.5
	e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, request)
	require.EqualValues(t, 1, e.study.GetParameterCount())
	const steps = 7
	contributor := e.addMember(protocol.Ed25519)
	revokers := []*patient{e.addMember(protocol.Ed25519), e.addMember(protocol.P256), e.addMember(protocol.Ed25519)}
	e.resumeStudy()

	var headVersion uint64
	for _, revoker := range revokers {
		var coordinator string
		e.WaitUntil("the study has a coordinator", func() bool {
			study, err := e.Public.GetStudy(e.Context, e.study.GetId())
			require.NoError(t, err)
			coordinator = study.GetCoordinator()
			return coordinator != ""
		})
		successor := map[string]string{"aggregator-0": "aggregator-1", "aggregator-1": "aggregator-0"}[coordinator]
		// The revocation precedes the other upload, so a version with both contributors cannot exist.
		e.contributeUpdate(revoker, successor, 100)
		_, err := revoker.Revoke(e.Context, e.study.GetId())
		require.NoError(t, err)
		headVersion = e.contributeUpdate(contributor, successor, steps) + 1
		require.NoError(t, e.KillNode(coordinator))
		e.waitForVersion(headVersion)
		require.NoError(t, e.RestartNode(coordinator))
		require.NoError(t, e.WaitUntilReady(e.Context))
	}

	var parameter, first, second float32
	for number := uint64(1); number <= headVersion; number++ {
		manifest, err := client.ParseManifest(e.waitForVersion(number))
		require.NoError(t, err)
		require.EqualValues(t, 1, manifest.GetCardinality())
		mean := float64(steps)
		if !manifest.Contains(contributor.mandate) {
			mean = 100 // On a slow machine, a round can be published before the revocation.
		}
		first, second = float32(0.5*float64(first)+0.5*mean), float32(0.75*float64(second)+0.25*mean*mean)
		parameter = float32(float64(parameter) + 0.1*float64(first)/(math.Sqrt(float64(second))+0.01))
		expected, err := binary.Append(nil, binary.LittleEndian, []float32{parameter, first, second})
		require.NoError(t, err)
		response, err := e.Researcher.GetModel(e.Context, e.study.GetId(), number)
		require.NoError(t, err)
		require.Equal(t, expected, response.GetModel()[len(response.GetModel())-len(expected):], "version %d", number)
	}
}
