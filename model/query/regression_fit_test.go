package query

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// runExactFit repeats a logistic regression without privacy until it converges, for at most 12 rounds.
// listDevices returns the records of each of a round's contributors.
func runExactFit(t *testing.T, predictorCount int, listDevices func() [][][]float64) *Fit {
	return runDesignFit(t, Regression{}, predictorCount, listDevices)
}

// runDesignFit is runExactFit with the FollowUp and the RecordLimit of design.
func runDesignFit(t *testing.T, design Regression, predictorCount int, listDevices func() [][][]float64) (fit *Fit) {
	var metadata map[string]string
	for round := 0; round < 12 && (fit == nil || !fit.HasConverged); round++ {
		regression := &Regression{Outcome: eventOutcome, FollowUp: design.FollowUp, RecordLimit: design.RecordLimit}
		for i := range predictorCount {
			regression.Predictors = append(regression.Predictors, NewVariable(Column{Name: string(rune('a' + i)), Range: Range{-3, 3}}))
		}
		regression.ContinueFit(metadata)
		regression.ChooseGains(Assumptions{})
		sums, devices := make([]float64, regression.CountValues()), listDevices()
		for _, records := range devices {
			floats.Add(sums, regression.sumRecords(records))
		}
		var report *Report
		report, metadata = publishSums(t, regression, sums, len(devices), 0, nil)
		fit = report.Fit
	}
	return fit
}

func fitAllDevices(t *testing.T, predictorCount int, devices [][][]float64) *Fit {
	return runExactFit(t, predictorCount, func() [][][]float64 { return devices })
}

func drawDevices(random *rand.Rand, patientCount int) [][][]float64 {
	return slices.Collect(slices.Chunk(population{patientCount, 0, -1, 0}.drawRecords(random, trueSlopes), 1))
}

func TestDevicesWithoutACompleteRecordDoNotChangeTheStandardErrors(t *testing.T) {
	devices := drawDevices(rand.New(rand.NewPCG(1, 5)), 100)
	for i, records := range devices {
		devices[i] = slices.Repeat(records, 4)
	}
	expected := fitAllDevices(t, len(trueSlopes), devices)
	require.True(t, expected.IsClustered)
	require.Equal(t, expected, fitAllDevices(t, len(trueSlopes), append(devices, make([][][]float64, 350)...)))
}

func TestRegressionVersion1IsReadableButNotAnswered(t *testing.T) {
	p, random := population{200, 0, -1, 0}, rand.New(rand.NewPCG(2, 5))
	regression := p.planRegression(random, 1)
	sums := regression.sumRecords(p.drawRecords(random, trueSlopes))
	countIndex := len(sums) - regression.countMoments() - 1
	sums[countIndex] = 200
	expected, metadata := publishSums(t, regression, sums, 200, 0, nil)
	for _, valueCount := range []int{countIndex, countIndex + 1} {
		stored, err := tensor.ParseQueryResult(metadata[tensor.QueryResultKey])
		require.NoError(t, err)
		stored.Kind, stored.Sums = kindRegressionVersion1, stored.Sums[:valueCount]
		encoded, err := json.Marshal(stored)
		require.NoError(t, err)
		definition, result, err := parseResult(string(encoded))
		require.NoError(t, err)
		require.Equal(t, expected.Fit, newReport(definition, result).Fit)
		_, err = ParseDefinition(stored.Kind, stored.Definition, valueCount)
		require.ErrorContains(t, err, "does not know", "a device must not answer version 1")
	}
}

