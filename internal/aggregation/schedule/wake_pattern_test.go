package schedule

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

func newWindowedScenario(patientCount, cohortSize int, pattern wakePattern) scenario {
	return scenario{
		patientCount: patientCount, cohortSize: cohortSize, wakePatterns: []wakePattern{pattern},
		roundCount: 60, durationMs: 2000, availability: 1, maxLagMs: 20, maxOpenDelayMs: 30,
	}
}

// measureCohortFractions returns the mean and the minimum of selectedCount / cohortSize, from round 4 to 60 of 5 seeds.
func measureCohortFractions(patientCount, cohortSize int, pattern wakePattern) (meanFraction, minFraction float64) {
	s := newWindowedScenario(patientCount, cohortSize, pattern)
	var selectedCounts []int
	totalCount := 0
	for seed := range uint64(5) {
		for _, r := range runScenario(s, seed).rounds[4:] {
			selectedCounts, totalCount = append(selectedCounts, r.selectedCount), totalCount+r.selectedCount
		}
	}
	return float64(totalCount) / float64(len(selectedCounts)*cohortSize), float64(slices.Min(selectedCounts)) / float64(cohortSize)
}

func TestWindowedDevicesLeaveNoCohortShort(t *testing.T) {
	meanFraction, _ := measureCohortFractions(100, 30, wakePattern{0.6, 1, 8})
	assert.GreaterOrEqual(t, meanFraction, 0.99)
	for _, pattern := range []wakePattern{{0.44, 1, 0.5}, {0.4, 1.65, 1}, {0.33, 1.5, 0.25}} {
		_, minFraction := measureCohortFractions(600, 50, pattern)
		assert.GreaterOrEqual(t, minFraction, 0.99, "pattern %+v", pattern)
	}
}
