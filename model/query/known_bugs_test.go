package query

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The three columns are the body mass index, glucose and systolic pressure, under wide ranges.
func TestKnownBugPrivateIntervalOfAColumnNearTheNoiseMissesTheTruth(t *testing.T) {
	const patientCount = 3000
	means, deviations, slopes := []float64{27, 100, 125}, []float64{4, 15, 15}, []float64{0.12, 0.05, 0.02}
	regression := &Regression{RecordLimit: oneRecord, Outcome: eventOutcome, Start: []float64{0, 0.3, 0.1, 0.1}}
	for i, bounds := range []Range{{10, 80}, {20, 600}, {60, 260}} {
		regression.Predictors = append(regression.Predictors, NewVariable(Column{Name: string(rune('a' + i)), Range: bounds}))
	}
	regression.ChooseGains(Assumptions{PatientCount: patientCount, NoiseDeviation: defaultNoise})
	var shown coverage
	for seed := range uint64(200) {
		random, records := rand.New(rand.NewPCG(seed, 8)), make([][]float64, patientCount)
		for i := range records {
			record, logOdds := make([]float64, len(slopes)+1), -1.0
			for j, slope := range slopes {
				difference := deviations[j] * random.NormFloat64()
				record[j], logOdds = means[j]+difference, logOdds+slope*difference
			}
			if records[i] = record; random.Float64() < 1/(1+math.Exp(-logOdds)) {
				record[len(slopes)] = 1
			}
		}
		report, _ := publishSums(t, regression, removeRecordWeight(regression, regression.sumRecords(records), patientCount), patientCount, defaultNoise, random)
		for i, coefficient := range report.Fit.Coefficients[1:] {
			if coefficient.Interval != nil && report.Fit.HasConverged {
				shown.addInterval(coefficient.Interval, slopes[i])
			}
		}
	}
	t.Logf("%+v", shown)
	require.Greater(t, shown.hitCount, 0.85*shown.totalCount)
	require.Less(t, shown.hitCount, 0.92*shown.totalCount, "if the intervals now cover the truth, update wide-range-narrows-private-interval.md")
}