// The reference fit has the same column at a scale of 1, and continues after it has converged.
func TestFitOfASkewedOrBadlyScaledColumnIsExact(t *testing.T) {
	for _, test := range []struct{ offset, scale float64 }{{-2.9, 0.06}, {0, 1e-8}, {1, 1e-8}, {0, 1e7}} {
		for seed := range uint64(5) {
			random := rand.New(rand.NewPCG(seed, 12))
			var records, scaledRecords [][]float64
			for range 1000 {
				x, z := random.NormFloat64(), math.Exp(1.2*random.NormFloat64())
				event := drawEvent(random, -2.5+0.5*x-0.5*z)
				records, scaledRecords = append(records, []float64{x, z, event}), append(scaledRecords, []float64{x, test.offset + test.scale*z, event})
			}
			reference := &Regression{Outcome: eventOutcome, Predictors: slices.Repeat([]Variable{NewVariable(Column{Range: Range{-3, 3}})}, 2)}
			reference.ChooseGains(Assumptions{})
			var solved *newtonStep
			for range 50 {
				sums := make([]noisySum, reference.CountValues())
				for i, value := range reference.sumRecords(records) {
					sums[i].value = value
				}
				solved = reference.solveSums(sums[0], sums[1:])
				reference.addStep(solved.step, nil)
			}
			fit := fitAllDevices(t, 2, slices.Collect(slices.Chunk(scaledRecords, 1)))
			require.True(t, fit.HasConverged && !fit.IsSeparated, "%v, seed %d", test, seed)
			for i, scale := range []float64{1, test.scale} {
				coefficient, deviation := fit.Coefficients[1+i], math.Sqrt(solved.inverse.At(1+i, 1+i))
				require.NotNil(t, coefficient.Interval, "%v, seed %d", test, seed)
				require.InDelta(t, reference.Start[1+i], scale*coefficient.Value, 0.01*deviation, "%v, seed %d", test, seed)
				require.InEpsilon(t, deviation, scale**coefficient.StandardError, 0.05, "%v, seed %d", test, seed)
			}
		}
	}
}

// Neither the reference nor the first indicator has an event, so the difference of the two has no estimate.
func TestCategoryThatDivergesWithItsReferenceHasNoEstimate(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 13))
		devices := make([][][]float64, 300)
		for i := range devices {
			if devices[i] = [][]float64{{0, 1, drawEvent(random, -1)}}; i < 60 {
				devices[i] = [][]float64{{float64(i % 2), 0, 0}}
			}
		}
		fit := runExactFit(t, 2, func() [][][]float64 {
			random.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
			return devices[:270]
		})
		require.True(t, fit.IsSeparated, seed)
		require.Nil(t, fit.Coefficients[1].Interval, seed)
	}
}

func TestFitConvergesIfTheContributorsDifferBetweenRounds(t *testing.T) {
	for seed := range uint64(10) {
		for _, cohortSize := range []int{990, 900, 500} {
			random := rand.New(rand.NewPCG(seed, 6))
			devices := drawDevices(random, 1000)
			fit := runExactFit(t, len(trueSlopes), func() [][][]float64 {
				random.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
				return devices[:cohortSize]
			})
			require.True(t, fit.HasConverged && !fit.IsSeparated, "seed %d, cohort %d", seed, cohortSize)
			for i, pooled := range fitAllDevices(t, len(trueSlopes), devices[:cohortSize]).Coefficients {
				require.InDelta(t, pooled.Value, fit.Coefficients[i].Value, 0.5**pooled.StandardError)
			}
		}
	}
}

func TestSeparatedCoefficientsHaveNoEstimate(t *testing.T) {
	for _, eventCount := range []int{0, 1} {
		devices := drawDevices(rand.New(rand.NewPCG(3, 5)), 300)
		for i, records := range devices {
			if records[0][4] = 0; i < 15 {
				records[0][4], records[0][5] = 1, float64(min(max(eventCount-i, 0), 1))
			}
		}
		fit := fitAllDevices(t, len(trueSlopes), devices)
		require.True(t, fit.HasConverged)
		require.Equal(t, eventCount == 0, fit.IsSeparated)
		for i, coefficient := range fit.Coefficients {
			require.Equal(t, eventCount == 0 && i == 5, coefficient.Interval == nil, coefficient.Name)
		}
	}
	for _, outcomes := range [][]float64{{0, 0, 1, 1}, {0, 0, 0, 0}} {
		fit := fitAllDevices(t, 1, [][][]float64{{{-2, outcomes[0]}}, {{-1, outcomes[1]}}, {{1, outcomes[2]}}, {{2, outcomes[3]}}})
		require.True(t, fit.IsSeparated, outcomes)
		require.Nil(t, fit.Coefficients[1].Interval, outcomes)
	}
}

