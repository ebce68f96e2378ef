package schedule

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// This is an expected failure: it passes while journal/bugs/short-cohorts-in-random-workloads.md is open.
func TestKnownBugShortCohortsInRandomWorkloads(t *testing.T) {
	for _, seed := range []uint64{239, 942, 2111, 2657, 3476} {
		runs := runRandomWorkload(seed)
		e := runs[len(runs)-1]
		isShort := func(r roundResult) bool { return 100*r.firstHalfCount < 99*min(e.cohortSize, r.supply) }
		assert.True(t, slices.ContainsFunc(e.rounds, isShort), "seed %d now fills its cohorts: update short-cohorts-in-random-workloads.md", seed)
	}
}

// This is an expected failure: it passes while journal/bugs/short-cohorts-after-graceful-restarts.md is open.
func TestKnownBugShortCohortsAfterGracefulRestarts(t *testing.T) {
	var selectedCounts []int
	for seed := range uint64(100) {
		for round, result := range runBriefOutages(seed) {
			if round > 6 && round%7 != 6 {
				selectedCounts = append(selectedCounts, result.firstHalfCount)
			}
		}
	}
	assert.Less(t, slices.Min(selectedCounts), 99, "cohorts of 100 now fill: update short-cohorts-after-graceful-restarts.md")
}

// This is an expected failure: it passes while journal/bugs/polling-gains-turns-in-large-cohorts.md is open.
func TestKnownBugPollingLeadInALargeCohortUnderRepeatedOutages(t *testing.T) {
	s := scenario{patientCount: 100, cohortSize: 90, pollerCount: 4, roundCount: 100, durationMs: 2000, availability: 1, maxLagMs: 20, maxOpenDelayMs: 30}
	var greatestLead float64
	s.onOpen = func(e *exchange, round int) {
		for _, d := range e.devices[:s.pollerCount] {
			greatestLead = max(greatestLead, float64(d.selectedCount)-getMeanShare(e.devices[s.pollerCount:]))
		}
		if round == 5 {
			e.repeatOutages(2)
		}
	}
	for seed := range uint64(7) {
		runScenario(s, seed)
	}
	assert.Greater(t, greatestLead, 2.0, "the bound now holds: update polling-gains-turns-in-large-cohorts.md")
}
