package rotation

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func newTestRound(patientCount int64, cohortSize uint32, durationMs int64) Round {
	const startMs = 1_800_000_000_000
	return Round{Plan: ComputeEvenPlan(int(patientCount), Limits{CohortSize: cohortSize}), DueMs: startMs, OpenMs: startMs, DurationMs: durationMs}
}

func TestAppointmentsAscendWithinTheMaximumDelay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		round := newTestRound(rapid.Int64Range(0, math.MaxUint32).Draw(t, "patientCount"), rapid.Uint32().Draw(t, "cohortSize"), rapid.Int64Range(1, math.MaxUint32).Draw(t, "durationMs"))
		round.HasLongWindow = rapid.Bool().Draw(t, "hasLongWindow")
		round.OpenMs += rapid.Int64Range(0, round.DurationMs/3).Draw(t, "openDelayMs")
		checkIn := rapid.Make[CheckIn]().Draw(t, "checkIn")
		checkIn.TimeMs = round.OpenMs + rapid.Int64Range(-2*MaxDelayMs, 2*MaxDelayMs).Draw(t, "elapsedMs")
		if checkIn.TimeMs >= round.GetEndMs() {
			round = round.PredictNextRound(round.OpenMs+round.DurationMs, round.DurationMs, checkIn.TimeMs)
		}
		a := ChooseAppointment(round, checkIn)
		require.Greater(t, a.TimeMs, checkIn.TimeMs)
		require.LessOrEqual(t, a.StandbyCount, int64(MaxStandbyCount))
		require.Equal(t, a.StandbyCount > 0, a.IntervalMs > 0)
		require.LessOrEqual(t, a.TimeMs+a.StandbyCount*a.IntervalMs, checkIn.TimeMs+MaxDelayMs)
	})
}

func TestCandidateSearchSkipsNoInvitedRound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := alignment{rapid.Uint64().Draw(t, "startMs"), rapid.Uint64Range(1, 1e7).Draw(t, "periodMs")}
		maxRank := 1 / rapid.Float64Range(1, 300).Draw(t, "rotationRoundCount")
		for roundIndex := range int64(1000) {
			if a.computeRank(roundIndex) < maxRank {
				require.Equal(t, roundIndex, a.findCandidateRound(roundIndex, maxRank))
			}
		}
	})
}

func TestRoundInvitesItsInvitationRateAtAnyDuration(t *testing.T) {
	const patientCount = 20_000
	random := rand.New(rand.NewPCG(1, 0))
	for _, durationMs := range []int64{1000, 3901, 3902, 30_000} {
		for _, cohortSize := range []uint32{4000, 12_000} {
			round, invitedCount := newTestRound(patientCount, cohortSize, durationMs), 0
			for range patientCount {
				if ChooseAppointment(round, CheckIn{Patient: Patient{Index: random.Uint32()}, AlignmentPhase: random.Uint64(), TimeMs: round.DueMs - 1}).TimeMs < round.DueMs+durationMs {
					invitedCount++
				}
			}
			require.InEpsilon(t, 1.185*float64(cohortSize), invitedCount, 0.04, "durationMs %d, cohortSize %d", durationMs, cohortSize)
		}
	}
}

func TestSlowDeviceHasTimeForItsTurnInALongWindow(t *testing.T) {
	round := newTestRound(1000, 900, 30_000)
	round.HasLongWindow = true
	for workMs, expectedOffsetMs := range map[uint32]int64{0: 25_500, 5000: 20_000, 20_000: 13_500} {
		checkIn := CheckIn{Patient: Patient{TurnCount: 2}, TimeMs: round.OpenMs, WorkMs: workMs}
		require.Equal(t, expectedOffsetMs, ChooseAppointment(round, checkIn).TimeMs-round.OpenMs, "workMs %d", workMs)
	}
}

func BenchmarkChooseAppointmentOfALargeStudy(b *testing.B) {
	for _, cohortSize := range []uint32{10, 10_000, 6_000_000} {
		b.Run(fmt.Sprint("cohortSize=", cohortSize), func(b *testing.B) {
			round := newTestRound(largePatientCount, cohortSize, 1000)
			for b.Loop() {
				ChooseAppointment(round, CheckIn{AlignmentPhase: rand.Uint64(), TimeMs: round.OpenMs, IsExcluded: true})
			}
		})
	}
}

func TestDueTimesAbsorbOnlyAShortDelay(t *testing.T) {
	round := Round{DueMs: 1000, OpenMs: 1010, DurationMs: 30_000}
	for earliestMs, expectedMs := range map[int64]int64{31_010: 31_900, 42_200: 31_900, 42_201: 42_201} {
		require.Equal(t, expectedMs, round.GetNextDueMs(earliestMs, round.DurationMs), "earliestMs %d", earliestMs)
	}
	require.EqualValues(t, 31_010, round.GetNextDueMs(31_010, 5000))
}

func TestPollingDoesNotDiscloseASecretSelectedCount(t *testing.T) {
	const pollIntervalMs = 5
	round := newTestRound(20_000, 400, 60_000)
	pollAppointments := func(selectedCount uint32, hasSecretCounts bool) (appointments []Appointment) {
		for elapsedMs := int64(0); elapsedMs < round.GetWindowMs(); elapsedMs += pollIntervalMs {
			appointments = append(appointments, ChooseAppointment(round, CheckIn{
				AlignmentPhase: 1 << 63, TimeMs: round.OpenMs + elapsedMs, IsExcluded: true, SelectedCount: selectedCount, HasSecretCounts: hasSecretCounts,
			}))
		}
		return appointments
	}
	for _, hasSecretCounts := range []bool{false, true} {
		isEqual := slices.Equal(pollAppointments(130, hasSecretCounts), pollAppointments(131, hasSecretCounts))
		require.Equal(t, hasSecretCounts, isEqual, "equality of the appointments at 130 and 131 selections with hasSecretCounts %t", hasSecretCounts)
	}
}