func TestPrivateSlopeOfAColumnThatFillsLittleOfItsRangeIsWithheld(t *testing.T) {
	const patientCount, seedCount, slope = 3000, 100, 1.5
	regression := &Regression{RecordLimit: oneRecord, Outcome: eventOutcome, Start: []float64{0, 0.5, 0.3}, Predictors: []Variable{
		NewVariable(Column{Name: "age", Range: Range{20, 100}}), NewVariable(Column{Name: "creatinine", Range: Range{0, 15}}),
	}}
	regression.ChooseGains(Assumptions{PatientCount: patientCount, NoiseDeviation: defaultNoise})
	var creatinine coverage
	for seed := range uint64(seedCount) {
		random, records := rand.New(rand.NewPCG(seed, 7)), make([][]float64, patientCount)
		for i := range records {
			record := []float64{60 + 12*random.NormFloat64(), math.Exp(0.3 * random.NormFloat64()), 0}
			if records[i] = record; random.Float64() < 1/(1+math.Exp(4.9-0.04*record[0]-slope*record[1])) {
				record[2] = 1
			}
		}
		report, _ := publishSums(t, regression, removeRecordWeight(regression, regression.sumRecords(records), patientCount), patientCount, defaultNoise, random)
		require.NotNil(t, report.Fit.Coefficients[1].Interval, "expected an interval for age")
		if interval := report.Fit.Coefficients[2].Interval; interval != nil {
			creatinine.addInterval(interval, slope)
		}
	}
	require.LessOrEqual(t, creatinine.totalCount-creatinine.hitCount, 0.05*seedCount)
}

// The three columns are the body mass index, glucose and systolic pressure, under wide ranges.
func TestPrivateIntervalOfAColumnNearTheNoiseCoversTheTruth(t *testing.T) {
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
	require.Positive(t, shown.totalCount)
	require.GreaterOrEqual(t, shown.hitCount, 0.95*shown.totalCount)
}

// runPrivateFits publishes one round of regression for each of 60 populations.
func runPrivateFits(t *testing.T, regression *Regression, patientCount int, drawRecord func(*rand.Rand) []float64) (fits []*Fit) {
	regression.RecordLimit = oneRecord
	regression.ChooseGains(Assumptions{PatientCount: float64(patientCount), NoiseDeviation: defaultNoise})
	for seed := range uint64(60) {
		random, records := rand.New(rand.NewPCG(seed, 9)), make([][]float64, patientCount)
		for i := range records {
			records[i] = drawRecord(random)
		}
		report, _ := publishSums(t, regression, removeRecordWeight(regression, regression.sumRecords(records), patientCount), patientCount, defaultNoise, random)
		fits = append(fits, report.Fit)
	}
	return fits
}

func drawEvent(random *rand.Rand, logOdds float64) float64 {
	return math.Floor(random.Float64() + 1/(1+math.Exp(-logOdds)))
}

// countMisses counts the intervals of the first predictor.
func countMisses(fits []*Fit, truth float64) (missCount, shownCount int) {
	var shown coverage
	for _, fit := range fits {
		if interval := fit.Coefficients[1].Interval; interval != nil {
			shown.addInterval(interval, truth)
		}
	}
	return int(shown.totalCount - shown.hitCount), int(shown.totalCount)
}

func TestPrivateIntervalAllowsForANarrowConfounder(t *testing.T) {
	regression := &Regression{Outcome: eventOutcome, Start: []float64{0, 0.8, 0.3}, Predictors: []Variable{
		NewVariable(Column{Name: "age", Range: Range{20, 100}}), NewVariable(Column{Name: "creatinine", Range: Range{0, 15}}),
	}}
	fits := runPrivateFits(t, regression, 3000, func(random *rand.Rand) []float64 {
		common := random.NormFloat64()
		age, creatinine := 60+12*common, math.Exp(0.3*(0.6*common+0.8*random.NormFloat64()))
		return []float64{age, creatinine, drawEvent(random, -4.9+0.04*age+1.5*creatinine)}
	})
	missCount, shownCount := countMisses(fits, 0.04)
	require.Equal(t, len(fits), shownCount)
	require.LessOrEqual(t, missCount, 3)
	require.Contains(t, fits[0].listNotes()[1], `"creatinine" fills too little of its range`)
}

