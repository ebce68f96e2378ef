package query

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// defaultNoise is the deviation of a round at the default budget.
const defaultNoise = 8.1

var (
	eventOutcome = Variable{Name: "event", Categories: []string{"0", "1"}}
	oneRecord    = RecordLimit{MaxRecordCount: 1}
)

// publishSums adds noise to the sum of the devices' vectors, and returns the report and the metadata of that version.
func publishSums(t *testing.T, definition Definition, sums []float64, deviceCount int, noise float64, random *rand.Rand) (*Report, map[string]string) {
	encoded, err := EncodeDefinition(definition)
	require.NoError(t, err)
	result := tensor.QueryResult{Kind: encoded.GetKind(), Definition: encoded.GetDefinition(), ContributorCount: uint64(deviceCount), NoiseDeviation: noise}
	for _, sum := range sums {
		if noise > 0 {
			sum += noise * random.NormFloat64()
		}
		result.Sums = append(result.Sums, tensor.FixedWidthFloat(sum))
	}
	text, err := json.Marshal(result)
	require.NoError(t, err)
	metadata := map[string]string{tensor.QueryResultKey: string(text)}
	parsed, result, err := parseVersionResult(metadata)
	require.NoError(t, err)
	report := newReport(parsed, result)
	_, err = json.Marshal(report)
	require.NoError(t, err)
	return report, metadata
}

// sumRecords gives each device one record. The vector of all records, without their weight, is the sum of those devices' vectors.
func sumRecords(t *testing.T, definition RecordDefinition, cellsByColumn map[string][]string) []float64 {
	values, err := definition.ComputeValues(cellsByColumn)
	require.NoError(t, err)
	return removeRecordWeight(definition, values, len(cellsByColumn["event"]))
}

func removeRecordWeight(definition Definition, values []float64, recordCount int) []float64 {
	return scaleValues(values, max(1, float64(definition.getRecordLimit().MaxRecordCount)*float64(recordCount)))
}

// population has standard normal predictors. With intervalCount it has constant proportional hazards and uniform censoring, and otherwise a logistic outcome.
type population struct {
	patientCount, intervalCount int
	intercept, noise            float64
}

var trueSlopes = []float64{0.9, 0.6, 0.4, 0.3, 0}

// drawRecords returns the predictors, the event and the time of each patient.
func (p population) drawRecords(random *rand.Rand, slopes []float64) [][]float64 {
	values := make([]float64, 0, p.patientCount*(len(slopes)+2))
	for range p.patientCount {
		predictor, event := p.intercept, 0.0
		for _, slope := range slopes {
			value := math.Round(100*random.NormFloat64()) / 100
			values, predictor = append(values, value), predictor+slope*value
		}
		time, censoringTime := random.ExpFloat64()/math.Exp(predictor), 3*float64(p.intervalCount)*random.Float64()
		if p.intervalCount > 0 && time < censoringTime || p.intervalCount == 0 && random.Float64() < 1/(1+math.Exp(-predictor)) {
			event = 1
		}
		values = append(values, event, math.Round(1000*min(time, censoringTime))/1000)
	}
	return slices.AppendSeq(make([][]float64, 0, p.patientCount), slices.Chunk(values, len(slopes)+2))
}

func (p population) drawCells(random *rand.Rand, slopes []float64) map[string][]string {
	var names []string
	for i := range slopes {
		names = append(names, "x"+strconv.Itoa(i))
	}
	names = append(names, "event", "time")
	cellsByColumn := map[string][]string{}
	for _, record := range p.drawRecords(random, slopes) {
		for i, name := range names {
			cellsByColumn[name] = append(cellsByColumn[name], strconv.FormatFloat(record[i], 'f', -1, 64))
		}
	}
	return cellsByColumn
}

func (p population) buildFollowUp() *FollowUp {
	if p.intervalCount == 0 {
		return nil
	}
	return &FollowUp{TimeColumn: "time", IntervalEnds: floats.Span(make([]float64, p.intervalCount), 1, float64(p.intervalCount))}
}

