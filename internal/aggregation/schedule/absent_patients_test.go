package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// countPhoneSelections returns the selections in each of 60 rounds with a cohort of 400, from 500 phones that are awake for 0.3 rounds at a time.
// absentCount more patients never connect, and every other one of them has absentTurnCount turns.
func countPhoneSelections(absentCount int, absentTurnCount uint32, meanSleepRounds float64) (selectedCounts []float64) {
	const phoneCount = 500
	s := scenario{patientCount: phoneCount + absentCount, cohortSize: 400, roundCount: 60, availability: 1, hasFirstAppointments: true, hasSecretCounts: true}
	s.wakePatterns = []wakePattern{{phoneCount / float64(s.patientCount), 0.3, meanSleepRounds}}
	s.onOpen = changeAtRound(1, func(e *exchange) {
		e.offlineCount = absentCount
		for index := 0; index < absentCount; index += 2 {
			e.patients[index].TurnCount = absentTurnCount
		}
	})
	for _, r := range runScenario(s, 1).rounds[1:] {
		selectedCounts = append(selectedCounts, float64(r.selectedCount))
	}
	return selectedCounts
}

// The criterion of the study holds for 5% of the signers. Those who signed later, or have left, have a higher turn count.
func TestAbsentPatientsDoNotReduceCohortsOfPhones(t *testing.T) {
	for _, meanSleepRounds := range []float64{0.1, 1} {
		expectedCount := 0.0
		for _, count := range countPhoneSelections(0, 0, meanSleepRounds) {
			expectedCount += count / 60
		}
		for absentTurnCount, firstSteadyIndex := range []int{4, 20} {
			counts, totalCount := countPhoneSelections(9500, uint32(absentTurnCount), meanSleepRounds)[firstSteadyIndex:], 0.0
			for _, count := range counts {
				require.Greater(t, count, 0.65*expectedCount, "absentTurnCount %d: %v", absentTurnCount, counts)
				totalCount += count
			}
			require.Greater(t, totalCount/float64(len(counts)), 0.95*expectedCount, "absentTurnCount %d: %v", absentTurnCount, counts)
		}
	}
}
