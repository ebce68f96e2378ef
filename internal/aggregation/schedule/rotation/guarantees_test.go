package rotation

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// arrival is a check-in at an arbitrary time. A failed server or an absent device is a missing arrival.
type arrival struct {
	patientIndex int
	timeMs       int64
}

// roundRecord holds the ledger state at a round's opening, and the round's arrivals and selections.
type roundRecord struct {
	Round
	previous        Plan
	previousOutcome Outcome
	limits          Limits
	// patients are the covered ones, and wasSelected tells whom the previous round selected.
	patients             []Patient
	wasSelected          map[int]bool
	arrivals, selections []arrival
	isSelected           map[int]bool
}

func (r *roundRecord) computePlan(patientIndexes []int) Plan {
	histogram := NewHistogram(r.previous)
	for _, index := range patientIndexes {
		histogram.AddPatient(r.patients[index].TurnCount, r.wasSelected[index])
	}
	return ComputePlan(r.previous, r.previousOutcome, histogram, r.limits)
}

func (r *roundRecord) listPatientIndexes() (indexes []int) {
	for index := range r.patients {
		indexes = append(indexes, index)
	}
	return indexes
}

// getLead computes a lead in turns without Plan.GetLead.
func (r *roundRecord) getLead(a arrival) float64 {
	patient := r.patients[a.patientIndex]
	return float64(max(patient.TurnCount, r.MinTurnCount)) + float64(patient.Index*0x9e3779b9>>2)/(1<<30) - r.Level.toFloat()
}

func (r *roundRecord) isAfterWindow(a arrival) bool { return a.timeMs >= r.OpenMs+r.GetWindowMs() }

// isWithinLimit restates the limit at the arrival's time. It is conservative by 1 ms while the limit rises.
func (r *roundRecord) isWithinLimit(a arrival) bool {
	if r.HasLongWindow || r.isAfterWindow(a) {
		return r.getLead(a) <= 1
	}
	progress := float64(a.timeMs-1-r.OpenMs) / float64(r.GetWindowMs())
	return r.getLead(a) <= 0.5+2.5*max(progress-0.8, 0)
}

// admitArrivals draws the round's arrivals, and selects the admitted ones while quota remains.
func (r *roundRecord) admitArrivals(t *rapid.T) {
	r.arrivals = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) arrival {
		offsetMs := rapid.Int64Range(0, r.GetWindowMs()).Draw(t, "offsetMs")
		if rapid.Bool().Draw(t, "isBeforeWindowEnd") {
			offsetMs = -offsetMs
		}
		return arrival{rapid.IntRange(0, len(r.patients)-1).Draw(t, "patientIndex"), r.OpenMs + r.GetWindowMs() + offsetMs}
	}), rapid.IntRange(0, 30).Draw(t, "minArrivalCount"), 40).Draw(t, "arrivals")
	slices.SortStableFunc(r.arrivals, func(a, b arrival) int { return cmp.Compare(a.timeMs, b.timeMs) })
	r.isSelected = make(map[int]bool)
	for _, a := range r.arrivals {
		if len(r.selections) < int(r.CohortSize) && !r.isSelected[a.patientIndex] && AdmitsPatient(r.Round, r.patients[a.patientIndex], a.timeMs) {
			r.selections, r.isSelected[a.patientIndex] = append(r.selections, a), true
		}
	}
}