// planRegression starts at the true coefficients times shrinkage, with the error of a private training.
func (p population) planRegression(random *rand.Rand, shrinkage float64) *Regression {
	const trainingError = 0.08
	r := &Regression{Outcome: eventOutcome, FollowUp: p.buildFollowUp()}
	for range r.countIntercepts() {
		r.Start = append(r.Start, shrinkage*p.intercept+trainingError*random.NormFloat64())
	}
	for i, slope := range trueSlopes {
		r.Predictors = append(r.Predictors, NewVariable(Column{Name: "x" + strconv.Itoa(i), Range: Range{-3, 3}}))
		r.Start = append(r.Start, shrinkage*slope+trainingError*random.NormFloat64())
	}
	if p.noise > 0 {
		r.RecordLimit = oneRecord
	}
	r.ChooseGains(Assumptions{PatientCount: float64(p.patientCount), NoiseDeviation: p.noise})
	return r
}

// coverage counts a withheld interval as a miss.
type coverage struct{ hitCount, totalCount, widthSum float64 }

func (c *coverage) addInterval(interval *Interval, truth float64) {
	if c.totalCount++; interval != nil {
		if c.widthSum += interval.Upper - interval.Lower; interval.Lower <= truth && truth <= interval.Upper {
			c.hitCount++
		}
	}
}

func TestIntervalsCoverTheTruth(t *testing.T) {
	testprogram.SkipUnlessLong(t)
	t.Parallel()
	for name, p := range map[string]population{
		"odds, 25% of 2,000":      {2000, 0, -1.4, defaultNoise},
		"odds, 25% of 20,000":     {20_000, 0, -1.4, defaultNoise},
		"odds, 0.5% of 20,000":    {20_000, 0, -5.99, defaultNoise},
		"hazards, 25% of 2,000":   {2000, 4, -2.9, defaultNoise},
		"hazards, 25% of 20,000":  {20_000, 4, -2.9, defaultNoise},
		"hazards, 0.5% of 20,000": {20_000, 4, -7.2, defaultNoise},
		"hazards without privacy": {2000, 4, -2.9, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const seedCount = 1000
			var ratios, survival coverage
			var convergedCount int
			for seed := range uint64(seedCount) {
				random := rand.New(rand.NewPCG(seed, 1))
				regression, records := p.planRegression(random, 1), p.drawRecords(random, trueSlopes)
				report, _ := publishSums(t, regression, removeRecordWeight(regression, regression.sumRecords(records), len(records)), p.patientCount, p.noise, random)
				for i, coefficient := range report.Fit.Coefficients[len(report.Fit.Coefficients)-len(trueSlopes):] {
					ratios.addInterval(coefficient.Interval, trueSlopes[i])
				}
				if report.Fit.HasConverged {
					convergedCount++
				}
				if p.intervalCount > 0 {
					curve := &Survival{RecordLimit: regression.RecordLimit, FollowUp: *p.buildFollowUp(), Outcome: eventOutcome}
					for i := range records {
						records[i] = records[i][len(trueSlopes):]
					}
					report, _ = publishSums(t, curve, removeRecordWeight(curve, curve.sumRecords(records, nil), len(records)), p.patientCount, p.noise, random)
					for _, point := range report.Curves[0].Points {
						survival.addInterval(point.Survival, p.computeSurvival(point.Time))
					}
				}
			}
			t.Logf("%d fits converged", convergedCount)
			for name, c := range map[string]coverage{"coefficients": ratios, "survival": survival} {
				if c.totalCount > 0 {
					t.Logf("%s: coverage %.3f, mean margin %.3g", name, c.hitCount/c.totalCount, c.widthSum/c.totalCount/2)
					assert.InDelta(t, 0.955, c.hitCount/c.totalCount, 0.025, name)
				}
			}
		})
	}
}

// computeSurvival integrates over the normal distribution of the linear predictor.
func (p population) computeSurvival(time float64) (survival float64) {
	const step = 0.05
	for z := -7.0; z < 7; z += step {
		survival += step * math.Exp(-z*z/2-time*math.Exp(p.intercept+z*floats.Norm(trueSlopes, 2))) / math.Sqrt(2*math.Pi)
	}
	return survival
}

