package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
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

func TestStudiesWithDifferentRotationsSelectADeviceTogetherAndEvenly(t *testing.T) {
	frequent := listSelectedRounds(t, scenario{patientCount: 4500, cohortSize: 1500, roundCount: 36, availability: 1}, 16)
	rare := listSelectedRounds(t, scenario{patientCount: 4500, cohortSize: 1100, roundCount: 36, availability: 1}, 16)
	turnCount, sharedCount, evenCount := 0, 0, 0
	for patient, rounds := range frequent {
		turnCount += len(rare[patient])
		sharedCount += len(slices.DeleteFunc(rare[patient], func(round int) bool { return !slices.Contains(rounds, round) }))
		if len(rounds) >= 6 && len(rounds) <= 8 {
			evenCount++
		}
	}
	// Independent queues would share a third of the turns.
	require.Greater(t, float64(sharedCount)/float64(turnCount), 0.85)
	require.Greater(t, float64(evenCount)/4500, 0.97)
}

func TestChoosingAmongDevicesGainsNoEarlierTurn(t *testing.T) {
	e := runScenario(scenario{patientCount: 6000, cohortSize: 1000, roundCount: 1, availability: 1}, 1)
	records, _ := e.schedules[0].ReadChanges(Cursor{}, len(e.devices))
	bookWithPhase := func(patient uint32, phase uint8) int64 {
		s := New(e.schedules[0].coverage)
		require.NoError(t, s.MergeRecords(records, false))
		s.SetPlan(e.plan, e.nowMs)
		return s.BookNext(Visit{Patient: patient, IsSelected: true, CoverageEndMs: neverMs, Draw: Draw{Phase: phase}}, e.nowMs).TimeMs
	}
	require.NotEqual(t, bookWithPhase(0, 1), bookWithPhase(1, 1), "the patient's own phase must determine the turn")
	for phase := uint8(10); phase < 250; phase += 30 {
		require.Equal(t, bookWithPhase(0, 1), bookWithPhase(0, phase))
	}
}

func TestStudyWithFewPatientsPerPhaseIgnoresPhases(t *testing.T) {
	e := runScenario(scenario{patientCount: 4000, cohortSize: 1000, roundCount: 1, availability: 1}, 1)
	bookTurn := func(patient uint32) int64 {
		return e.schedules[patient].BookNext(Visit{Patient: patient, IsSelected: true, CoverageEndMs: neverMs}, e.nowMs).TimeMs
	}
	require.Equal(t, bookTurn(0), bookTurn(1))
	require.NotEqual(t, e.schedules[0].entries[0].Phase, e.schedules[0].entries[1].Phase)
}

func TestAlignedFirstAppointmentsFillTheFirstRoundAndItsStandby(t *testing.T) {
	const cohortSize = 2000
	random := rand.New(rand.NewPCG(1, 0))
	for range 40 {
		durationMs, enrolledCount := 2000+random.Uint32N(300_000), 4400+random.IntN(40_000)
		first := NewFirstAppointments(new(protocol.Cluster), 1, cohortSize, durationMs, enrolledCount)
		first.StartTimeMs, first.AssumedLoad = random.Int64N(1<<41), 0.465
		turnCount, standbyCount, quarterCounts := 0, 0, [4]int{}
		for index := range uint32(enrolledCount) {
			booking := first.getBooking(index, first.key.ComputeDraw(getDeviceID(index), 0))
			if booking.TimeMs < int64(durationMs) {
				turnCount++
				quarterCounts[4*int(index)/enrolledCount]++
			} else if first.timing.getStandbyTime(booking) < int64(durationMs) {
				standbyCount++
			}
		}
		for _, count := range quarterCounts {
			require.InDelta(t, turnCount/4, count, 80) // 4 standard deviations.
		}
		require.InEpsilon(t, cohortSize, turnCount, 0.15, "durationMs=%d enrolledCount=%d", durationMs, enrolledCount)
		require.InEpsilon(t, cohortSize/first.AssumedLoad, turnCount+standbyCount, 0.06, "durationMs=%d enrolledCount=%d", durationMs, enrolledCount)
	}
}
