package devicecount

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const stateNotEligible = fedfencev1.DeviceState_DEVICE_STATE_NOT_ELIGIBLE

func newReport(state fedfencev1.DeviceState, column string, randomness uint64) *fedfencev1.DeviceReport {
	return &fedfencev1.DeviceReport{Status: &fedfencev1.DeviceStatus{State: state, Column: column}, Randomness: randomness}
}

func addPatients(tally *Tally, count int, state fedfencev1.DeviceState, column string, random *rand.Rand) {
	for range count {
		tally.AddPatient([]*fedfencev1.DeviceReport{newReport(state, column, random.Uint64())})
	}
}

func TestCountsAreRoundedUpAndNameOnlyColumnsOfTheTerms(t *testing.T) {
	tally, random := NewTally([]string{"age", "qtc"}), rand.New(rand.NewPCG(1, 1))
	addPatients(tally, 11, stateMissing, "qtc", random)
	addPatients(tally, 1, stateMissing, "removed_column", random)
	tally.AddPatient([]*fedfencev1.DeviceReport{newReport(stateNotEligible, "", 0), newReport(stateReady, "", 0)})
	require.EqualExportedValues(t, []*fedfencev1.DeviceCount{{Value: 10}, {State: stateMissing, Value: 10}, {State: stateMissing, Column: "qtc", Value: 20}},
		tally.ListRoundedCounts(14))
}

func TestEstimatesFindRealReasonsWithinTheirMargin(t *testing.T) {
	const seedCount = 200
	outsideCount := 0
	for seed := range uint64(seedCount) {
		tally, random := NewTally([]string{"age", "qtc"}), rand.New(rand.NewPCG(seed, 2))
		addPatients(tally, 500, stateReady, "", random)
		addPatients(tally, 200, stateMissing, "qtc", random)
		counts := tally.ListEstimates()
		require.Len(t, counts, 1)
		require.Equal(t, "qtc", counts[0].Column)
		if counts[0].Value+counts[0].Margin < 200 || counts[0].Value > 200+counts[0].Margin {
			outsideCount++
		}
	}
	require.Less(t, outsideCount, seedCount/20)
}

func TestEveryEstimateIsPossibleUnderEitherStatusOfTheLatestPatient(t *testing.T) {
	changeCount := 0
	for earlierCount := range 100 {
		listOutputs := func(state fedfencev1.DeviceState) map[string]bool {
			outputs := map[string]bool{}
			for randomness := range uint64(40) {
				tally := NewTally([]string{"qtc"})
				addPatients(tally, earlierCount, stateNotEligible, "", rand.New(rand.NewPCG(3, 3)))
				tally.AddPatient([]*fedfencev1.DeviceReport{newReport(state, "", randomness)})
				outputs[fmt.Sprint(tally.ListEstimates())] = true
			}
			return outputs
		}
		outputs := listOutputs(stateReady)
		require.Equal(t, outputs, listOutputs(stateNotEligible))
		changeCount += len(outputs) - 1
	}
	require.Positive(t, changeCount)
}

// measureRiseRatio returns how much more often a new patient with status raises its estimate than a ready one does.
// A researcher who recruits one patient at a time sees each such rise.
func measureRiseRatio(status reason) float64 {
	var columns []string
	for index := range 30 {
		columns = append(columns, fmt.Sprintf("column_%02d", index))
	}
	tally, random, riseCounts := NewTally(columns), rand.New(rand.NewPCG(4, 4)), map[reason]float64{}
	addPatients(tally, 200, status.state, status.column, random)
	getEstimate := func() uint32 {
		counts := tally.ListEstimates()
		return counts[slices.IndexFunc(counts, func(count *fedfencev1.DeviceCount) bool { return reason{count.State, count.Column} == status })].Value
	}
	for range 20_000 {
		for _, added := range []reason{status, {state: stateReady}} {
			previous := getEstimate()
			if addPatients(tally, 1, added.state, added.column, random); getEstimate() > previous {
				riseCounts[added]++
			}
		}
	}
	return riseCounts[status] / riseCounts[reason{state: stateReady}]
}

func TestRiseOfAnEstimateHasBoundedOddsForAnyNumberOfColumns(t *testing.T) {
	require.Less(t, measureRiseRatio(reason{stateMissing, "column_00"}), 4.0)
	require.Less(t, measureRiseRatio(reason{state: stateNotEligible}), 4.0)
}

func TestKnownBugRiseOfAnEstimateSuggestsThatTheLatestPatientIsIneligible(t *testing.T) {
	require.Greater(t, measureRiseRatio(reason{state: stateNotEligible}), 3.0, "if the odds are now lower, update device-counts-suggest-eligibility.md")
}
