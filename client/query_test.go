package client_test

import (
	"cmp"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestDeviceDeclinesAQueryBeforeItReadsOrSpends(t *testing.T) {
	for name, test := range map[string]struct {
		kind, definition string
		expected         error
	}{
		"known":           {query.KindStatistics, `{"columns": [{"name": "lead_1", "max": 1}]}`, nil},
		"unknown kind":    {"statistics/3", `{"columns": [{"name": "lead_1", "max": 1}]}`, client.ErrUnsupportedQuery},
		"unknown key":     {query.KindStatistics, `{"columns": [{"name": "lead_1", "max": 1, "log": true}]}`, client.ErrUnsupportedQuery},
		"wrong length":    {query.KindStatistics, `{"columns": [{"name": "lead_1", "max": 1, "bins": 1}]}`, client.ErrUnsupportedQuery},
		"unsigned column": {query.KindStatistics, `{"columns": [{"name": "hiv_status", "max": 1}]}`, client.ErrNotPermitted},
		"unsigned time": {
			query.KindSurvival, `{"time": "hiv_days", "intervals": [1], "outcome": {"name": "lead_1", "categories": ["0", "1"]}}`, client.ErrNotPermitted,
		},
		"unsigned predictor": {query.KindRegression, `{"outcome": {"name": "lead_1", "categories": ["0", "1"]}, "max_records": 1, "start": [0, 0],
			"predictors": [{"name": "hiv_status", "centers": [0], "scales": [1]}], "score_gain": 1, "information_gain": 1}`, client.ErrNotPermitted},
		"unsigned group": {query.KindSubgroups, `{"by": {"name": "hiv_status", "cut_points": [1]}, "evaluation": {"metrics": [{"name": "a", "max": 1}]}}`, client.ErrNotPermitted},
		"no evaluator": {
			query.KindEvaluation, `{"metrics": [{"name": "a", "max": 1}, {"name": "b", "max": 1}], "classes": ["c"]}`, client.ErrUnsupportedQuery,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, _ := newPrivateParticipant(t, trainConstant)
			var spending client.Spending
			p.Patient.PersistSpendingWith(func(_ string, update func(*client.Spending)) error {
				update(&spending)
				return nil
			})
			hasRead := false
			p.ReadRecords = func(context.Context, *client.TrainingTask[string], []string) (map[string][]string, error) {
				hasRead = true
				return map[string][]string{"lead_1": {"1"}}, nil
			}
			valueCount := cmp.Or(map[string]uint32{query.KindSurvival: 3, query.KindRegression: 7, query.KindSubgroups: 10}[test.kind], 4)
			p.mock.runLocked(func() {
				p.mock.task.QueryKind, p.mock.task.QueryDefinition, p.mock.task.ParameterCount = test.kind, []byte(test.definition), valueCount
			})
			outcome, err := p.Participate(t.Context())
			require.ErrorIs(t, err, test.expected)
			require.Equal(t, slices.Repeat([]bool{test.expected == nil}, 3), []bool{outcome.Upload != nil, hasRead, spending.Spent > 0})
		})
	}
}

func TestUnmetCriteriaAreNotEvaluatedAgainUntilTheNextGrant(t *testing.T) {
	t.Parallel()
	p, terms := newTestParticipant(t, trainConstant), newPrivateTerms()
	terms.Criteria = []protocol.Criterion{{Column: "age", Operator: ">=", Value: "40"}}
	p.grant.Terms.Document = p.mock.setRoundTerms(t, terms)
	age := "39"
	p.RecordFilter = new(consent.RecordFilter)
	p.IsEligible = func(terms *protocol.Terms) (bool, error) { return terms.Criteria[0].MatchesCell(age), nil }
	for _, expected := range []error{client.ErrNotEligible, nil} {
		_, err := p.Patient.Grant(t.Context(), p.grant)
		require.NoError(t, err)
		for range 2 {
			restarted := p.Participant
			_, err = restarted.Participate(t.Context())
			require.ErrorIs(t, err, expected)
			age = "40"
		}
	}
}
