package schedule

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// listSelectedRounds runs s, and returns the rounds from firstRound on that selected each patient.
func listSelectedRounds(t *testing.T, s scenario, firstRound int) [][]int {
	rounds := make([][]int, s.patientCount)
	s.onOpen = func(e *exchange, round int) {
		for patient, d := range e.devices {
			if round > firstRound && d.selectedRound == round-1 {
				rounds[patient] = append(rounds[patient], d.selectedRound)
			}
		}
	}
	requireFullCohorts(t, runScenario(s, 1), 1)
	return rounds
}

// A device that had its turns together would miss the same rounds of both studies, and the manifests would link its mandates.
func TestStudiesSelectADeviceIndependently(t *testing.T) {
	frequent := listSelectedRounds(t, scenario{patientCount: 4500, cohortSize: 1500, roundCount: 36, availability: 1}, 16)
	rare := listSelectedRounds(t, scenario{patientCount: 4500, cohortSize: 1100, roundCount: 36, availability: 1}, 16)
	turnCount, sharedCount := 0, 0
	for patient, rounds := range frequent {
		turnCount += len(rare[patient])
		sharedCount += len(slices.DeleteFunc(rare[patient], func(round int) bool { return !slices.Contains(rounds, round) }))
	}
	require.InDelta(t, 1.0/3, float64(sharedCount)/float64(turnCount), 0.05)
}
