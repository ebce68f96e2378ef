package coordinator

import (
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestUpdatesBeyondTheCohortCountAsLost(t *testing.T) {
	c := newOversubscribedCoordinator(t, new(quotaEnvironment), 125)
	study := &fedfencev1.Study{Id: 1, ParameterCount: 1, LastRound: c.config.View.GetStudy(1).GetLastRound(), Config: &fedfencev1.RoundConfig{CohortSize: 100}}
	environment := mockEnvironment{aggregators: map[string]mockAggregator{"only": {0, 125, 4}}}
	p := &publication{
		Driver: c.NewDriver(1), study: study, round: study.GetLastRound(),
		collection: newCollection(environment, study, view.Presence{Aggregators: []view.Peer{{Name: "only"}}}),
	}
	require.NoError(t, p.collection.collectShares(t.Context()))
	result := newAggregate(tensor.UpdateFormat{ParameterCount: 1, MaxScaleExponent: 4}, nil)
	require.NoError(t, result.replacePartials(p.collection.partials))
	counts := p.countMandates(result.manifest)
	require.Equal(t, []uint32{125, 0, 24}, []uint32{counts.GetAccepted(), counts.GetExcluded(), counts.GetLost()})
}

// An aggregator of 1716145b has no process ID and no mirror, and stops only when it holds no update.
func TestSilentAggregatorOfAReleaseWithoutMirrorsIsALostShare(t *testing.T) {
	for name, test := range map[string]struct {
		presence       *fedfencev1.AggregatorPresence
		expectedShares []string
	}{
		"ready":    {&fedfencev1.AggregatorPresence{Name: "earlier"}, []string{"earlier"}},
		"paused":   {&fedfencev1.AggregatorPresence{Name: "earlier", AgeMs: 1500}, []string{"earlier"}},
		"draining": {&fedfencev1.AggregatorPresence{Name: "earlier", DeclinesCoordination: true}, []string{"earlier"}},
		"drained":  {&fedfencev1.AggregatorPresence{Name: "earlier", AgeMs: 1500, DeclinesCoordination: true}, nil},
	} {
		c := newOversubscribedCoordinator(t, new(quotaEnvironment), 100)
		heartbeat := &fedfencev1.HeartbeatResponse{TimeMs: 10_000, Aggregators: []*fedfencev1.AggregatorPresence{test.presence}}
		c.config.View.ConfirmFreshness(heartbeat, time.Unix(0, 0), time.Unix(0, 0))
		c.config.Environment.(*quotaEnvironment).now = time.Unix(0, 0)
		study := c.config.View.GetStudy(1)
		p := &publication{Driver: c.NewDriver(1), study: study, round: study.GetLastRound(), collection: newCollection(nil, study, view.Presence{})}
		p.collection.dropped = []partialAggregate{{peer: view.Peer{Name: "earlier"}}}
		require.Equal(t, test.expectedShares, p.countMandates(roaring.New()).GetLostShares(), name)
	}
}
