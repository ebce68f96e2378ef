package schedule

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// measureCohortFractions returns the mean and the minimum of selectedCount / cohortSize, from round 4 to 60 of 5 seeds.
func measureCohortFractions(patientCount, cohortSize int, pattern wakePattern) (meanFraction, minFraction float64) {
	s := scenario{patientCount: patientCount, cohortSize: cohortSize, roundCount: 60, durationMs: 2000, availability: 1, maxLagMs: 20, maxOpenDelayMs: 30}
	s.wakePatterns = []wakePattern{pattern}
	var selectedCounts []int
	totalCount := 0
	for seed := range uint64(5) {
		for _, r := range runScenario(s, seed).rounds[4:] {
			selectedCounts, totalCount = append(selectedCounts, r.selectedCount), totalCount+r.selectedCount
		}
	}
	return float64(totalCount) / float64(len(selectedCounts)*cohortSize), float64(slices.Min(selectedCounts)) / float64(cohortSize)
}

func TestRefusedWindowedDevicesDoNotStallTraining(t *testing.T) {
	for _, pattern := range []wakePattern{{0.44, 1, 0.5}, {0.4, 1.65, 1}, {0.33, 1.5, 0.25}} {
		meanFraction, minFraction := measureCohortFractions(600, 50, pattern)
		assert.Greater(t, meanFraction, 0.8, "pattern %+v", pattern)
		assert.Positive(t, minFraction, "pattern %+v", pattern)
	}
}

// This is an expected failure: it passes while journal/bugs/windowed-devices-shorten-cohorts.md is open.
func TestKnownBugWindowedDevicesShortenCohorts(t *testing.T) {
	meanFraction, _ := measureCohortFractions(100, 30, wakePattern{0.6, 1, 8})
	assert.Less(t, meanFraction, 0.99, "cohorts of 30 now fill: update windowed-devices-shorten-cohorts.md")
	_, minFraction := measureCohortFractions(600, 50, wakePattern{0.4, 1.65, 1})
	assert.Less(t, minFraction, 0.5, "cohorts of 50 are now at least half full: update windowed-devices-shorten-cohorts.md")
}
