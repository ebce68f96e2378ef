package coordinator

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
)

// findAcquiringDriver returns the one driver among the ready aggregators that acquires study between rounds.
func findAcquiringDriver(t *testing.T, study *fedfencev1.Study, readyNames []string) *Driver {
	v, heartbeat := view.New(), &fedfencev1.HeartbeatResponse{LeaderTenureMs: 5000}
	for _, name := range readyNames {
		heartbeat.Aggregators = append(heartbeat.Aggregators, &fedfencev1.AggregatorPresence{Name: name, Encodings: 1})
	}
	v.ConfirmFreshness(heartbeat, time.Now(), time.Now())
	var drivers []*Driver
	for _, name := range readyNames {
		if driver := New(Config{Name: name, View: v}).NewDriver(study.GetId()); driver.shouldAcquire(study, false) {
			drivers = append(drivers, driver)
		}
	}
	require.Len(t, drivers, 1)
	return drivers[0]
}

func TestLosingAnAggregatorMovesOnlyItsStudies(t *testing.T) {
	var names []string
	for i := range 11 {
		names = append(names, fmt.Sprint("aggregator-", i))
	}
	studyCounts := make(map[string]int)
	for id := range uint32(400) {
		study := &fedfencev1.Study{Id: id}
		name := findAcquiringDriver(t, study, names).config.Name
		if studyCounts[name]++; name != names[3] {
			require.Equal(t, name, findAcquiringDriver(t, study, slices.Concat(names[:3], names[4:])).config.Name)
		}
	}
	for _, name := range names {
		require.InDelta(t, 36, studyCounts[name], 15, name)
	}
}

func TestStudyIsTakenFromAReadyCoordinatorOncePerRound(t *testing.T) {
	study := &fedfencev1.Study{Id: 1, LastRound: &fedfencev1.Round{Number: 4}}
	driver := findAcquiringDriver(t, study, []string{"a", "b"})
	study.Coordinator, driver.acquiredRound = map[string]string{"a": "b", "b": "a"}[driver.config.Name], 5
	require.False(t, driver.shouldAcquire(study, false))
	study.LastRound.Number++
	require.True(t, driver.shouldAcquire(study, false))
}

func TestAggregatorsOfMixedReleasesAgreeOnEachCoordinator(t *testing.T) {
	v := view.New()
	v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{LeaderTenureMs: 5000, Aggregators: []*fedfencev1.AggregatorPresence{
		{Name: "current", Encodings: 1, DeclinedStudyIds: []uint32{2}}, {Name: "draining", DeclinesCoordination: true}, {Name: "released"},
	}}, time.Now(), time.Now())
	for id := range uint32(20) {
		// Earlier releases choose candidates[id % len(candidates)], so "released" acquires exactly the odd IDs.
		require.Equal(t, id%2 == 0, New(Config{Name: "current", View: v}).NewDriver(id).shouldAcquire(&fedfencev1.Study{Id: id}, false), id)
	}
}

func TestAggregatorCutOffFromAnEarlierReleaseDeclinesCoordination(t *testing.T) {
	e, v := new(stormEnvironment), view.New()
	c := New(Config{Name: "self", View: v, Environment: e, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, v.ApplyMessage(&fedfencev1.FollowResponse{SnapshotStart: true, Position: new(uint64)}))
	declinesAfterProbes := func(failedNames ...string) bool {
		for range 2 * resignationTime / ProbeInterval {
			e.now += ProbeInterval
			v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{ClockConfirmed: true, Aggregators: []*fedfencev1.AggregatorPresence{
				{Name: "self", Encodings: 1}, {Name: "current", Encodings: 1}, {Name: "released"},
			}}, e.ReadClock(), e.ReadClock())
			c.RecordProbes(e.ReadClock(), failedNames)
		}
		return c.NewPresence().GetDeclinesCoordination()
	}
	require.False(t, declinesAfterProbes("current"))
	require.True(t, declinesAfterProbes("released"))
	require.False(t, declinesAfterProbes())
	c.sumFailures[sumSource{1, "released"}] = sumFailure{backoffEndTime: e.ReadClock().Add(time.Hour)}
	require.True(t, declinesAfterProbes())
}
