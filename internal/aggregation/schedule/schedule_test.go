package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

func requireFullCohorts(t *testing.T, e *exchange, firstRound int) {
	for round := firstRound; round <= e.roundCount; round++ {
		r := e.rounds[round]
		require.GreaterOrEqual(t, 100*r.firstHalfCount, 99*min(e.cohortSize, r.supply), "round %d with seed %d: %v in %v", round, e.seed, e.rounds[max(round-3, 0):round+1], e.scenario)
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
	"mobile.json":            {patientCount: 2500, availability: 0.6, contributionLimit: 2, roundCount: 6, hasFirstAppointments: true, assumedLoad: 0.03},
	"one contribution":       {patientCount: 2000, availability: 1, contributionLimit: 1},
	"two contributions":      {patientCount: 2500, availability: 0.6, contributionLimit: 2, roundCount: 6},
}

func TestCohortsFillFromTheFirstRound(t *testing.T) {
	testprogram.SkipIfShort(t)
	for name, s := range cohortScenarios {
		t.Run(name, func(t *testing.T) {
			if s.cohortSize = 1000; s.roundCount == 0 {
				s.roundCount = 16
			}
			for seed := range uint64(3) {
				requireFullCohorts(t, runScenario(s, seed), 1)
			}
			s.hasSecretCounts = true
			requireFullCohorts(t, runScenario(s, 0), 1)
		})
	}
}

func TestRotationIsEvenAndOverbookingBounded(t *testing.T) {
	e := runScenario(scenario{patientCount: 4000, cohortSize: 500, roundCount: 40, availability: 1, assumedLoad: 0.4}, 1)
	arrivalCount := 0
	for _, r := range e.rounds[2:9] {
		arrivalCount += r.checkInCount
	}
	require.LessOrEqual(t, arrivalCount, 7*625)
	arrivalCount = 0
	for _, r := range e.rounds[9:] {
		arrivalCount += r.checkInCount + r.declinedCount
	}
	// A cohort of 500 has 6 standard deviations of spare devices, which is 134.
	require.LessOrEqual(t, arrivalCount, 32*670)
	require.Less(t, e.getCheckInRatio(1), 1.1)
	patientCounts := make(map[int]int)
	for _, d := range e.devices {
		patientCounts[d.selectedCount]++
	}
	// Independent draws would select only 55% of the patients four to six times.
	require.Greater(t, patientCounts[4]+patientCounts[5]+patientCounts[6], 3960, "patients by number of selections: %v", patientCounts)
}

func TestPollingGainsLittleAmongOfflineDevices(t *testing.T) {
	for _, s := range []scenario{{patientCount: 280, availability: 1}, {patientCount: 500, availability: 0.6}, {patientCount: 1200, availability: 0.3}} {
		s.cohortSize, s.roundCount, s.pollerCount = 200, 40, 30
		e := runScenario(s, 1)
		require.Less(t, getMeanShare(e.devices[:s.pollerCount]), getMeanShare(e.devices[s.pollerCount:])+2, "%+v", s)
	}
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

func TestStudyThatNeedsEveryOnlinePatientFillsAfterARestart(t *testing.T) {
	e := runScenario(scenario{patientCount: 700, cohortSize: 500, roundCount: 8, availability: 0.6, onOpen: func(e *exchange, round int) {
		if e.isDown = round == 5; e.isDown {
			e.addEvent(e.nowMs+testDurationMs/3, func() { e.endOutage(true) })
		}
	}}, 1)
	requireFullCohorts(t, e, 6)
}

func TestCohortsFollowCapacity(t *testing.T) {
	e := runScenario(scenario{patientCount: 3000, cohortSize: 600, roundCount: 30, availability: 1, onOpen: func(e *exchange, round int) {
		if e.capacity = Unlimited; round < 20 {
			e.capacity = 200
		}
	}}, 1)
	for _, r := range e.rounds[8:20] {
		require.InDelta(t, 235, r.checkInCount, 35)
	}
	requireFullCohorts(t, e, 23)
}

func TestSlowPublicationCausesFewEarlyCheckIns(t *testing.T) {
	e := runScenario(scenario{patientCount: 5, cohortSize: 5, roundCount: 40, availability: 1, durationMs: 10_000, maxOpenDelayMs: 800}, 1)
	requireFullCohorts(t, e, 1)
	require.Less(t, e.getCheckInRatio(5), 1.15)
}

func TestCohortsFillAfterAChangeOfTheRoundDuration(t *testing.T) {
	// Sleeping devices keep their appointments, so shorter rounds need vacancy turns, which follow a short round.
	for durationMs, firstFullRound := range map[int64]int{testDurationMs / 4: 7, testDurationMs * 4: 6} {
		e := runScenario(scenario{patientCount: 4000, cohortSize: 500, roundCount: 30, availability: 1, onOpen: func(e *exchange, round int) {
			if round == 4 {
				e.durationMs, e.roundDurationMs = durationMs, durationMs
			}
		}}, 1)
		requireFullCohorts(t, e, firstFullRound)
	}
}

func TestCohortsFillWithinThreeRoundsOfALongShortage(t *testing.T) {
	const cohortSize, capacity, returnRound = 1000, 200, 60
	e := runScenario(scenario{patientCount: 4000, cohortSize: cohortSize, roundCount: 75, availability: 1, onOpen: func(e *exchange, round int) {
		// Most devices check in a quarter into a round.
		limit := Limit{Rate: capacity / probeFactor, Saturated: time.Hour}
		limit.Unsaturated = time.Duration(max(4*(round-returnRound)+1, 0)) * testDurationMs / 4 * time.Millisecond
		if e.capacity = int(min(limit.getUsableRate(testDurationMs*time.Millisecond), cohortSize)); e.capacity == cohortSize {
			e.capacity = Unlimited
		}
	}}, 1)
	for _, r := range e.rounds[returnRound-10 : returnRound] {
		require.InDelta(t, 1.3*capacity, r.checkInCount, 0.3*capacity)
	}
	requireFullCohorts(t, e, returnRound+3)
}

func TestShortRoundsFillAlthoughDevicesLag(t *testing.T) {
	testprogram.SkipIfShort(t)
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

func TestCohortFillsSoonAfterMostDevicesGoOffline(t *testing.T) {
	const offlineRound = 40
	e := runScenario(scenario{patientCount: 8000, cohortSize: 300, roundCount: 60, availability: 1, onOpen: func(e *exchange, round int) {
		if round == offlineRound {
			e.offlineCount = 7200
		}
	}}, 1)
	for _, r := range e.rounds[offlineRound+2:] {
		require.GreaterOrEqual(t, r.selectedCount, 297, "%v", e.rounds[offlineRound:])
	}
}

func TestDevicesThatLeftBeforeAnOutageDoNotStopTheOthers(t *testing.T) {
	for name, s := range map[string]scenario{
		"long windows": {wakePatterns: []wakePattern{{0.1, 3, 0.1}}}, "short windows": {wakePatterns: []wakePattern{{0.1, 0.7, 0.1}}},
		"no proofs": {omitsProofs: true},
	} {
		s.patientCount, s.cohortSize, s.roundCount, s.availability = 1000, 50, 80, 1
		s.onOpen = func(e *exchange, round int) {
			if round == 20 {
				e.offlineCount = 900
			}
			if e.isDown = round == 22; e.isDown {
				e.addEvent(e.nowMs+testDurationMs/2, func() { e.endOutage(true) })
			}
		}
		// The remaining devices return within one rotation of 20 rounds.
		rounds := runScenario(s, 1).rounds
		for round, r := range rounds {
			if round >= 60 {
				require.GreaterOrEqual(t, r.selectedCount, 40, "%s: %v", name, rounds)
			} else if round >= 30 {
				require.GreaterOrEqual(t, r.selectedCount, 25, "%s: %v", name, rounds)
			}
		}
	}
}

func TestOutageInEveryRoundDoesNotStopAMostlyAbsentStudy(t *testing.T) {
	e := runScenario(scenario{patientCount: 1000, cohortSize: 50, roundCount: 80, availability: 1, onOpen: func(e *exchange, round int) {
		if round >= 20 {
			e.offlineCount, e.isDown = 900, true
			e.addEvent(e.nowMs+testDurationMs/40, func() { e.endOutage(false) })
		}
	}}, 1)
	for _, r := range e.rounds[50:] {
		require.GreaterOrEqual(t, r.selectedCount, 40, "%v", e.rounds[20:])
	}
}

// runBriefOutages returns the results by round number. Servers restart in each round with round%7 == 6.
func runBriefOutages(seed uint64) []roundResult {
	s := scenario{patientCount: 125, cohortSize: 100, roundCount: 40, availability: 1, durationMs: 2000, maxLagMs: 20, maxOpenDelayMs: 30}
	s.onOpen = func(e *exchange, round int) {
		if e.isDown = round%7 == 6; e.isDown {
			e.addEvent(e.nowMs+s.durationMs/8, func() { e.endOutage(true) })
		}
	}
	return runScenario(s, seed).rounds[:s.roundCount+1]
}

func TestCohortOfMostPatientsFillsAfterBriefOutages(t *testing.T) {
	for seed := range uint64(100) {
		rounds := runBriefOutages(seed)
		for round := 1; round < len(rounds); round++ {
			if round%7 != 6 {
				require.GreaterOrEqual(t, rounds[round].firstHalfCount, 99, "round %d with seed %d: %v", round, seed, rounds)
			}
		}
	}
}

func TestCohortOfMostPatientsFillsWithAFewDevicesOffline(t *testing.T) {
	for _, size := range [][2]int{{25, 22}, {25, 23}, {60, 53}} {
		for _, availability := range []float64{0.975, 0.99} {
			for seed := range uint64(10) {
				s := scenario{patientCount: size[0], cohortSize: size[1], roundCount: 40, durationMs: 4000, availability: availability, maxLagMs: 20, maxOpenDelayMs: 30}
				requireFullCohorts(t, runScenario(s, seed), 2)
			}
		}
	}
}
