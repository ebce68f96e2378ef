package schedule

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// The planned capacity is an estimate, so the meters may refuse a part of each cohort, and the estimate varies.
func TestLinkShortageDoesNotInviteEveryDeviceToEveryRound(t *testing.T) {
	const linkCapacity, firstSteadyRound = 1000, 10
	for name, capacities := range map[string][]int{"exact": {1000}, "too high": {1400}, "varying": {1100, 1400}} {
		e := runScenario(scenario{
			patientCount: 10_000, cohortSize: 3000, roundCount: 25, availability: 1, durationMs: 20_000, linkCapacity: linkCapacity,
			hasFirstAppointments: true, assumedLoad: 0.1,
			onOpen: func(e *exchange, round int) { e.capacity = capacities[round%len(capacities)] },
		}, 1)
		selectedCount := 0
		for _, r := range e.rounds[firstSteadyRound:] {
			selectedCount += r.selectedCount
		}
		utilization := float64(selectedCount) / float64(len(e.rounds[firstSteadyRound:])*linkCapacity)
		require.Less(t, e.getCheckInRatio(firstSteadyRound), 3.0, name)
		require.Greater(t, utilization, 0.85, name)
	}
}

func TestReducedCohortsKeepTurnCountsEven(t *testing.T) {
	for linkCapacity, minEvenPercent := range map[int]int{0: 99, 150: 70} {
		s := newCapacityScenario(60)
		s.linkCapacity, s.onOpen = linkCapacity, func(e *exchange, _ int) { e.capacity = 200 }
		e := runScenario(s, 1)
		meanCount, evenCount := getMeanShare(e.devices), 0
		for _, d := range e.devices {
			if math.Abs(float64(d.selectedCount)-meanCount) <= 2 {
				evenCount++
			}
		}
		require.Greater(t, evenCount, s.patientCount*minEvenPercent/100, "linkCapacity %d", linkCapacity)
	}
}
