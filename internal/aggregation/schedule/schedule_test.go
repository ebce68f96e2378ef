package schedule

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func requireFullCohorts(t *testing.T, e *exchange, firstRound int) {
	for round := firstRound; round <= e.roundCount; round++ {
		r := e.rounds[round]
		require.GreaterOrEqual(t, 100*r.firstHalfCount, 99*min(e.cohortSize, r.supply), "round %d with seed %d: %+v", round, e.seed, e.rounds)
	}
}

// getCheckInRatio returns the number of check-ins per selection from firstRound on.
func (e *exchange) getCheckInRatio(firstRound int) float64 {
	checkInCount, selectedCount := 0, 0
	for _, r := range e.rounds[firstRound:] {
		checkInCount, selectedCount = checkInCount+r.checkInCount, selectedCount+r.selectedCount
	}
	return float64(checkInCount) / float64(selectedCount)
}

func getMeanShare(devices []device) (share float64) {
	for _, d := range devices {
		share += float64(d.selectedCount) / float64(len(devices))
	}
	return share
}

var cohortScenarios = map[string]scenario{
	"all online":             {patientCount: 3300, availability: 1},
	"long rotation":          {patientCount: 12_000, availability: 1},
	"few more than a cohort": {patientCount: 1300, availability: 1},
	"fewer than a cohort":    {patientCount: 700, availability: 1},
	"60% online":             {patientCount: 6000, availability: 0.6},
	"half online":            {patientCount: 12_000, availability: 0.5},
	"storm on all":           {patientCount: 6000, availability: 1, stormRound: 3, stormFraction: 0.12},
	"storm on offline":       {patientCount: 6000, availability: 0.6, stormRound: 2, stormFraction: 0.06},
	"storm on selected":      {patientCount: 4000, availability: 1, stormRound: 2, selectedStormFraction: 0.5},
	"one contribution":       {patientCount: 2000, availability: 1, contributionLimit: 1},
	"two contributions":      {patientCount: 2500, availability: 0.6, contributionLimit: 2, roundCount: 6},
}

func TestCohortsFillFromTheFirstRound(t *testing.T) {
	for name, s := range cohortScenarios {
		t.Run(name, func(t *testing.T) {
			if s.cohortSize = 1000; s.roundCount == 0 {
				s.roundCount = 16
			}
			for seed := range uint64(3) {
				requireFullCohorts(t, runScenario(s, seed), 1)
			}
		})
	}
}

func TestRotationIsEvenAndOverbookingBounded(t *testing.T) {
	e := runScenario(scenario{patientCount: 4000, cohortSize: 500, roundCount: 40, availability: 1}, 1)
	require.Zero(t, e.earlyCount)
	arrivalCount := 0
	for _, r := range e.rounds[2:] {
		arrivalCount += r.checkInCount + r.declinedCount
	}
	require.LessOrEqual(t, arrivalCount, 39*625)
	require.Less(t, e.getCheckInRatio(1), 1.1)
	patientCounts := make(map[int]int)
	for _, d := range e.devices {
		patientCounts[d.selectedCount]++
	}
	// Independent draws would select only 55% of the patients four to six times.
	require.Greater(t, patientCounts[4]+patientCounts[5]+patientCounts[6], 3960, "patients by number of selections: %v", patientCounts)
}

func TestPollingGainsNothing(t *testing.T) {
	for _, s := range []scenario{{patientCount: 280, availability: 1}, {patientCount: 500, availability: 0.6}, {patientCount: 1200, availability: 0.3}} {
		s.cohortSize, s.roundCount, s.pollerCount = 200, 40, 30
		e := runScenario(s, 1)
		require.Less(t, getMeanShare(e.devices[:s.pollerCount]), 1.2*getMeanShare(e.devices[s.pollerCount:]), "%+v", s)
	}
}

func TestAppointmentsSurviveTheLossOfEverySchedule(t *testing.T) {
	e := runScenario(scenario{patientCount: 5000, cohortSize: 500, roundCount: 20, availability: 1, onOpen: func(e *exchange, round int) {
		if round == 4 {
			e.restartSchedules()
		}
	}}, 1)
	requireFullCohorts(t, e, 1)
	require.Zero(t, e.earlyCount)
	require.Less(t, e.getCheckInRatio(16), 1.15)
}

func TestCohortsFillAfterAnOutage(t *testing.T) {
	for _, patientCount := range []int{1500, 5000} {
		e := runScenario(scenario{patientCount: patientCount, cohortSize: 500, roundCount: 16, availability: 1, onOpen: func(e *exchange, round int) {
			e.isDown = round >= 4 && round < 7
		}}, 1)
		requireFullCohorts(t, e, 7)
		require.Less(t, e.getCheckInRatio(10), 1.15)
	}
}

func TestCohortsFollowCapacity(t *testing.T) {
	e := runScenario(scenario{patientCount: 3000, cohortSize: 600, roundCount: 30, availability: 1, onOpen: func(e *exchange, round int) {
		if e.plan.Capacity = Unlimited; round < 20 {
			e.plan.Capacity = 200
		}
	}}, 1)
	for _, r := range e.rounds[8:20] {
		require.InDelta(t, 200, r.checkInCount, 20)
	}
	requireFullCohorts(t, e, 23)
}

