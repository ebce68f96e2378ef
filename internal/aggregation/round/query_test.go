package round

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestUpdateFromTrainingIsRefusedInTheRoundOfAQuery(t *testing.T) {
	f := newSmallFixture(t)
	study := proto.CloneOf(f.config.View.GetStudy(1))
	study.LastRound.Number, study.LastRound.Terms.Privacy = 2, &fedfencev1.Privacy{Budget: 1, Charge: 1}
	study.LastRound.Query = &fedfencev1.Query{Kind: "statistics/1", ValueCount: uint32(f.parameterCount)}
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	upload := f.newTicketedUpload(0, 1, 1)
	requireRefusal(t, protocol.CodeBadSignature, f.sendUpload(upload))
	requireRefusal(t, protocol.CodeBadSignature, f.sendScaledUpload(0, 1, 1, 0))
	upload.QueryKind = "statistics/1"
	require.Nil(t, f.HandleUpload(f.signUpload(upload, f.keys[0])))

	sendUnsigned := func(queryKind string) *protocol.Refusal {
		unsigned := f.newTicketedUpload(1, 1, 1)
		unsigned.QueryKind = queryKind
		parsed, err := protocol.ParseUpload(unsigned.Append(nil))
		require.NoError(t, err)
		parsed.ConnectionDevice = parsed.Key.Fingerprint()
		return f.HandleParsedUpload(&parsed, retention.WrapBytes(parsed.Payload))
	}
	requireRefusal(t, protocol.CodeBadSignature, sendUnsigned(""))
	requireRefusal(t, protocol.CodeBadSignature, sendUnsigned("evaluation/1"))
	require.Nil(t, sendUnsigned("statistics/1"))
}

func (f *fixture) openChangedRound(change func(*fedfencev1.Study)) {
	study := proto.CloneOf(f.config.View.GetStudy(1))
	study.LastRound.Number = 2
	change(study)
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
}

func TestShareHasTheUnlimitedRecordCountsAndTheImpossibleAnswers(t *testing.T) {
	for maxRecordCount, expected := range map[uint32]map[uint32]float32{0: {0: 10, 2: 1e6, 4: query.ImpossibleRecordCount}, 50: {4: query.ImpossibleRecordCount}} {
		evaluation := &query.Evaluation{Metrics: []query.Metric{{Name: "loss", Range: query.Range{Max: 1}}}}
		evaluation.MaxRecordCount = maxRecordCount
		encoded, err := query.EncodeDefinition(evaluation)
		require.NoError(t, err)
		f := newSmallFixture(t)
		f.openChangedRound(func(study *fedfencev1.Study) { study.LastRound.Query = encoded })
		for mandate, count := range []int{10, 0, 1e6, 7, 3} {
			values, err := evaluation.ComputeValues(query.Scores{RecordCount: count, Metrics: map[string]float64{"loss": 5}})
			require.NoError(t, err)
			if mandate == 4 {
				values[0] = -values[0]
			}
			upload := f.newTicketedUpload(uint32(mandate), 1, 0)
			upload.QueryKind = encoded.GetKind()
			upload.Payload, err = tensor.EncodeQueryValues(values, false)
			require.NoError(t, err)
			require.Nil(t, f.HandleUpload(f.signUpload(upload, f.keys[mandate])))
		}
		f.revokeMandate(3)
		response, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 2, BitmapsOnly: true})
		require.NoError(t, err)
		require.Equal(t, expected, response.GetRecordCounts())
	}
}

func TestAssignedStandardizationIsExactInTheReleasedFormat(t *testing.T) {
	statistics := &query.Statistics{Columns: []query.Column{
		{Name: "low", Range: query.Range{Max: 1e9}, BinCount: 3}, {Name: "sex", Categories: []string{"F", "M"}},
		{Name: "high", Range: query.Range{Max: 1e9}}, {Name: "absent", Range: query.Range{Max: 6000}},
		{Name: "constant", Range: query.Range{Max: 6000}}, {Name: "narrow", Range: query.Range{Max: 8}, BinCount: 2},
	}}
	values, valuesErr := statistics.ComputeValues(map[string][]string{
		"low": {"20", "", "20.25"}, "sex": {"F", "M", "F"}, "high": {"999999990", "999999991", "999999995"},
		"absent": {"", "", ""}, "constant": {"7", "7", "7"}, "narrow": {"1", "2", "6"},
	})
	encoded, definitionErr := query.EncodeDefinition(statistics)
	result, resultErr := json.Marshal(map[string]any{"kind": encoded.GetKind(), "definition": json.RawMessage(encoded.GetDefinition()), "sums": values})
	file, fileErr := tensor.BuildModel([]tensor.Tensor{{Name: "weight"}}, []float32{0}, map[string]string{tensor.PersistentResultKey: string(result)})
	require.NoError(t, errors.Join(valuesErr, definitionErr, resultErr, fileErr))

	f := newSmallFixture(t)
	f.model = file
	_, r := f.getOpenRound(1)
	task, err := f.loadTask(t.Context(), r, 0)
	require.NoError(t, err)
	assigned := query.ConvertPersistentResult(file)
	require.True(t, bytes.Contains(task, assigned))
	require.NotContains(t, string(task), query.KindExactStatistics)
	metadata, err := tensor.ReadMetadata(assigned)
	require.NoError(t, err)
	actual, err := query.ParseStandardization(metadata)
	require.NoError(t, err)
	for name, expected := range map[string][]float64{
		"low": {20.125, 0.125}, "high": {999999992, math.Sqrt(14.0 / 3)}, "absent": {3000, 1000}, "constant": {7, 1000}, "narrow": {3, math.Sqrt(14.0 / 3)},
	} {
		require.InEpsilonSlice(t, expected, []float64{actual[name].Mean, actual[name].Scale}, 1e-12, name)
	}
}
