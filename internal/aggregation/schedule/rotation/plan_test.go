package rotation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

const largePatientCount = 20_000_000

// newTestHistogram returns a Histogram of patientCounts[i] patients with i turns.
func newTestHistogram(patientCounts ...int64) *Histogram {
	h := &Histogram{}
	for _, count := range patientCounts {
		h.buckets, h.coveredCount = append(h.buckets, bucket{patientCount: count}), h.coveredCount+count
	}
	return h
}

func TestLevelIgnoresInactivePatients(t *testing.T) {
	plan := ComputePlan(Plan{}, Outcome{}, newTestHistogram(9000, 0, 0, 0, 0, 0, 0, 500, 500), Limits{CohortSize: 100})
	require.Equal(t, 8*OneTurn, plan.Level)
	require.InDelta(t, 0.1, plan.Rate.toFloat(), 1e-6)
	require.EqualValues(t, 8, plan.GetInitialTurnCount())
	require.EqualValues(t, 5, plan.AddTurn(0), "an absent patient is owed at most 4 turns")
	require.Equal(t, plan.Level, ComputePlan(plan, Outcome{}, NewHistogram(plan), Limits{}).Level, "level without covered patients")
}

func TestInvitationRateFollowsTheArrivals(t *testing.T) {
	patients, limits := newTestHistogram(1_000_000), Limits{CohortSize: 10_000, FirstOverbooking: 4}
	first := ComputePlan(Plan{}, Outcome{}, patients, limits)
	for arrivalCount, expectedRate := range map[int]float64{40_000: 0.01185, 20_000: 0.0237, 10_500: 0.0425, 2962: 0.08} {
		outcome := Outcome{SelectedCount: min(arrivalCount, 10_000), SurplusCount: max(arrivalCount-10_000, 0)}
		plan := ComputePlan(first, outcome, patients, Limits{CohortSize: 10_000})
		require.InEpsilon(t, expectedRate, plan.InvitationRate.toFloat(), 0.001, "arrivalCount %d", arrivalCount)
		require.Equal(t, arrivalCount < 20_000, plan.HasShortage, "arrivalCount %d", arrivalCount)
	}
}

func TestPlanWithSecretCountsHidesOnePatient(t *testing.T) {
	for _, hasSecretCounts := range []bool{false, true} {
		var plans [2]Plan
		for extraCount := range plans {
			limits := Limits{CohortSize: 400, HasSecretCounts: hasSecretCounts}
			previous := ComputeEvenPlan(1000+extraCount, limits)
			plans[extraCount] = ComputePlan(previous, Outcome{SelectedCount: 260 + extraCount}, newTestHistogram(740, int64(260+extraCount)), limits)
			plans[extraCount].CoveredCount = 0 // Appointments depend only on whether it exceeds CohortSize.
		}
		require.Equal(t, hasSecretCounts, plans[0] == plans[1], "%+v", plans)
	}
}

func TestRateIsPreciseForASmallCohortOfALargeStudy(t *testing.T) {
	plan := ComputePlan(Plan{}, Outcome{}, newTestHistogram(largePatientCount), Limits{CohortSize: 10})
	require.InEpsilon(t, 10.0/largePatientCount, plan.Rate.toFloat(), 0.002)
}

func BenchmarkComputePlanOfALargeStudy(b *testing.B) {
	turnCounts := make([]uint32, largePatientCount)
	for i := range turnCounts {
		turnCounts[i] = uint32(i) * 0x9e3779b9 >> 29
	}
	for b.Loop() {
		histogram := NewHistogram(Plan{})
		for i, turnCount := range turnCounts {
			histogram.AddPatient(turnCount, i%32 == 0)
		}
		ComputePlan(Plan{}, Outcome{}, histogram, Limits{CohortSize: largePatientCount / 32})
	}
}

func TestGrowingCohortNeedsARecallOnlyIfTheArrivalsWouldNotFillIt(t *testing.T) {
	previous := ComputeEvenPlan(10_000, Limits{CohortSize: 1000, FullCohortSize: 3000})
	for surplusCount, needsFullRecall := range map[int]bool{200: true, 700: true, 800: false} {
		plan := ComputePlan(previous, Outcome{SelectedCount: 1000, SurplusCount: surplusCount}, newTestHistogram(10_000), Limits{CohortSize: 1500, FullCohortSize: 3000})
		require.Equal(t, needsFullRecall, plan.NeedsFullRecall, "surplusCount %d", surplusCount)
	}
}

func TestOnlyALargeLossOrAShortageNeedsAFullRecall(t *testing.T) {
	limits := Limits{CohortSize: 3000}
	previous := ComputeEvenPlan(10_000, limits)
	for _, c := range []struct {
		patientCount                 int64
		surplusCount                 int
		isShrinking, needsFullRecall bool
	}{{9800, 555, false, false}, {9800, 0, false, false}, {9400, 555, true, false}, {9400, 0, true, true}, {9000, 555, true, true}} {
		plan := ComputePlan(previous, Outcome{SelectedCount: 3000, SurplusCount: c.surplusCount}, newTestHistogram(c.patientCount), limits)
		require.Equal(t, c.isShrinking, plan.IsShrinking, "%+v", c)
		require.Equal(t, c.needsFullRecall, plan.NeedsFullRecall, "%+v", c)
	}
}