func TestIntervalsOfASmallCohortAreWithheldOrCoverTheTruth(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	for _, p := range []population{{600, 0, -1.4, defaultNoise}, {1000, 0, -3.5, defaultNoise}, {800, 4, -2.9, defaultNoise}} {
		var shown coverage
		for seed := range uint64(100) {
			random := rand.New(rand.NewPCG(seed, 2))
			regression := p.planRegression(random, 0.7)
			report, _ := publishSums(t, regression, sumRecords(t, regression, p.drawCells(random, trueSlopes)), p.patientCount, p.noise, random)
			for i, coefficient := range report.Fit.Coefficients[len(report.Fit.Coefficients)-len(trueSlopes):] {
				if coefficient.Interval != nil && report.Fit.HasConverged {
					shown.addInterval(coefficient.Interval, trueSlopes[i])
				}
			}
		}
		t.Logf("%v: %+v", p, shown)
		assert.Positive(t, shown.totalCount, p)
		assert.GreaterOrEqual(t, shown.hitCount, 0.92*shown.totalCount, p)
	}
}

func TestPrivateFitFromAFarStartSaysSoAndContinues(t *testing.T) {
	p, random := population{20_000, 0, -3.5, defaultNoise}, rand.New(rand.NewPCG(1, 1))
	cellsByColumn, metadata := p.drawCells(random, trueSlopes), map[string]string{}
	var converged []bool
	var report *Report
	for len(converged) < 8 && (report == nil || !report.Fit.HasConverged) {
		regression := p.planRegression(random, 0)
		regression.ContinueFit(metadata)
		regression.ChooseGains(Assumptions{PatientCount: 20_000, NoiseDeviation: p.noise})
		report, metadata = publishSums(t, regression, sumRecords(t, regression, cellsByColumn), p.patientCount, p.noise, random)
		if converged = append(converged, report.Fit.HasConverged); !report.Fit.HasConverged {
			require.Contains(t, report.ListNotes()[0], "NOT converged")
		}
	}
	require.Equal(t, []bool{false, true}, []bool{converged[1], converged[len(converged)-1]})
	for i, coefficient := range report.Fit.Coefficients[1:] {
		require.InDelta(t, trueSlopes[i], coefficient.Value, 3**coefficient.StandardError)
	}
}

func TestSaturatedModelGivesAStartOfZeros(t *testing.T) {
	regression := &Regression{Outcome: eventOutcome, Predictors: []Variable{NewVariable(Column{Name: "x", Range: Range{-3, 3}})}}
	valuesByColumn := DrawValues(regression.Predictors, SyntheticRecordCount)
	for slope, expected := range map[float64][]float64{1.5: {0, 1.5}, 1e9: {0, 0}} {
		var predictions []float64
		for _, value := range valuesByColumn["x"] {
			predictions = append(predictions, 1/(1+math.Exp(-slope*value)))
		}
		regression.FitStart(valuesByColumn, predictions)
		require.InDeltaSlice(t, expected, regression.Start, 1e-6)
	}
}

func TestNoRecordExceedsTheNorm(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for _, p := range []population{{2000, 0, -6, defaultNoise}, {2000, 0, 0, defaultNoise}, {2000, 6, -7, defaultNoise}, {2000, 6, 0, defaultNoise}} {
		regression, linear := p.planRegression(random, 1), population{2000, 0, 0, defaultNoise}.planRegression(random, 1)
		linear.Outcome = NewVariable(Column{Name: "time", Range: Range{0, 3}})
		definitions := []RecordDefinition{regression, linear, &Survival{RecordLimit: oneRecord, FollowUp: FollowUp{"time", []float64{1, 5}}, Outcome: eventOutcome}}
		for range 2000 {
			cellsByColumn := map[string][]string{"event": {strconv.Itoa(random.IntN(2))}, "time": {fmt.Sprintf("%.3f", 8*random.Float64())}}
			for i, scale := 0, math.Pow(10, 3*random.Float64()-1); i < len(trueSlopes); i++ {
				cellsByColumn["x"+strconv.Itoa(i)] = []string{fmt.Sprintf("%.4f", scale*random.NormFloat64())}
			}
			for _, definition := range definitions {
				values, err := definition.ComputeValues(cellsByColumn)
				require.NoError(t, err)
				require.LessOrEqual(t, floats.Norm(values, 2), 1+1e-12)
			}
		}
	}
}

