package schedule

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// These tests are expected failures: each passes while its bug in journal/bugs is open.

func TestKnownBugShortCohortsInRandomWorkloads(t *testing.T) {
	for _, seed := range []uint64{279, 898, 1030, 1073, 1478, 1611, 1687, 1838} {
		e := runScenario(drawScenario(seed), seed)
		isShort := func(r roundResult) bool { return 100*r.firstHalfCount < 99*min(e.cohortSize, r.supply) }
		assert.True(t, slices.ContainsFunc(e.rounds, isShort), "seed %d now fills its cohorts: update short-cohorts-in-random-workloads.md", seed)
	}
}

func TestKnownBugOutageInEveryRoundStopsMostlyAbsentStudy(t *testing.T) {
	e := runScenario(scenario{patientCount: 1000, cohortSize: 50, roundCount: 80, availability: 1, onOpen: func(e *exchange, round int) {
		if round >= 20 {
			e.offlineCount, e.isDown = 900, true
			e.addEvent(e.nowMs+testDurationMs/40, func() { e.endOutage(false) })
		}
	}}, 1)
	t.Log(e.rounds[20:])
	assert.True(t, slices.ContainsFunc(e.rounds[60:], func(r roundResult) bool { return r.selectedCount == 0 }),
		"every round now selects devices: update outage-in-every-round-stops-study.md")
}
