package schedule

// comparison is a scenario whose results journal/decisions/scheduler-without-bookings.md compares with those of release 1716145b.
type comparison struct {
	name string
	scenario
	// firstRound is the first round that is measured.
	firstRound int
}

// changeAtRound returns an onOpen function that calls change before one round opens.
func changeAtRound(changeRound int, change func(e *exchange)) func(*exchange, int) {
	return func(e *exchange, round int) {
		if round == changeRound {
			change(e)
		}
	}
}

func newOfflineScenario(patientCount, cohortSize, offlineCount int) scenario {
	return scenario{
		patientCount: patientCount, cohortSize: cohortSize, roundCount: 32, availability: 1, assumedLoad: 0.4,
		onOpen: changeAtRound(24, func(e *exchange) { e.offlineCount = offlineCount }),
	}
}

func newDurationChangeScenario(durationMs int64) scenario {
	return scenario{patientCount: 4000, cohortSize: 500, roundCount: 20, availability: 1, onOpen: changeAtRound(4, func(e *exchange) {
		e.durationMs, e.roundDurationMs = durationMs, durationMs
	})}
}

// newCapacityScenario limits the rounds before round 20 to a third of their cohort.
func newCapacityScenario(roundCount int) scenario {
	return scenario{patientCount: 3000, cohortSize: 600, roundCount: roundCount, availability: 1, onOpen: func(e *exchange, round int) {
		if e.capacity = Unlimited; round < 20 {
			e.capacity = 200
		}
	}}
}

func newPollingScenario(patientCount, cohortSize int, availability float64, maxLagMs int64) scenario {
	return scenario{
		patientCount: patientCount, cohortSize: cohortSize, availability: availability, maxLagMs: maxLagMs,
		pollerCount: 4, roundCount: 100, durationMs: 2000, maxOpenDelayMs: 30,
	}
}

func newOutageScenario(patientCount, cohortSize int) scenario {
	s := newPollingScenario(patientCount, cohortSize, 1, 20)
	s.onOpen = changeAtRound(5, func(e *exchange) { e.repeatOutages(2) })
	return s
}

// referenceScenario is a study of reference.json, and phoneScenario one of phones.json.
var (
	referenceScenario = scenario{patientCount: 7000, cohortSize: 2000, roundCount: 4, availability: 1, assumedLoad: 0.4, hasFirstAppointments: true, stormRound: 1, stormFraction: 0.02}
	phoneScenario     = scenario{patientCount: 7000, cohortSize: 1000, roundCount: 13, availability: 1, assumedLoad: 0.3, wakePatterns: phonePatterns}
)

// fullCohortComparisons are those in which every measured round must fill.
var fullCohortComparisons = []comparison{
	{"reference.json", referenceScenario, 1},
	{"steady state", scenario{patientCount: 4000, cohortSize: 1200, roundCount: 24, availability: 1, assumedLoad: 0.4}, 12},
	{"after 30% go offline", newOfflineScenario(4000, 1000, 1200), 25},
	{"quota blocks", scenario{patientCount: 3300, cohortSize: 1000, roundCount: 12, availability: 1, hasQuotaBlocks: true}, 1},
	{"quota blocks, small cohort", scenario{patientCount: 150, cohortSize: 15, roundCount: 30, availability: 0.6, hasQuotaBlocks: true}, 1},
	{"openings up to 0.3 rounds late", scenario{patientCount: 1500, cohortSize: 300, roundCount: 16, availability: 1, durationMs: 10_000, maxLagMs: 100, maxOpenDelayMs: 3000}, 1},
	{"duration multiplied by 4", newDurationChangeScenario(testDurationMs * 4), 6},
	{"budget of 1", scenario{patientCount: 2000, cohortSize: 1000, roundCount: 16, availability: 1, contributionLimit: 1}, 1},
	{"mobile.json", scenario{patientCount: 2500, cohortSize: 1000, roundCount: 6, availability: 0.6, contributionLimit: 2, hasFirstAppointments: true, assumedLoad: 0.03}, 1},
	{"storm of 12% per round", scenario{patientCount: 6000, cohortSize: 1000, roundCount: 16, availability: 1, stormRound: 3, stormFraction: 0.12}, 1},
	{"continuous grants", scenario{patientCount: 3000, cohortSize: 300, roundCount: 20, availability: 1, lateGrantCount: 2000}, 1},
	{"grants quadruple a study", scenario{patientCount: 4000, cohortSize: 300, roundCount: 24, availability: 1, lateGrantCount: 3000, lateGrantRound: 8}, 1},
	{"capacity limit", newCapacityScenario(19), 8},
	{"after a capacity limit", newCapacityScenario(30), 23},
	{"many_versions.json", scenario{patientCount: 200, cohortSize: 16, roundCount: 8, availability: 1, durationMs: 1000, maxLagMs: 230, maxOpenDelayMs: 100, assumedLoad: 0.25, hasFirstAppointments: true}, 1},
	{"start at full load", scenario{patientCount: 7000, cohortSize: 2000, roundCount: 4, availability: 1, assumedLoad: 1, hasFirstAppointments: true}, 1},
}

var pollingComparisons = []comparison{
	{"polling 100 of 300", newPollingScenario(300, 100, 1, 20), 1},
	{"polling 95 of 100, 1% offline", newPollingScenario(100, 95, 0.99, 20), 1},
	{"polling 10 of 60, 55% online", newPollingScenario(60, 10, 0.55, 500), 1},
	{"polling 30 of 100, late devices", newPollingScenario(100, 30, 1, 1400), 1},
}

// otherComparisons are those that may have short rounds.
var otherComparisons = []comparison{
	{"polling 90 of 100, outages", newOutageScenario(100, 90), 1},
	{"polling 20 of 70, outages", newOutageScenario(70, 20), 1},
	{"late openings, 60% online", scenario{patientCount: 1500, cohortSize: 300, roundCount: 16, availability: 0.6, durationMs: 10_000, maxLagMs: 100, maxOpenDelayMs: 3000}, 1},
	{"30% go offline", newOfflineScenario(8000, 2000, 2400), 24},
	{"50% go offline", newOfflineScenario(8000, 2000, 4000), 24},
	{"90% go offline", newOfflineScenario(8000, 300, 7200), 24},
	{"end of a capacity limit", newCapacityScenario(30), 20},
	{"connection burst in rounds of 1 s", scenario{patientCount: 200, cohortSize: 16, roundCount: 8, availability: 1, durationMs: 1000, maxLagMs: 600, maxOpenDelayMs: 100, assumedLoad: 0.25, hasFirstAppointments: true}, 1},
	{"phones.json 1000 of 7000", phoneScenario, 5},
	{"phones.json 1200 of 6000", scenario{patientCount: 6000, cohortSize: 1200, roundCount: 13, availability: 1, assumedLoad: 0.3, wakePatterns: phonePatterns}, 5},
	{"phones, 100 rounds", scenario{patientCount: 2000, cohortSize: 300, roundCount: 100, availability: 1, wakePatterns: phonePatterns}, 5},
	{"windowed 30 of 100", newWindowedScenario(100, 30, wakePattern{0.6, 1, 8}), 4},
	{"windowed 50 of 600", newWindowedScenario(600, 50, wakePattern{0.4, 1.65, 1}), 4},
	{"duration divided by 4", newDurationChangeScenario(testDurationMs / 4), 6},
}