func TestFirstAppointmentsEqualThoseOfCheckIns(t *testing.T) {
	cluster := &protocol.Cluster{Aggregators: []protocol.Server{{Name: "a"}, {Name: "b"}}}
	for _, patientCount := range []int{80, 1000} {
		first := NewFirstAppointments(cluster, 1, 100, testDurationMs, patientCount)
		e := &exchange{devices: make([]device, patientCount), plan: Plan{first.timing, 100, Unlimited, 0}}
		e.plan.NextOpenMs = testStartMs
		e.restartSchedules()
		devices, patientsByRank := make([]protocol.ID, patientCount), make([]uint32, patientCount)
		for patient := range uint32(patientCount) {
			devices[patient], patientsByRank[first.ranks[patient]] = getDeviceID(patient), patient
		}
		for _, patient := range patientsByRank {
			booking := e.schedules[0].BookNext(Visit{patient, false, neverMs, 0, first.key.ComputeDraw(devices[patient], 0)}, 1)
			require.Equal(t, e.plan.NewAppointment(booking, testStartMs, "").DelayMs, first.Get(patient, devices[patient]).DelayMs)
		}
		first.AddBookings(e.schedules[1], devices, testStartMs)
		require.True(t, slices.EqualFunc(e.schedules[0].entries, e.schedules[1].entries, func(a, b entry) bool { return a.TimeMs == b.TimeMs && a.StandbyLead == b.StandbyLead }))
	}
}

func TestReaderBehindTheChangeLogConverges(t *testing.T) {
	e := runScenario(scenario{patientCount: 500, cohortSize: 100, roundCount: 3, availability: 1}, 1)
	source, cursor := e.schedules[0], Cursor{Sequence: 1}
	for range maxLoggedCount {
		source.changes.addPatient(0)
	}
	reader := New(source.coverage)
	reader.SetPlan(e.plan, e.nowMs)
	for source.CountChanges(cursor) > 0 {
		var records []byte
		records, cursor = source.ReadChanges(cursor, 7)
		require.NoError(t, reader.MergeRecords(records, false))
	}
	require.True(t, slices.Equal(source.entries, reader.entries))
	require.Equal(t, source.counts, reader.counts)
	all, _ := source.ReadChanges(Cursor{}, math.MaxInt)
	require.ErrorContains(t, reader.MergeRecords(slices.Delete(all, 0, 1), false), "expected a multiple of 20")
}

func TestSlowPublicationCausesFewEarlyCheckIns(t *testing.T) {
	e := runScenario(scenario{patientCount: 5, cohortSize: 5, roundCount: 40, availability: 1, durationMs: 10_000, maxOpenDelayMs: 800}, 1)
	requireFullCohorts(t, e, 1)
	require.Less(t, e.getCheckInRatio(5), 1.15)
}

func TestCohortsFillAfterAChangeOfTheRoundDuration(t *testing.T) {
	for _, durationMs := range []int64{testDurationMs / 4, testDurationMs * 4} {
		e := runScenario(scenario{patientCount: 4000, cohortSize: 500, roundCount: 30, availability: 1, onOpen: func(e *exchange, round int) {
			if round == 4 {
				e.durationMs, e.plan.DurationMs, e.round.CloseMs = durationMs, durationMs, e.nowMs+durationMs
			}
		}}, 1)
		requireFullCohorts(t, e, 6)
	}
}

func TestCohortsFillWithinThreeRoundsOfALongShortage(t *testing.T) {
	const cohortSize, capacity, returnRound = 1000, 200, 60
	e := runScenario(scenario{patientCount: 4000, cohortSize: cohortSize, roundCount: 75, availability: 1, onOpen: func(e *exchange, round int) {
		// Most bookings are made a quarter into a round.
		limit := Limit{Rate: capacity / probeFactor, Saturated: time.Hour}
		limit.Unsaturated = time.Duration(max(4*(round-returnRound)+1, 0)) * testDurationMs / 4 * time.Millisecond
		if e.plan.Capacity = int(min(limit.getUsableRate(testDurationMs*time.Millisecond), cohortSize)); e.plan.Capacity == cohortSize {
			e.plan.Capacity = Unlimited
		}
	}}, 1)
	for _, r := range e.rounds[returnRound-10 : returnRound] {
		require.InEpsilon(t, capacity, r.checkInCount, 0.2)
	}
	requireFullCohorts(t, e, returnRound+3)
}

func TestShortRoundsFillAlthoughDevicesLag(t *testing.T) {
	for _, s := range []scenario{
		{patientCount: 150, cohortSize: 30, durationMs: 1500, stormFraction: 0.1},
		{patientCount: 200, cohortSize: 16, durationMs: 1000},
		{patientCount: 4000, cohortSize: 1000, durationMs: 1000},
	} {
		s.roundCount, s.availability, s.maxLagMs, s.maxOpenDelayMs = 20, 1, 230, 100
		for seed := range uint64(10) {
			requireFullCohorts(t, runScenario(s, seed), 1)
		}
	}
}

func TestDelayedCheckInsGainNothing(t *testing.T) {
	// The revocations leave vacancies in the next round, which the last devices of a window fill.
	e := runScenario(scenario{patientCount: 4000, cohortSize: 1142, roundCount: 40, availability: 1, stormFraction: 0.005, delayingCount: 9}, 1)
	require.Less(t, getMeanShare(e.devices[:e.delayingCount]), 1.2*getMeanShare(e.devices[e.delayingCount:]))
}

func TestSmallFirstCohortFillsOnBusyAggregators(t *testing.T) {
	for seed := range uint64(100) {
		requireFullCohorts(t, runScenario(scenario{patientCount: 150, cohortSize: 15, roundCount: 3, availability: 0.6, assumedLoad: 0.25}, seed), 1)
	}
}
