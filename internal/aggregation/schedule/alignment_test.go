package schedule

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStudiesSelectADeviceWithinHalfARound(t *testing.T) {
	frequent := runScenario(scenario{patientCount: 6000, cohortSize: 1800, roundCount: 60, availability: 1}, 1)
	for cohortSize, minFraction := range map[int]float64{1700: 0.8, 900: 0.8} {
		rare := runScenario(scenario{patientCount: 6000, cohortSize: cohortSize, roundCount: 60, availability: 1}, 1)
		turnCount, sharedCount := 0.0, 0.0
		for patient, d := range rare.devices {
			// The first appointments must not be what aligns the turns.
			for _, timeMs := range d.selectionTimesMs[len(d.selectionTimesMs)/2:] {
				isNear := func(otherMs int64) bool { return max(timeMs-otherMs, otherMs-timeMs) < testDurationMs/2 }
				if turnCount++; slices.ContainsFunc(frequent.devices[patient].selectionTimesMs, isNear) {
					sharedCount++
				}
			}
		}
		// Independent studies would share 30% of the turns.
		t.Logf("shared %.2f, check-ins per selection %.3f", sharedCount/turnCount, rare.getCheckInRatio(2))
		require.Greater(t, sharedCount/turnCount, minFraction)
	}
}
