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
	for seed := range uint64(10) {
		for round, result := range runBriefOutages(seed) {
			if round > 6 && round%7 != 6 {
				selectedCounts = append(selectedCounts, result.firstHalfCount)
			}
		}
	}
	assert.Less(t, slices.Min(selectedCounts), 99, "cohorts of 100 now fill: update short-cohorts-after-graceful-restarts.md")
}