func TestCollinearColumnsHaveNoCoefficients(t *testing.T) {
	p, random := population{500, 0, -1, 0}, rand.New(rand.NewPCG(3, 3))
	regression, cellsByColumn := p.planRegression(random, 1), p.drawCells(random, trueSlopes)
	cellsByColumn["x4"] = cellsByColumn["x3"]
	report, _ := publishSums(t, regression, sumRecords(t, regression, cellsByColumn), p.patientCount, 0, random)
	require.Equal(t, [][2]string{{"odds ratio: x3", "-"}, {"odds ratio: x4", "-"}}, report.ListRows()[5:])
	require.NotNil(t, report.Fit.Coefficients[1].Ratio)
}

func TestRoundWithoutRecordsHasNoIntervals(t *testing.T) {
	for _, noise := range []float64{0, defaultNoise} {
		p, random := population{500, 2, -1, noise}, rand.New(rand.NewPCG(4, 4))
		regression := p.planRegression(random, 1)
		for _, definition := range []Definition{regression, &Survival{RecordLimit: regression.RecordLimit, FollowUp: *p.buildFollowUp(), Outcome: eventOutcome}} {
			shownCount := 0.0
			for range 200 {
				report, _ := publishSums(t, definition, make([]float64, definition.CountValues()), 30, noise, random)
				if report.ListRows()[1][1] != "-" || report.Fit != nil && report.Fit.HasConverged {
					shownCount++
				}
			}
			// Noise alone exceeds its margin in 2.5% of the rounds.
			require.LessOrEqual(t, shownCount, 10*min(noise, 1))
		}
	}
}

func TestRepeatedRecordsOfADeviceDoNotNarrowTheIntervals(t *testing.T) {
	p, random := population{800, 0, -1, 0}, rand.New(rand.NewPCG(5, 5))
	regression, cellsByColumn := p.planRegression(random, 1), p.drawCells(random, trueSlopes)
	single, _ := publishSums(t, regression, sumRecords(t, regression, cellsByColumn), p.patientCount, 0, random)
	sums := make([]float64, regression.CountValues())
	for row := range p.patientCount {
		repeated := map[string][]string{}
		for name, column := range cellsByColumn {
			repeated[name] = []string{column[row], column[row], column[row], column[row]}
		}
		floats.Add(sums, sumRecords(t, regression, repeated))
	}
	report, _ := publishSums(t, regression, sums, p.patientCount, 0, random)
	require.Equal(t, []bool{false, true}, []bool{single.Fit.IsClustered, report.Fit.IsClustered})
	require.InEpsilon(t, *single.Fit.Coefficients[1].StandardError, *report.Fit.Coefficients[1].StandardError, 0.12)
}

func TestPrivateLinearIntervalsCoverTheTruthWithSkewedErrors(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	const patientCount = 2000
	regression := &Regression{RecordLimit: oneRecord, Outcome: NewVariable(Column{Name: "event", Range: Range{-3, 3}}), Start: []float64{0, 0.45}}
	regression.Predictors = []Variable{NewVariable(Column{Name: "x", Range: Range{-3, 3}})}
	regression.ChooseGains(Assumptions{PatientCount: patientCount, NoiseDeviation: defaultNoise})
	var slopes coverage
	for seed := range uint64(400) {
		random, cellsByColumn := rand.New(rand.NewPCG(seed, 3)), map[string][]string{}
		for range patientCount {
			x := random.NormFloat64()
			cellsByColumn["x"] = append(cellsByColumn["x"], strconv.FormatFloat(x, 'f', 4, 64))
			cellsByColumn["event"] = append(cellsByColumn["event"], strconv.FormatFloat(0.5*x+random.ExpFloat64()-1, 'f', 4, 64))
		}
		report, _ := publishSums(t, regression, sumRecords(t, regression, cellsByColumn), patientCount, defaultNoise, random)
		slopes.addInterval(report.Fit.Coefficients[1].Interval, 0.5)
	}
	t.Logf("%+v", slopes)
	require.InDelta(t, 0.955, slopes.hitCount/slopes.totalCount, 0.025)
}

