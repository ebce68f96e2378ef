package query

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"
)

// runExactFit repeats a logistic regression without privacy until it converges, for at most 12 rounds.
// listDevices returns the records of each of a round's contributors.
func runExactFit(t *testing.T, predictorCount int, listDevices func() [][][]float64) (fit *Fit) {
	var metadata map[string]string
	for round := 0; round < 12 && (fit == nil || !fit.HasConverged); round++ {
		regression := &Regression{Outcome: eventOutcome}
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

func TestRegressionResultWithoutADeviceCountIsReadable(t *testing.T) {
	p, random := population{200, 0, -1, 0}, rand.New(rand.NewPCG(2, 5))
	regression := p.planRegression(random, 1)
	sums := regression.sumRecords(p.drawRecords(random, trueSlopes))
	sums[len(sums)-1] = 200
	expected, _ := publishSums(t, regression, sums, 200, 0, nil)
	actual, _ := publishSums(t, regression, sums[:len(sums)-1], 200, 0, nil)
	require.Equal(t, expected, actual)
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
