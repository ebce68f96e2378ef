package schedule

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

// phonePatterns are those of phones.json.
var phonePatterns = []wakePattern{{0.35, 100.0 / 30, 50.0 / 30}, {0.3, 5.0 / 30, 145.0 / 30}, {0.2, 1, 19}}

// getFairShareFractions returns the measure of a workload's min_fair_share_fraction, by awakeRounds, or 0 for always-on devices.
func (e *exchange) getFairShareFractions() map[float64]float64 {
	const resolution = 1000
	fairLevel := float64(sort.Search(resolution*e.roundCount, func(candidate int) bool {
		difference := 0
		for _, d := range e.devices {
			difference += min(resolution*d.opportunityCount, candidate) - resolution*d.selectedCount
		}
		return difference >= 0
	})) / resolution
	fractions, shares := make(map[float64]float64), make(map[float64]float64)
	for _, d := range e.devices {
		class := 0.0
		if d.pattern != nil {
			class = d.pattern.awakeRounds
		}
		fractions[class] += float64(d.selectedCount)
		shares[class] += min(float64(d.opportunityCount), fairLevel)
	}
	for class := range fractions {
		fractions[class] /= shares[class]
	}
	return fractions
}

func TestPhonesGetFairSharesOfFullCohorts(t *testing.T) {
	for name, patterns := range map[string][]wakePattern{
		"mixed": phonePatterns, "long windows": {{1, 100.0 / 30, 50.0 / 30}}, "short windows": {{1, 5.0 / 30, 145.0 / 30}},
	} {
		for _, size := range [][3]int{{2000, 300, 13}, {7000, 1000, 13}, {15_000, 3000, 13}, {2000, 300, 100}} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				t.Parallel()
				for seed := range 1 + *seedCount/75 {
					e := runScenario(scenario{patientCount: size[0], cohortSize: size[1], roundCount: size[2], availability: 1, wakePatterns: patterns, hasFirstAppointments: seed%2 == 1}, seed)
					// A device with short windows has an opportunity in 17% of the rounds.
					expected, lowest := min(float64(e.cohortSize), 0.75*0.175*float64(e.patientCount)), math.MaxInt
					if name != "short windows" {
						expected = float64(e.cohortSize)
					}
					for _, r := range e.rounds[5:] {
						lowest = min(lowest, r.selectedCount)
					}
					fractions := e.getFairShareFractions()
					t.Logf("%s %v %d: lowest cohort %.2f, check-ins per selection %.2f, fair shares %.2f", name, size, seed, float64(lowest)/expected, e.getCheckInRatio(1), fractions)
					assert.GreaterOrEqual(t, float64(lowest), 0.95*expected, "%v", e.rounds)
					for class, fraction := range fractions {
						assert.GreaterOrEqual(t, fraction, 0.8, class)
					}
				}
			})
		}
	}
}

// getGreatestLead returns by how many turns a polling or lying device is ahead of the honest mean, without its vacancy turns.
func (e *exchange) getGreatestLead() (lead float64) {
	honestShare := getMeanShare(slices.DeleteFunc(slices.Clone(e.devices[e.pollerCount:]), func(d device) bool { return d.pattern != nil }))
	for patient, d := range e.devices {
		if patient < e.pollerCount || d.pattern != nil {
			lead = max(lead, float64(d.selectedCount-d.vacancyTurnCount)-honestShare)
		}
	}
	return lead
}

// A score ends at most two turns above the level. Its fraction, and the polling devices' part in the level, add less than one.
func TestPollingOrLyingGainsAtMostThreeTurns(t *testing.T) {
	const turnCount = 35
	for _, size := range [][3]int{{60, 12, 1000}, {70, 20, 2000}, {120, 80, 2000}, {300, 100, 0}, {200, 20, 0}, {2000, 600, 0}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			s := scenario{patientCount: size[0], cohortSize: size[1], durationMs: int64(size[2]), availability: 1, maxLagMs: 20, maxOpenDelayMs: 30}
			s.roundCount, s.pollerCount, s.wakePatterns = turnCount*s.patientCount/s.cohortSize, 4, []wakePattern{{0.1, 0.5, 0}, {0.05, 3, 0}}
			leadCounts := make(map[int]int)
			s.onOpen = func(e *exchange, _ int) {
				leadCounts[int(math.Ceil(e.getGreatestLead()))]++
			}
			for seed := range 1 + *seedCount/150 {
				s.isColdStart = seed%2 == 1
				runScenario(s, seed)
			}
			assert.LessOrEqual(t, slices.Max(slices.Collect(maps.Keys(leadCounts))), 3, "%v: rounds by the greatest lead: %v", size, leadCounts)
		})
	}
}

// repeatOutages makes the aggregators unreachable for up to maxRoundCount rounds at a time. Half of the outages end with a restart.
func (e *exchange) repeatOutages(maxRoundCount float64) {
	if e.isDown {
		e.endOutage(e.random.IntN(2) == 0)
	} else {
		e.isDown = true
	}
	e.addEvent(e.nowMs+e.scaleDuration(maxRoundCount*e.random.Float64()), func() { e.repeatOutages(maxRoundCount) })
}

