package client_test

import (
	"context"
	"encoding/csv"
	"maps"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type floatTable = map[string][]float32

var levelCriterion = protocol.Criterion{Column: "level", Operator: ">=", Value: "5.7"}

// newDataParticipant returns a participant whose ReadField returns values, and the Data of its latest training.
func newDataParticipant[F any](t *testing.T, values F, criteria ...protocol.Criterion) (*testParticipant, *client.Participant[F], *map[string]F) {
	base, terms, data := newTestParticipant(t, nil), newPrivateTerms(), new(map[string]F)
	terms.Criteria, terms.Privacy = criteria, protocol.Privacy{}
	base.grant.Terms.Document = base.mock.setRoundTerms(t, terms)
	mustSucceed(base.Patient.Grant(t.Context(), base.grant))
	return base, &client.Participant[F]{
		Patient: base.Patient, Device: base.Device, Study: mockStudy,
		ReadField:  func(string) (F, error) { return values, nil },
		IsEligible: func(*protocol.Terms) (bool, error) { return true, nil },
		Trainer: client.TrainerFunc[F](func(ctx context.Context, task *client.TrainingTask[F]) (client.Update, error) {
			*data = task.Data
			return trainConstant(ctx, nil)
		}),
	}, data
}

func TestTrainerGetsOnlySignedColumnsAndEligibleRows(t *testing.T) {
	t.Parallel()
	table := floatTable{"lead_1": {1, 2, 3}, "label": {4, 5, 6}, "level": {5.6, 5.7, float32(math.NaN())}, "hiv_status": {1, 1, 1}}
	_, p, data := newDataParticipant(t, table)
	mustSucceed(p.Participate(t.Context()))
	require.Equal(t, map[string]floatTable{"ecg": {"lead_1": {1, 2, 3}}, "labels": {"label": {4, 5, 6}}}, *data)

	_, p, data = newDataParticipant(t, table, levelCriterion)
	p.ReadColumns = func(field protocol.Field) (floatTable, error) {
		require.Contains(t, field.Columns, "level")
		return table, nil
	}
	mustSucceed(p.Participate(t.Context()))
	require.Equal(t, map[string]floatTable{"ecg": {"lead_1": {2}}, "labels": {"label": {5}}}, *data)
}

func TestDataThatCannotBeCheckedIsNotTrainedOn(t *testing.T) {
	t.Parallel()
	base, unnamed, _ := newDataParticipant(t, []float32{1, 2, 3})
	_, err := unnamed.Participate(t.Context())
	require.ErrorContains(t, err, `expected a map with the columns ["lead_1" "lead_2"]`)
	base.requireNoUpload(t)

	base, withoutData, _ := newDataParticipant(t, struct{}{}, levelCriterion)
	_, err = withoutData.Participate(t.Context())
	require.ErrorContains(t, err, "terms have eligibility criteria")
	require.Zero(t, base.countCheckIns())

	_, incomplete, _ := newDataParticipant(t, floatTable{"lead_1": {1}}, levelCriterion)
	_, err = incomplete.Participate(t.Context())
	require.ErrorAs(t, err, new(*cells.MissingColumnError))

	_, unaligned, _ := newDataParticipant(t, floatTable{"lead_1": {1}, "level": {6, 6}}, levelCriterion)
	_, err = unaligned.Participate(t.Context())
	require.ErrorContains(t, err, "it has 1 values")
}

func TestStatisticsCountOnlyEligibleRows(t *testing.T) {
	t.Parallel()
	computePayload := func(records map[string][]string) []byte {
		base, p, _ := newDataParticipant(t, floatTable{}, levelCriterion)
		p.ReadRecords = func(_ context.Context, _ *client.TrainingTask[floatTable], columns []string) (map[string][]string, error) {
			require.Equal(t, []string{"lead_1", "level"}, columns)
			return records, nil
		}
		base.mock.runLocked(func() {
			task := &base.mock.task
			task.QueryKind, task.QueryDefinition, task.ParameterCount = query.KindStatistics, []byte(`{"columns": [{"name": "lead_1", "max": 10}]}`), 4
		})
		return mustSucceed(p.Participate(t.Context())).Upload.Payload
	}
	require.Equal(t, computePayload(map[string][]string{"lead_1": {"2"}, "level": {"6"}}), computePayload(map[string][]string{"lead_1": {"2", "9"}, "level": {"6", "5"}}))
}

func TestMapWithoutASignedColumnIsNotTrainedOn(t *testing.T) {
	t.Parallel()
	base, byDate, _ := newDataParticipant(t, floatTable{"2027-01-08": {4000}})
	_, err := byDate.Participate(t.Context())
	require.ErrorAs(t, err, new(*cells.MissingColumnError))
	base.requireNoUpload(t)
}

func TestSliceOfMapsWithAnUnsignedColumnIsNotTrainedOn(t *testing.T) {
	t.Parallel()
	base, p, _ := newDataParticipant(t, []floatTable(nil))
	unsigned := floatTable{"hiv_status": {1}}
	p.ReadColumns = func(field protocol.Field) ([]floatTable, error) {
		return []floatTable{{field.Columns[0]: {1}}, unsigned}, nil
	}
	_, err := p.Participate(t.Context())
	require.ErrorContains(t, err, `unsigned column "hiv_status"`)
	base.requireNoUpload(t)
}

func TestValuesAreInspectedAtEveryDepth(t *testing.T) {
	t.Parallel()
	unsigned := floatTable{"hiv_status": {1}}
	for _, test := range []struct {
		values        any
		expectedError string
	}{
		{[]any{nil, 1, "a", time.Unix(1, 0), struct{}{}, &[2][]float32{}, map[int]float32{0: 1}}, ""},
		{[]floatTable{unsigned}, `unsigned column "hiv_status"`},
		{map[int]any{0: map[any]int{"hiv_status": 1}}, `unsigned column "hiv_status"`},
		{maps.All(unsigned), "iter.Seq2[string,[]float32], whose columns cannot be checked"},
		{make(chan floatTable), "chan map[string][]float32, whose columns cannot be checked"},
		{csv.NewReader(strings.NewReader("hiv_status")), "csv.Reader, whose columns cannot be checked"},
	} {
		for _, isNested := range []bool{false, true} {
			base, p, _ := newDataParticipant[any](t, nil)
			p.ReadColumns = func(field protocol.Field) (any, error) {
				if isNested {
					return map[string]any{field.Columns[0]: test.values}, nil
				}
				return test.values, nil
			}
			if _, err := p.Participate(t.Context()); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
				base.requireNoUpload(t)
			}
		}
	}
}