// checkEachRound calls check after each round of random histories, with arbitrary arrivals, grants, revocations,
// capacity limits, durations, late openings and aborted rounds. The counts that depend on devices' claims are arbitrary too.
func checkEachRound(t *testing.T, check func(*rapid.T, *roundRecord)) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		var patients []Patient
		var outcome Outcome
		last := &roundRecord{}
		for range 16 {
			coveredCount := rapid.IntRange(1, 24).Draw(t, "coveredCount")
			for len(patients) < coveredCount {
				patients = append(patients, Patient{last.GetInitialTurnCount(), rapid.Uint32().Draw(t, "index")})
			}
			r := &roundRecord{previous: last.Plan, previousOutcome: outcome, patients: slices.Clone(patients[:coveredCount]), wasSelected: last.isSelected}
			r.limits = Limits{rapid.Uint32Range(0, 8).Draw(t, "cohortSize"), 6, 2.3, rapid.Bool().Draw(t, "hasSecretCounts")}
			r.Round = Round{Plan: r.computePlan(r.listPatientIndexes()), DueMs: last.DueMs + last.GetPeriodMs(), DurationMs: rapid.Int64Range(100, 1e7).Draw(t, "durationMs")}
			r.OpenMs = r.DueMs + rapid.Int64Range(0, r.DurationMs).Draw(t, "openDelayMs")
			r.admitArrivals(t)
			check(t, r)
			if !rapid.Bool().Draw(t, "mayAbort") || len(r.selections) == int(r.CohortSize) {
				for index := range r.isSelected {
					patients[index].TurnCount = r.AddTurn(patients[index].TurnCount)
				}
			}
			counts := rapid.SliceOfN(rapid.IntRange(0, len(r.selections)), 2, 2).Draw(t, "counts")
			last, outcome = r, Outcome{len(r.selections), counts[0], counts[1], 20 - rapid.IntRange(0, 20).Draw(t, "surplusDeficit")}
		}
	})
}

func TestOnlyVacancyTurnsRaiseAScoreAboveLevelPlusTwo(t *testing.T) {
	checkEachRound(t, func(t *rapid.T, r *roundRecord) {
		for _, a := range r.selections {
			if mayBeVacancyTurn := r.HasShortage && r.isAfterWindow(a); len(r.patients) > int(r.CohortSize) && !mayBeVacancyTurn {
				require.LessOrEqual(t, r.getLead(a)+1, 2.0, "selection %+v in %+v", a, r.Round)
			}
		}
	})
}

func TestVacancyTurnDisplacesNoPatientWithinTheLimit(t *testing.T) {
	checkEachRound(t, func(t *rapid.T, r *roundRecord) {
		if !slices.ContainsFunc(r.selections, func(a arrival) bool { return r.getLead(a) > 1 }) {
			return
		}
		for _, a := range r.arrivals {
			if !r.isAfterWindow(a) && r.isWithinLimit(a) {
				require.True(t, r.isSelected[a.patientIndex], "arrival %+v in %+v", a, r.Round)
			}
		}
	})
}

func TestRoundFillsIfEnoughPatientsArrive(t *testing.T) {
	checkEachRound(t, func(t *rapid.T, r *roundRecord) {
		wasShort, isUsable := r.previousOutcome.SelectedCount < int(r.previous.CohortSize), make(map[int]bool)
		for _, a := range r.arrivals {
			if len(r.patients) <= int(r.CohortSize) || r.isWithinLimit(a) || wasShort && r.isAfterWindow(a) {
				isUsable[a.patientIndex] = true
			}
		}
		require.GreaterOrEqual(t, len(r.selections), min(len(isUsable), int(r.CohortSize)), "%+v", r.Round)
	})
}

// copyThroughEncoding fails for a value with pointers, slices or fields of a platform-dependent size.
func copyThroughEncoding[T any](t *rapid.T, value T) (decoded T) {
	encoded, err := binary.Append(nil, binary.BigEndian, value)
	require.NoError(t, err)
	_, err = binary.Decode(encoded, binary.BigEndian, &decoded)
	require.NoError(t, err)
	return decoded
}

func TestServersWithOnlyLedgerStateDecideAlike(t *testing.T) {
	checkEachRound(t, func(t *rapid.T, r *roundRecord) {
		require.Equal(t, r.Plan, r.computePlan(rapid.Permutation(r.listPatientIndexes()).Draw(t, "patientIndexes")))
		require.GreaterOrEqual(t, r.MinTurnCount, r.previous.MinTurnCount)
		require.GreaterOrEqual(t, r.Level, r.previous.Level)
		restored := copyThroughEncoding(t, r.Round)
		for _, a := range slices.Backward(r.selections) {
			checkIn := CheckIn{Patient: r.patients[a.patientIndex], TimeMs: a.timeMs, IsExcluded: true}
			require.True(t, AdmitsPatient(restored, copyThroughEncoding(t, checkIn.Patient), a.timeMs))
			require.Equal(t, ChooseAppointment(r.Round, checkIn), ChooseAppointment(restored, checkIn))
		}
	})
}