func TestPrivateLinearFitOfASkewedOutcomeCoversTheDifferenceOfTheMeans(t *testing.T) {
	regression := &Regression{
		Outcome: NewVariable(Column{Name: "cost", Range: Range{0, 100}}), Start: []float64{-2.85, 0.04},
		Predictors: []Variable{NewVariable(Column{Name: "treated", Categories: []string{"no", "yes"}})},
	}
	fits := runPrivateFits(t, regression, 20_000, func(random *rand.Rand) []float64 {
		treated := float64(random.IntN(2))
		return []float64{treated, (1 + treated) * math.Exp(random.NormFloat64())}
	})
	missCount, shownCount := countMisses(fits, math.Exp(0.5))
	require.Equal(t, len(fits), shownCount)
	require.LessOrEqual(t, missCount, 6)
	require.Contains(t, fits[0].listNotes(), "The outcome is clamped to the range 0 to 100.")
}

func TestPrivateIntervalOfAStrongCategoryIsWithheldOrCoversTheTruth(t *testing.T) {
	for _, sign := range []float64{-1, 1} {
		for _, effect := range []float64{2.3, 4, 100} {
			predictor := Variable{Name: "exposed", Categories: []string{"no", "yes"}, Centers: []float64{0.1}, Scales: []float64{0.3}}
			start := sign * min(0.8*effect, 2.8)
			regression := &Regression{Outcome: eventOutcome, Predictors: []Variable{predictor}, Start: []float64{sign + 0.1*start, 0.3 * start}}
			fits := runPrivateFits(t, regression, 10_000, func(random *rand.Rand) []float64 {
				exposed := math.Floor(random.Float64() + 0.1)
				return []float64{exposed, drawEvent(random, sign*(1+effect*exposed))}
			})
			missCount, shownCount := countMisses(fits, sign*effect)
			t.Log(sign*effect, missCount, shownCount)
			require.LessOrEqual(t, missCount, 6, sign*effect)
			require.Equal(t, effect < 3, shownCount > len(fits)/2, sign*effect)
		}
	}
}

func TestSeparationIsFoundIfTheContributorsDifferBetweenRounds(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 10))
		devices := drawDevices(random, 400)
		for i, records := range devices {
			if records[0][4] = 0; i < 20 {
				records[0][4], records[0][5] = 1, 0
			}
		}
		fit := runExactFit(t, len(trueSlopes), func() [][][]float64 {
			random.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
			return devices[:380]
		})
		require.True(t, fit.IsSeparated, seed)
		for i, coefficient := range fit.Coefficients {
			require.Equal(t, i == 5, coefficient.Interval == nil, "seed %d, %s", seed, coefficient.Name)
		}
	}
}

// A cohort of half the patients alternates between the same two halves. Their optima are rarely too far apart for one step from between them.
func TestFitConvergesIfTwoCohortsAlternate(t *testing.T) {
	var convergedCount int
	for seed := range uint64(40) {
		devices := drawDevices(rand.New(rand.NewPCG(seed, 11)), 800)
		cohort, other := devices[:400], devices[400:]
		fit := runExactFit(t, len(trueSlopes), func() [][][]float64 {
			cohort, other = other, cohort
			return cohort
		})
		if require.False(t, fit.IsSeparated, seed); !fit.HasConverged {
			continue
		}
		convergedCount++
		for i, pooled := range fitAllDevices(t, len(trueSlopes), cohort).Coefficients {
			require.InDelta(t, pooled.Value, fit.Coefficients[i].Value, 0.5**pooled.StandardError, seed)
		}
	}
	t.Log(convergedCount, "fits converged")
	require.GreaterOrEqual(t, convergedCount, 34)
}

// hasFiniteSeparatedInterval fits a category without an event, at a dropout of 30%.
func hasFiniteSeparatedInterval(t *testing.T, seed uint64) bool {
	random := rand.New(rand.NewPCG(seed, 10))
	devices := drawDevices(random, 400)
	for i, records := range devices {
		if records[0][4] = 0; i < 20 {
			records[0][4], records[0][5] = 1, 0
		}
	}
	fit := runExactFit(t, len(trueSlopes), func() [][][]float64 {
		random.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
		return devices[:280]
	})
	return fit.HasConverged && fit.Coefficients[5].Interval != nil
}

func TestSeparatedFitHasNoFiniteIntervalAtADropoutOf30Percent(t *testing.T) {
	for seed := range uint64(60) {
		require.False(t, hasFiniteSeparatedInterval(t, seed), seed)
	}
}
