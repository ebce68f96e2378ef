package coordinator

import (
	"context"
	"fmt"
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

// acquisitionEnvironment accepts and counts commands.
type acquisitionEnvironment struct {
	Environment
	now          time.Time
	commandCount int
}

func (e *acquisitionEnvironment) ReadClock() time.Time { return e.now }

func (e *acquisitionEnvironment) CommitCommand(context.Context, *fedfencev1.Command) (*fedfencev1.CommitResponse, error) {
	e.commandCount++
	return &fedfencev1.CommitResponse{}, nil
}

// The view keeps "other" as the coordinator, as if that aggregator reversed each acquisition because its presence differs.
func TestStudyIsAcquiredAtMostOncePerHeartbeat(t *testing.T) {
	e, v := &acquisitionEnvironment{now: time.Unix(1, 0)}, view.New()
	require.NoError(t, v.ApplyMessage(&fedfencev1.FollowResponse{SnapshotStart: true, Position: new(uint64(1)), Studies: []*fedfencev1.Study{{
		Id: 1, Coordinator: "other", LastRound: &fedfencev1.Round{Number: 1, State: fedfencev1.RoundState_ROUND_STATE_OPEN},
	}}}))
	heartbeat := &fedfencev1.HeartbeatResponse{LeaderTenureMs: 5000, Aggregators: []*fedfencev1.AggregatorPresence{{Name: "self"}}}
	driver := New(Config{Name: "self", View: v, Environment: e}).NewDriver(1)
	for heartbeatCount := 1; heartbeatCount <= 2; heartbeatCount++ {
		e.now = e.now.Add(view.HeartbeatInterval)
		v.ConfirmFreshness(heartbeat, e.now, e.now)
		for range 3 {
			driver.RunStep(t.Context())
		}
		require.Equal(t, heartbeatCount, e.commandCount)
		require.False(t, driver.IsIdle(), "the next heartbeat must wake the driver")
	}
}

func TestStoppedStudyIsTakenOnlyFromADrainingAggregatorOfAnEarlierRelease(t *testing.T) {
	for _, test := range []struct {
		other         *fedfencev1.AggregatorPresence
		expectedCount int
	}{
		{&fedfencev1.AggregatorPresence{Name: "other", DeclinesCoordination: true}, 1},
		{&fedfencev1.AggregatorPresence{Name: "other"}, 0},
		{&fedfencev1.AggregatorPresence{Name: "other", DeclinesCoordination: true, ProcessId: 2}, 0},
	} {
		e, v := &acquisitionEnvironment{now: time.Unix(1, 0)}, view.New()
		require.NoError(t, v.ApplyMessage(&fedfencev1.FollowResponse{SnapshotStart: true, Position: new(uint64(1)), Studies: []*fedfencev1.Study{{
			Id: 1, Coordinator: "other", State: fedfencev1.StudyState_STUDY_STATE_ACTIVE, ReviewState: fedfencev1.ReviewState_REVIEW_STATE_APPROVED, OwnerRevoked: true,
		}}}))
		v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{
			LeaderTenureMs: 5000, Aggregators: []*fedfencev1.AggregatorPresence{{Name: "self", ProcessId: 1}, test.other},
		}, e.now, e.now)
		New(Config{Name: "self", View: v, Environment: e}).NewDriver(1).RunStep(t.Context())
		require.Equal(t, test.expectedCount, e.commandCount, "%v", test.other)
	}
}
