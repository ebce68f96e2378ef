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

// abortEnvironment counts the passes of a collection, and records the command that ends the round.
type abortEnvironment struct {
	*stormEnvironment
	shares    mockEnvironment
	passCount int
	abort     *fedfencev1.AbortRound
}

func (e *abortEnvironment) CollectShares(ctx context.Context, calls []CollectCall) []*fedfencev1.CollectResponse {
	e.passCount++
	responses := e.shares.CollectShares(ctx, calls)
	for i, response := range responses {
		if calls[i].Request.GetBitmapsOnly() {
			responses[i] = &fedfencev1.CollectResponse{Accepted: response.GetAccepted(), ProcessId: response.GetProcessId()}
		}
	}
	return responses
}

func (e *abortEnvironment) CommitCommand(_ context.Context, command *fedfencev1.Command) (*fedfencev1.CommitResponse, error) {
	e.abort = command.GetAbortRound()
	return new(fedfencev1.CommitResponse), nil
}

func TestAbortOfAPrivateRoundTakesOnePassAtAnyCount(t *testing.T) {
	parent, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight"}}, []float32{0}, nil)
	require.NoError(t, err)
	for _, acceptedCount := range []uint64{0, 1, 19} {
		e := &abortEnvironment{
			stormEnvironment: &stormEnvironment{t: t, parent: parent},
			shares:           mockEnvironment{aggregators: map[string]mockAggregator{"first": {0, acceptedCount, 1}, "second": {0, acceptedCount / 2, 1}}},
		}
		v := view.New()
		v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{
			ClockConfirmed: true, Aggregators: []*fedfencev1.AggregatorPresence{{Name: "first"}, {Name: "second"}},
		}, e.ReadClock(), e.ReadClock())
		driver := New(Config{Name: "first", View: v, Environment: e, Logger: slog.New(slog.DiscardHandler)}).NewDriver(1)
		require.NoError(t, driver.finishRound(t.Context(), &fedfencev1.Study{
			Id: 1, ParameterCount: 1, Config: &fedfencev1.RoundConfig{DurationMs: 1, CohortSize: 100, MinContributorCount: 20, ClipNorm: 1},
			LastRound: &fedfencev1.Round{
				Number: 1, EstimatesCount: true, Terms: &fedfencev1.Terms{Document: []byte("terms"), Privacy: &fedfencev1.Privacy{Budget: 35e9, Charge: 1e9}},
			},
		}))
		require.Equal(t, 1, e.passCount)
		require.NotNil(t, e.abort)
		require.EqualValues(t, acceptedCount, e.abort.GetCounts().GetAccepted())
		require.Zero(t, e.abort.GetCounts().GetExcluded()+e.abort.GetCounts().GetLost())
	}
}
