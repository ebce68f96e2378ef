package schedule

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// This is an expected failure: it passes while journal/bugs/short-cohorts-in-random-workloads.md is open.
func TestKnownBugShortCohortsInRandomWorkloads(t *testing.T) {
	for _, seed := range []uint64{189, 239, 942, 2111, 2657, 3476} {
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

// measurePollingLead returns the greatest lead of a polling device over the honest mean, among 100 patients and in 7 seeds.
func measurePollingLead(cohortSize int, availability float64, hasOutages bool) (greatestLead float64) {
	s := scenario{patientCount: 100, cohortSize: cohortSize, pollerCount: 4, roundCount: 100, durationMs: 2000, availability: availability, maxLagMs: 20, maxOpenDelayMs: 30}
	s.onOpen = func(e *exchange, round int) {
		for _, d := range e.devices[:s.pollerCount] {
			greatestLead = max(greatestLead, float64(d.selectedCount)-getMeanShare(e.devices[s.pollerCount:]))
		}
		if hasOutages && round == 5 {
			e.repeatOutages(2)
		}
	}
	for seed := range uint64(7) {
		runScenario(s, seed)
	}
	return greatestLead
}

// This is an expected failure: it passes while journal/bugs/polling-gains-turns-in-large-cohorts.md is open.
func TestKnownBugPollingLeadInALargeCohortUnderRepeatedOutages(t *testing.T) {
	assert.Greater(t, measurePollingLead(90, 1, true), 2.0, "the bound now holds: update polling-gains-turns-in-large-cohorts.md")
}

// This is an expected failure: it passes while journal/bugs/polling-gains-turns-in-large-cohorts.md is open.
func TestKnownBugPollingLeadInALargeCohortWithAFewDevicesOffline(t *testing.T) {
	assert.Greater(t, measurePollingLead(95, 0.99, false), 2.0, "the bound now holds: update polling-gains-turns-in-large-cohorts.md")
}

// This is an expected failure: it passes while journal/bugs/polling-gains-turns-at-low-attendance.md is open.
func TestKnownBugPollingLeadAtLowAttendance(t *testing.T) {
	s := scenario{patientCount: 60, cohortSize: 10, availability: 0.55, maxLagMs: 500}
	assert.Greater(t, measureLeadInFullCohorts(t, s, 3), 2.0, "the bound now holds: update polling-gains-turns-at-low-attendance.md")
}

// This is an expected failure: it passes while journal/bugs/polling-gains-turns-among-late-devices.md is open.
func TestKnownBugPollingLeadAmongLateDevices(t *testing.T) {
	assert.Greater(t, measureLeadAmongLateDevices(t), 2.0, "the bound now holds: update polling-gains-turns-among-late-devices.md")
}

// measureLeadOverLowerQuartile returns the greatest lead of a polling device in 7 seeds, with the patients and the cohort of TestNoDeviceGetsMoreThanTwoTurnsAhead.
func measureLeadOverLowerQuartile(durationMs, maxLagMs int64) (greatestLead int) {
	s := scenario{patientCount: 70, cohortSize: 20, pollerCount: 30, roundCount: 21, durationMs: durationMs, availability: 1, maxLagMs: maxLagMs, maxOpenDelayMs: 30}
	s.onOpen = func(e *exchange, _ int) {
		var turnCounts []int
		for _, d := range e.devices {
			turnCounts = append(turnCounts, d.selectedCount)
		}
		honestCounts := slices.Sorted(slices.Values(turnCounts[s.pollerCount:]))
		greatestLead = max(greatestLead, slices.Max(turnCounts[:s.pollerCount])-honestCounts[len(honestCounts)/4])
	}
	for seed := range uint64(7) {
		runScenario(s, seed)
	}
	return greatestLead
}

// This is an expected failure: it passes while journal/bugs/polling-gains-turns-among-late-devices.md is open.
func TestKnownBugLateDevicesFallBehindInShortRounds(t *testing.T) {
	const maxLagMs = 700
	assert.Greater(t, measureLeadOverLowerQuartile(1000, maxLagMs), 2, "the bound now holds: update polling-gains-turns-among-late-devices.md")
	assert.LessOrEqual(t, measureLeadOverLowerQuartile(4000, maxLagMs), 2, "control with durationMs 4000")
}
