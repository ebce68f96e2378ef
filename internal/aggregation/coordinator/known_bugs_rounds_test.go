package coordinator

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// A query has one round, and selects the full cohort although training has measured the link.
func TestKnownBugQuerySaturatesALinkOnWhichTrainingPublishes(t *testing.T) {
	countAnswers := func(linkCapacity int) uint64 {
		e := newLinkEnvironment(t, linkCapacity)
		_, publishedCount := e.runRounds(6)
		require.Positive(t, publishedCount)
		e.study.LastRound = &fedfencev1.Round{Number: 7, Query: new(fedfencev1.Query)}
		e.driver.getOpenQuotaLocked(e.study)
		return e.CollectShares(t.Context(), nil)[0].GetTotalWeight()
	}
	require.GreaterOrEqual(t, countAnswers(4*linkCohortSize), uint64(linkCohortSize))
	require.Zero(t, countAnswers(linkCohortSize/2), "if the query now gets answers, update stale-cohort-limit-truncates-query.md")
}

// sumCountingEnvironment counts the requests for a sum, whose duration grows with the accepted updates.
type sumCountingEnvironment struct {
	*abortEnvironment
	sumRequestCount int
}

func (e *sumCountingEnvironment) CollectShares(ctx context.Context, calls []CollectCall) []*fedfencev1.CollectResponse {
	if !calls[0].Request.GetBitmapsOnly() {
		e.sumRequestCount++
	}
	return e.abortEnvironment.CollectShares(ctx, calls)
}

func TestKnownBugLoneAggregatorComputesTheSumOfAPrivateRoundBelowItsThreshold(t *testing.T) {
	parent, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight"}}, []float32{0}, nil)
	require.NoError(t, err)
	e := &sumCountingEnvironment{abortEnvironment: &abortEnvironment{
		stormEnvironment: &stormEnvironment{t: t, parent: parent},
		shares:           mockEnvironment{aggregators: map[string]mockAggregator{"only": {0, 1, 0}}},
	}}
	v := view.New()
	v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{ClockConfirmed: true, Aggregators: []*fedfencev1.AggregatorPresence{{Name: "only"}}}, e.ReadClock(), e.ReadClock())
	driver := New(Config{Name: "only", View: v, Environment: e, Logger: slog.New(slog.DiscardHandler)}).NewDriver(1)
	require.NoError(t, driver.finishRound(t.Context(), &fedfencev1.Study{
		Id: 1, ParameterCount: 1, Config: &fedfencev1.RoundConfig{DurationMs: 1, CohortSize: 100, MinContributorCount: 20, ClipNorm: 1},
		LastRound: &fedfencev1.Round{
			Number: 1, EstimatesCount: true, Terms: &fedfencev1.Terms{Document: []byte("terms"), Privacy: &fedfencev1.Privacy{Budget: 35e9, Charge: 1e9}},
		},
	}))
	require.EqualValues(t, 1, e.abort.GetCounts().GetAccepted())
	require.Positive(t, e.sumRequestCount, "if the abort now needs no sum, update abort-time-discloses-eligibility.md")
}
