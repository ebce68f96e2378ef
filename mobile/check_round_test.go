package mobile

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestEvaluationOfTheClassesOfAnOwnModelIsRefusedBeforeTheCharge(t *testing.T) {
	model, err := os.ReadFile("../examples/device/initial.safetensors")
	require.NoError(t, err)
	var participant client.Participant[struct{}]
	(&computations{trainer: trainerFunc(nil)}).serveRounds(&participant, protocol.PatientID{})
	evaluation := &query.Evaluation{
		RecordLimit: query.RecordLimit{MaxRecordCount: 1}, Metrics: []query.Metric{{Name: query.MetricLoss, Range: query.Range{Max: 1}}}, IsDetailed: true,
	}
	checkEvaluation := func() error {
		encoded, err := query.EncodeDefinition(evaluation)
		require.NoError(t, err)
		return participant.CheckRound(&client.Selection{Assignment: &protocol.Assignment{Task: protocol.Task{
			Model: model, QueryKind: encoded.GetKind(), QueryDefinition: encoded.GetDefinition(), ParameterCount: encoded.GetValueCount(),
		}}})
	}
	require.NoError(t, checkEvaluation())
	evaluation.Classes, evaluation.Edges = []string{"a", "b"}, []float64{0.5}
	require.ErrorIs(t, checkEvaluation(), client.ErrUnsupportedQuery)
}