func TestPollingGainsAtMostThreeTurnsBesideVacancyTurnsUnderRepeatedFaults(t *testing.T) {
	testprogram.SkipIfShort(t)
	for _, size := range [][3]int{{300, 20, 2}, {300, 20, 12}, {70, 20, 2}, {70, 20, 12}, {1000, 300, 4}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			s := scenario{patientCount: size[0], cohortSize: size[1], roundCount: 200, durationMs: 2000, availability: 1, maxLagMs: 20, maxOpenDelayMs: 30}
			s.pollerCount, s.wakePatterns = 6, []wakePattern{{0.05, 0.5, 0}}
			leadCounts := make(map[int]int)
			s.onOpen = func(e *exchange, round int) {
				if leadCounts[int(math.Ceil(e.getGreatestLead()))]++; round == 5 {
					e.repeatOutages(float64(size[2]))
				}
			}
			for seed := range max(*seedCount/150, 7) {
				runScenario(s, seed)
			}
			assert.LessOrEqual(t, slices.Max(slices.Collect(maps.Keys(leadCounts))), 3, "%v: rounds by the greatest lead: %v", size, leadCounts)
		})
	}
}

func TestPollingGainsAtMostTwoTurnsInACohortOfMostPatients(t *testing.T) {
	for _, cohortSize := range []int{90, 95} {
		for seed := range uint64(4) {
			s := scenario{patientCount: 100, cohortSize: cohortSize, pollerCount: 4, roundCount: 100, durationMs: 2000, availability: 1, maxLagMs: 20, maxOpenDelayMs: 30}
			s.onOpen = func(e *exchange, round int) {
				require.LessOrEqual(t, e.getGreatestLead(), 2.0, "round %d with cohortSize %d and seed %d", round, cohortSize, seed)
			}
			requireFullCohorts(t, runScenario(s, seed), 1)
		}
	}
}

func TestPollingGainsAtMostTwoTurnsInALargeCohortWithAFewDevicesOffline(t *testing.T) {
	assert.LessOrEqual(t, measurePolicy(comparison{scenario: newPollingScenario(100, 95, 0.99, 20), firstRound: 1}, 7).pollingLead, 2.0)
}

// measureLeadInFullCohorts returns the greatest lead of a polling device over the honest mean in 3 seeds of s. It requires full cohorts from firstRound on.
func measureLeadInFullCohorts(t *testing.T, s scenario, firstRound int) (greatestLead float64) {
	s.pollerCount, s.roundCount, s.durationMs, s.maxOpenDelayMs = 4, 60, 2000, 30
	s.onOpen = func(e *exchange, _ int) {
		for _, d := range e.devices[:s.pollerCount] {
			greatestLead = max(greatestLead, float64(d.selectedCount)-getMeanShare(e.devices[s.pollerCount:]))
		}
	}
	for seed := range uint64(3) {
		for index, r := range runScenario(s, seed).rounds[firstRound:] {
			require.Equal(t, s.cohortSize, r.selectedCount, "round %d with seed %d in %+v", index+firstRound, seed, s)
		}
	}
	return greatestLead
}

func measureLeadAmongLateDevices(t *testing.T) (greatestLead float64) {
	for _, s := range []scenario{{patientCount: 50, cohortSize: 10}, {patientCount: 100, cohortSize: 10}, {patientCount: 100, cohortSize: 30}} {
		s.availability = 1
		for _, s.maxLagMs = range []int64{500, 1000, 1400} {
			greatestLead = max(greatestLead, measureLeadInFullCohorts(t, s, 1))
		}
	}
	return greatestLead
}

func TestPollingLeadIsLimitedAmongLateDevices(t *testing.T) {
	testprogram.SkipIfShort(t)
	assert.LessOrEqual(t, measureLeadAmongLateDevices(t), 3.0)
}

func TestPollingLeadIsLimitedAtLowAttendance(t *testing.T) {
	for patientCount, availability := range map[int]float64{100: 0.35, 80: 0.45, 60: 0.55} {
		s := scenario{patientCount: patientCount, cohortSize: 10, availability: availability, maxLagMs: 500}
		assert.LessOrEqual(t, measureLeadInFullCohorts(t, s, 3), 3.0, "patientCount %d", patientCount)
	}
}

func TestCohortsRecoverAfterReturnedDevicesGoOfflineAgain(t *testing.T) {
	const returnRound, departureRound = 40, 43
	s := scenario{patientCount: 100, cohortSize: 10, roundCount: 60, durationMs: 4000, availability: 1, maxLagMs: 500, maxOpenDelayMs: 30}
	s.onOpen = func(e *exchange, round int) {
		if e.offlineCount = 70; round >= returnRound && round < departureRound {
			e.offlineCount = 0
		}
	}
	for seed := range uint64(4) {
		for index, r := range runScenario(s, seed).rounds[departureRound+1:] {
			require.Positive(t, r.selectedCount, "round %d with seed %d", departureRound+1+index, seed)
		}
	}
}
