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
	(&computations{trainer: trainerFunc(func(*Task) error { return nil }), source: newFixedSource(1)}).serveRounds(&participant, protocol.PatientID{})
	require.NoError(t, participant.CheckStudy(0, &protocol.Terms{Fields: []protocol.Field{{Columns: []string{"dose"}}}}))
	evaluation := &query.Evaluation{
		RecordLimit: query.RecordLimit{MaxRecordCount: 1}, Metrics: []query.Metric{{Name: query.MetricLoss, Range: query.Range{Max: 1}}}, IsDetailed: true,
	}
	checkQuery := func(definition query.Definition) error {
		encoded, err := query.EncodeDefinition(definition)
		require.NoError(t, err)
		return participant.CheckRound(&client.Selection{Assignment: &protocol.Assignment{Task: protocol.Task{
			Model: model, QueryKind: encoded.GetKind(), QueryDefinition: encoded.GetDefinition(), ParameterCount: encoded.GetValueCount(),
		}}})
	}
	require.NoError(t, checkQuery(evaluation))
	evaluation.Classes, evaluation.Edges = []string{"a", "b"}, []float64{0.5}
	require.ErrorIs(t, checkQuery(evaluation), client.ErrUnsupportedQuery)
	require.ErrorIs(t, checkQuery(&query.Ranking{Edges: evaluation.Edges}), client.ErrUnsupportedQuery)
	require.ErrorIs(t, checkQuery(query.NewSubgroups(query.Grouping{Name: "dose", CutPoints: []float64{1}}, evaluation)), client.ErrUnsupportedQuery)

	// A query of the records needs no code of the study.
	(&computations{source: newFixedSource(1)}).serveRounds(&participant, protocol.PatientID{})
	require.NoError(t, checkQuery(&query.Survival{
		FollowUp: query.FollowUp{TimeColumn: "dose", IntervalEnds: []float64{1}}, Outcome: query.Variable{Name: "died", Categories: []string{"0", "1"}},
	}))
}
