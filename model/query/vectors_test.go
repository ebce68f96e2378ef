package query

import (
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

var updatesVectors = flag.Bool("update", false, "rewrite testdata/vectors.jsonl")

// The Python library must compute the same vectors. Its test has the records and scores below.
func TestVectorsEqualThoseThatDevicesShare(t *testing.T) {
	const path = "testdata/vectors.jsonl"
	cellsByColumn := map[string][]string{
		"event": {"1", "0", "0", "1", "", "1", "0"}, "time": {"1.5", "0.25", "2.5", "9", "1", "-1", "2"},
		"age": {"70", "41.5", "300", "55", "60", "62", "NA"}, "site": {"b", "a", "c", "a", "a", "b", ""}, "sex": {"M", "M", "M", "M", "M", "M", "M"},
	}
	scores := Scores{RecordCount: 3, Metrics: map[string]float64{MetricLoss: 0.7}, Predictions: []Prediction{{1, []float64{0.2, 0.8}}, {0, []float64{0.5, 0.5}}, {1, []float64{0.9, 0.1}}}}
	site, followUp := Column{Name: "site", Categories: []string{"a", "b", "c"}}, FollowUp{"time", []float64{1, 2, 4}}
	predictors, random := []Variable{NewVariable(Column{Name: "age", Range: Range{30, 90}}), NewVariable(site)}, rand.New(rand.NewPCG(1, 1))
	var text []byte
	for _, limit := range []RecordLimit{{}, {2}} {
		ranking := &Ranking{RecordLimit: limit, Edges: []float64{0.1, 0.5}}
		definitions := []Definition{
			&Survival{limit, followUp, eventOutcome, nil}, &Survival{limit, followUp, eventOutcome, &Grouping{Name: "age", CutPoints: []float64{55}}},
			ranking, &Ranking{limit, ranking.Edges, true, []RankingRound{{Counts: make([]float64, 5), Variance: 1}}},
			NewSubgroups(Grouping{Name: "site", Categories: site.Categories}, ranking),
			NewSubgroups(Grouping{Name: "sex", Categories: []string{"F", "M"}},
				&Evaluation{RecordLimit: limit, Metrics: []Metric{{Name: MetricLoss, Range: Range{0, 2}}}, Classes: []string{"0", "1"}, Edges: ranking.Edges}),
		}
		for _, r := range []*Regression{{Outcome: eventOutcome}, {Outcome: eventOutcome, FollowUp: &followUp}, {Outcome: NewVariable(Column{Name: "time", Range: Range{0, 6}})}} {
			r.RecordLimit, r.Predictors, r.ScoreGain, r.InformationGain = limit, predictors, 1.5, 0.5
			for range r.CountCoefficients() {
				r.Start = append(r.Start, float64(random.IntN(9)-6)/8)
			}
			definitions = append(definitions, r)
		}
		definitions = append(definitions, &Statistics{RecordLimit: limit, Columns: []Column{
			{Name: "age", Range: Range{0, 120}, BinCount: 2, HasDeclaredRange: true}, site,
			{Name: "time", Range: Range{0, 4096}, BinCount: 1, HasDeclaredRange: true},
		}})
		for _, definition := range definitions {
			encoded, err := EncodeDefinition(definition)
			require.NoError(t, err)
			var values []float64
			switch parsed, _ := ParseDefinition(encoded.GetKind(), encoded.GetDefinition(), int(encoded.GetValueCount())); d := parsed.(type) {
			case *Subgroups:
				values, err = d.ComputeValues(d.AssignScores(scores, cellsByColumn[d.By.Name]))
			case ScoreDefinition:
				values, err = d.ComputeValues(scores)
			case RecordDefinition:
				values, err = d.ComputeValues(cellsByColumn)
			}
			require.NoError(t, err)
			format := tensor.NewQueryFormat(len(values), 0)
			payload, err := tensor.EncodeQueryValues(values, false)
			require.NoError(t, err)
			require.GreaterOrEqual(t, NewAnswerChecker(encoded, format).MeasureAnswer([][]byte{payload}), float32(0), encoded.GetKind())
			for i, value := range values {
				values[i], _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', 9, 64), 64)
			}
			line, err := json.Marshal(map[string]any{"kind": encoded.GetKind(), "definition": definition, "values": values})
			require.NoError(t, err)
			text = append(append(text, line...), '\n')
		}
	}
	if *updatesVectors {
		require.NoError(t, os.WriteFile(path, text, 0o600))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, string(expected), string(text))
}