func TestRepeatedRecordsUnderARecordLimitDoNotNarrowTheIntervals(t *testing.T) {
	const copyCount = 4
	p, random := population{2000, 4, -2.9, 0}, rand.New(rand.NewPCG(5, 5))
	regression, cellsByColumn := p.planRegression(random, 1), p.drawCells(random, trueSlopes)
	curve := &Survival{FollowUp: *p.buildFollowUp(), Outcome: eventOutcome}
	var widths [2][]float64
	for i, recordCount := range []uint32{1, copyCount} {
		regression.MaxRecordCount, curve.MaxRecordCount = recordCount, recordCount
		var reports []*Report
		for _, definition := range []RecordDefinition{regression, curve} {
			sums := make([]float64, definition.CountValues())
			for row := range p.patientCount {
				repeated := map[string][]string{}
				for name, column := range cellsByColumn {
					repeated[name] = slices.Repeat(column[row:row+1], int(recordCount))
				}
				values, err := definition.ComputeValues(repeated)
				require.NoError(t, err)
				floats.Add(sums, values)
			}
			report, _ := publishSums(t, definition, sums, p.patientCount, 0, random)
			reports = append(reports, report)
		}
		for _, interval := range []*Interval{reports[0].Fit.Coefficients[0].Interval, reports[1].Curves[0].Points[3].Survival} {
			widths[i] = append(widths[i], interval.Upper-interval.Lower)
		}
	}
	require.InEpsilonSlice(t, widths[0], widths[1], 0.01)
}

// measureCollinearCoverage counts the shown intervals of a total and its parts, whose correlation is 0.995.
// Only the total has an effect, but training spreads that over the parts, and noise hides the direction that separates them.
func measureCollinearCoverage(t *testing.T, partCount int, slope float64) (shown coverage) {
	const patientCount, seedCount, columnCount, errorScale = 3000, 150, 6, 0.1
	weight := 1 / math.Sqrt(float64(partCount))
	regression := &Regression{RecordLimit: oneRecord, Outcome: eventOutcome, Start: make([]float64, 1+columnCount)}
	regression.Start[0], regression.Start[1] = -1, 0.3*slope
	floats.AddConst(0.7*slope*weight, regression.Start[2:][:partCount])
	for i := range columnCount {
		regression.Predictors = append(regression.Predictors, NewVariable(Column{Name: strconv.Itoa(i), Range: Range{-3, 3}}))
	}
	regression.ChooseGains(Assumptions{PatientCount: patientCount, NoiseDeviation: defaultNoise})
	records := slices.Collect(slices.Chunk(make([]float64, patientCount*(columnCount+1)), columnCount+1))
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 4))
		for _, record := range records {
			for i := 1; i < columnCount; i++ {
				record[i] = random.NormFloat64()
			}
			record[0], record[columnCount] = weight*floats.Sum(record[1:][:partCount])+errorScale*random.NormFloat64(), 0
			if random.Float64() < 1/(1+math.Exp(1-slope*record[0])) {
				record[columnCount] = 1
			}
		}
		report, _ := publishSums(t, regression, removeRecordWeight(regression, regression.sumRecords(records), patientCount), patientCount, defaultNoise, random)
		for i, coefficient := range report.Fit.Coefficients[1:][:1+partCount] {
			if coefficient.Interval != nil {
				shown.addInterval(coefficient.Interval, slope*float64(1-min(i, 1)))
			}
		}
	}
	return shown
}

func TestIntervalsOfCorrelatedColumnsAreWithheldOrCoverTheTruth(t *testing.T) {
	t.Parallel()
	for _, partCount := range []int{1, 5} {
		for _, slope := range []float64{1, 1.6, 2.5} {
			shown := measureCollinearCoverage(t, partCount, slope)
			t.Logf("%d parts, slope %v: %+v", partCount, slope, shown)
			assert.Positive(t, shown.totalCount)
			assert.GreaterOrEqual(t, shown.hitCount, 0.93*shown.totalCount, "%d parts, slope %v", partCount, slope)
		}
	}
}
