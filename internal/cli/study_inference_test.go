package cli

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/cli/study"
	"github.com/vuong-health-commons/fedfence/model/query"
)

var coverageSeedCount = flag.Int("coverage-seeds", 0, "number of simulated studies for each case of TestSimulatedIntervalsCoverTheTruth")

const (
	logisticModel = "architecture: logistic, label: event > 0"
	hazardModel   = logisticModel + ", survival: {time: time, intervals: [1, 2, 3, 4]}"
	noPrivacy     = ", privacy: none"
)

var trueSlopes = []float64{0.9, 0.6, 0.4, 0.3, 0}

// cohort has standard normal predictors. Its event follows a logistic model, or with hasTime constant proportional hazards.
type cohort struct {
	patientCount int
	intercept    float64
	hasTime      bool
	// copyCount repeats each patient's row.
	copyCount int
	// The last predictor, which has no effect, is the standardized sum of the first partCount, with an error of 0.1.
	partCount int
}

func (c cohort) generateTable(seed uint64) []byte {
	random, table := rand.New(rand.NewPCG(seed, 7)), []byte("a,b,c,d,e,sex,time,event\n")
	for range c.patientCount {
		var row []byte
		predictor, event, total := c.intercept, 0, 0.0
		for i, slope := range trueSlopes {
			value := math.Round(100*random.NormFloat64()) / 100
			if i < c.partCount {
				total += value / math.Sqrt(float64(c.partCount))
			} else if slope == 0 && c.partCount > 0 {
				value = total + 0.1*value
			}
			row, predictor = fmt.Appendf(row, "%.2f,", value), predictor+slope*value
		}
		time, censoringTime := random.ExpFloat64()/math.Exp(predictor), 12*random.Float64()
		if c.hasTime && time < censoringTime || !c.hasTime && random.Float64() < 1/(1+math.Exp(-predictor)) {
			event = 1
		}
		row = fmt.Appendf(row, "%c,%.4f,%d\n", "FM"[random.IntN(2)], min(time, censoringTime), event)
		table = append(table, slices.Repeat(row, max(c.copyCount, 1))...)
	}
	return table
}

// computeSurvival integrates over the normal distribution of the linear predictor.
func (c cohort) computeSurvival(time float64) (survival float64) {
	const step, variance = 0.05, 0.81 + 0.36 + 0.16 + 0.09
	for z := -7.0; z < 7; z += step {
		survival += step * math.Exp(-z*z/2-time*math.Exp(c.intercept+z*math.Sqrt(variance))) / math.Sqrt(2*math.Pi)
	}
	return survival
}

// simulateTable gives each row a device, and leaves all keys but the given ones at their defaults.
func simulateTable(t *testing.T, table []byte, terms, model string, arguments ...string) (string, error) {
	directory, err := os.MkdirTemp("", "study")
	require.NoError(t, err)
	defer os.RemoveAll(directory)
	rowCount := strings.Count(string(table), "\n") - 1
	text := fmt.Sprintf("name: test\ntitle: Test\nterms: {purpose: research, currency: USD, description: Test.%s}\nschedule: {round_duration: 5s}\ncohort_size: %d\nmodel: {%s}\n",
		terms, rowCount, model)
	if terms == noPrivacy {
		text, arguments = text+"clip_norm: 1\n", append([]string{"--versions=34"}, arguments...)
	}
	studyPath, dataPath := filepath.Join(directory, "study.yaml"), filepath.Join(directory, "data.csv")
	require.NoError(t, os.WriteFile(studyPath, []byte(text), 0o600))
	require.NoError(t, os.WriteFile(dataPath, table, 0o600))
	return executeRootCommand(t, append([]string{"study", "simulate", studyPath, "--data", dataPath, fmt.Sprint("--devices=", rowCount)}, arguments...)...)
}

func runTrial(t *testing.T, table []byte, terms, model string, arguments ...string) (trial study.TrialRecord) {
	output, err := simulateTable(t, table, terms, model, append(arguments, "--json")...)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal([]byte(output), &trial))
	for _, result := range trial.Results {
		require.Empty(t, result.Error, result.Query)
	}
	return trial
}

func addColumns(model string) string {
	ranges := "a: [-3, 3], b: [-3, 3], c: [-3, 3], d: [-3, 3], e: [-3, 3]"
	if strings.Contains(model, "time") {
		ranges += ", time: [0, 12]"
	}
	return model + ", ranges: {" + ranges + "}, categories: {sex: [F, M]}"
}

// The whole study runs for each seed, on new patients. That takes hours on one core, so the test needs its flag.
func TestSimulatedIntervalsCoverTheTruth(t *testing.T) {
	if *coverageSeedCount == 0 {
		t.Skip("run with -coverage-seeds=1000; TestIntervalsCoverTheTruth in model/query omits only the training")
	}
	for name, c := range map[string]cohort{
		"odds common":     {patientCount: 2000, intercept: -1.4},
		"hazards common":  {patientCount: 2000, intercept: -2.9, hasTime: true},
		"odds rare":       {patientCount: 20_000, intercept: -5.99},
		"hazards rare":    {patientCount: 20_000, intercept: -7.2, hasTime: true},
		"collinear pair":  {patientCount: 3000, intercept: -1.4, partCount: 1},
		"collinear parts": {patientCount: 3000, intercept: -1.4, partCount: 4},
		"repeated rows":   {patientCount: 3000, intercept: -1.4, copyCount: 4},
		"record limit":    {patientCount: 3000, intercept: -1.4, copyCount: 4},
	} {
		t.Run(name, func(t *testing.T) {
			var mutex sync.Mutex
			var areaMargins []float64
			hitCounts, totalCounts := map[string]float64{}, map[string]float64{}
			addOutcome := func(name string, isHit bool) {
				if totalCounts[name]++; isHit {
					hitCounts[name]++
				}
			}
			covers := func(interval *query.Interval, truth float64) bool {
				return interval != nil && interval.Lower <= truth && truth <= interval.Upper
			}
			t.Run("seeds", func(t *testing.T) {
				for seed := range uint64(*coverageSeedCount) {
					t.Run(fmt.Sprint(seed), func(t *testing.T) {
						t.Parallel()
						model, first, second := logisticModel, "--query=coefficients", "--query=evaluate"
						if name == "record limit" {
							first += " --max-records 4"
						} else if c.hasTime {
							model, second = hazardModel, "--query=survival"
						}
						trial := runTrial(t, c.generateTable(seed), "", addColumns(model), fmt.Sprint("--seed=", seed), first, second,
							fmt.Sprint("--devices=", c.patientCount), fmt.Sprint("--sweep=cohort_size=", c.patientCount))
						mutex.Lock()
						defer mutex.Unlock()
						fit, report := trial.Results[0].Result.Fit, trial.Results[1].Result
						addOutcome("converged", fit.HasConverged)
						for i, coefficient := range fit.Coefficients[len(fit.Coefficients)-6:][:5] {
							// Noise may leave collinear columns without an interval.
							if isCollinear := c.partCount > 0 && (i < c.partCount || trueSlopes[i] == 0); !isCollinear {
								addOutcome("ratios", covers(coefficient.Ratio, math.Exp(trueSlopes[i])))
							} else if addOutcome("shown", coefficient.Ratio != nil); coefficient.Ratio != nil {
								addOutcome("collinear ratios", covers(coefficient.Ratio, math.Exp(trueSlopes[i])))
							}
						}
						for _, curve := range report.Curves {
							for _, point := range curve.Points {
								addOutcome("survival", covers(point.Survival, c.computeSurvival(point.Time)))
							}
						}
						if !c.hasTime && c.patientCount == 20_000 {
							require.Equal(t, query.MetricAUC, report.Metrics[0].Name)
							area := report.Metrics[0].Estimate
							addOutcome("auc", math.Abs(area.Value-trial.Scores["auc"]) <= area.Margin)
							addOutcome("auc margin at most 0.1", area.Margin <= 0.1)
							addOutcome(fmt.Sprint("auc after ", report.PooledRoundCount, " pooled rounds"), true)
							areaMargins = append(areaMargins, area.Margin)
						}
					})
				}
			})
			for name, count := range totalCounts {
				if t.Logf("%s: %.3f of %.0f", name, hitCounts[name]/count, count); strings.HasSuffix(name, "ratios") || name == "survival" {
					assert.GreaterOrEqual(t, hitCounts[name]/count, 0.93, name)
					// The interval of a direction that noise hides allows for a larger error of the start than most studies have.
					assert.True(t, name == "collinear ratios" || hitCounts[name]/count <= 0.98, name)
				}
			}
			if slices.Sort(areaMargins); areaMargins != nil {
				t.Logf("auc margin: median %.3f, maximum %.3f", areaMargins[len(areaMargins)/2], slices.Max(areaMargins))
			}
		})
	}
}

func TestDefaultStudyOfARareOutcomeHasTheQueriesOfAPaper(t *testing.T) {
	testprogram.SkipIfShort(t)
	trial := runTrial(t, cohort{patientCount: 20_000, intercept: -5.99}.generateTable(1), "", addColumns(logisticModel),
		"--query=statistics", "--query=coefficients", "--query=evaluate --rounds 1", "--query=evaluate --by sex", "--query=evaluate --only auc --rounds 4")
	require.True(t, trial.Results[1].Result.Fit.HasConverged)
	require.Len(t, trial.Results[3].Result.Groups, 2)
	pooled, forecast := trial.Results[4].Result, trial.Results[4].Forecast
	require.Equal(t, []any{uint64(35), 4, "auc", "auc"}, []any{pooled.Version, pooled.PooledRoundCount, pooled.Metrics[0].Name, forecast.Margins[1].Name})
	require.LessOrEqual(t, pooled.Metrics[0].Margin, 0.1)
	require.InDelta(t, trial.Scores["auc"], pooled.Metrics[0].Value, pooled.Metrics[0].Margin)
	require.InEpsilon(t, pooled.Metrics[0].Margin, *forecast.Margins[1].Value, 0.35)
}

func TestDefaultEvaluationOfARareOutcomePoolsRoundsUntilTheMarginSuffices(t *testing.T) {
	testprogram.SkipIfShort(t)
	trial := runTrial(t, cohort{patientCount: 20_000, intercept: -5.99}.generateTable(2), "", addColumns(logisticModel), "--query=evaluate", "--query=coefficients", "--query=evaluate --by sex")
	pooled, forecast := trial.Results[0].Result, trial.Results[0].Forecast
	area := pooled.Metrics[0]
	require.Equal(t, []any{"auc", 6, trial.VersionCount + uint64(pooled.PooledRoundCount)}, []any{area.Name, forecast.RoundCount, pooled.Version})
	require.Less(t, pooled.PooledRoundCount, forecast.RoundCount)
	require.LessOrEqual(t, area.Margin, 0.1)
	require.InDelta(t, trial.Scores["auc"], area.Value, area.Margin)
	require.InEpsilon(t, area.Margin, *forecast.Margins[1].Value, 0.2)
}

func TestDefaultEvaluationPoolsOnlyTheRoundsThatBothBudgetsHave(t *testing.T) {
	testprogram.SkipIfShort(t)
	table := cohort{patientCount: 4000, intercept: -4.2}.generateTable(3)
	for setting, expectedCount := range map[string]int{"schedule.version_limit=32": 3, "terms.compensation=12": 5} {
		trial := runTrial(t, table, "", addColumns(logisticModel), "--sweep="+setting, "--query=evaluate --dry-run")
		require.Equal(t, []any{query.KindRanking, expectedCount}, []any{trial.Results[0].Forecast.Kind, trial.Results[0].Forecast.RoundCount}, setting)
	}
}

func TestSubgroupsEqualTheEvaluationOfEachGroup(t *testing.T) {
	table := cohort{patientCount: 600, intercept: -1}.generateTable(2)
	// The devices have rows of several groups.
	trial := runTrial(t, table, noPrivacy, addColumns(logisticModel), "--devices=50", "--sweep=cohort_size=50", "--query=evaluate", "--query=evaluate --by sex", "--query=evaluate --by a<-1,1")
	whole := trial.Results[0].Result
	for i, expectedNames := range [][]string{{"sex = F", "sex = M"}, {"a < -1", "a -1 to < 1", "a >= 1"}} {
		var names []string
		var loss float64
		for _, group := range trial.Results[1+i].Result.Groups {
			names, loss = append(names, group.Name), loss+group.Metrics[0].Value*group.RecordCount.Value/600
		}
		require.Equal(t, expectedNames, names)
		require.InDelta(t, whole.Metrics[0].Value, loss, 1e-9)
	}
	women := trial.Results[1].Result.Groups[0]
	var count, eventCount float64
	for line := range strings.Lines(string(table)) {
		if strings.Contains(line, ",F,") {
			count, eventCount = count+1, eventCount+float64(strings.Count(line, ",1\n"))
		}
	}
	require.InDeltaSlice(t, []float64{count, eventCount / count}, []float64{women.RecordCount.Value, women.Metrics[len(women.Metrics)-1].Value}, 1e-9)
}

func TestOnlyNarrowsTheMarginAndADryRunSpendsNothing(t *testing.T) {
	trial := runTrial(t, cohort{patientCount: 1000, intercept: -1}.generateTable(3), "", addColumns(logisticModel),
		"--query=evaluate --dry-run", "--query=evaluate", "--query=evaluate --only accuracy", "--query=evaluate --only loss", "--query=evaluate --only auc",
		"--query=evaluate --only auc --by sex --rounds 2")
	require.Nil(t, trial.Results[0].Result)
	whole := trial.Results[1].Result
	require.Equal(t, trial.VersionCount+1, whole.Version)
	for _, result := range trial.Results[2:5] {
		only := result.Result.Metrics[0]
		index := slices.IndexFunc(whole.Metrics, func(metric query.NamedEstimate) bool { return metric.Name == only.Name })
		require.Less(t, only.Margin, 0.9*whole.Metrics[index].Margin, only.Name)
		require.InDelta(t, trial.Scores[only.Name], only.Value, 1.5*only.Margin, only.Name)
		require.InEpsilon(t, only.Margin, *result.Forecast.Margins[1].Value, 0.35, only.Name)
	}
	require.Equal(t, 2, trial.Results[5].Result.PooledRoundCount)
}

func TestSimulatePrintsIntervalsAndASpentBudget(t *testing.T) {
	output, err := simulateTable(t, cohort{patientCount: 1000, intercept: -2, hasTime: true}.generateTable(4), "", addColumns(hazardModel),
		"--sweep=schedule.version_limit=33", `--query=coefficients --column a --column "sex=M, F"`, "--query=survival --by sex --intervals 2,4", "--query=survival")
	require.NoError(t, err)
	require.Regexp(t, `(?s)hazard ratio: sex: F vs M +[\d.]+ \([\d.]+ to [\d.]+\), p .*sex = M: survival at 4 +0\.\d+ \(.*No result: 0 patients have`, output)
}

func TestPrivateLinearFitClampsItsLabelOnlyToAStatedRange(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 6)), []byte("treated,cost\n")
	for i := range 30_000 {
		table = fmt.Appendf(table, "%d,%.2f\n", i%2, float64(1+i%2)*math.Exp(random.NormFloat64()))
	}
	const model = "architecture: linear, task: regression, label: cost, categories: {treated: ['0', '1']}, "
	fit := runTrial(t, table, "", model+"ranges: {cost: [0, 100]}", "--sweep=schedule.version_limit=12", "--query=coefficients").Results[0].Result.Fit
	require.True(t, fit.HasConverged)
	require.InDelta(t, math.Exp(0.5), fit.Coefficients[1].Value, 3**fit.Coefficients[1].StandardError)

	table = table[:2000+slices.Index(table[2000:], '\n')+1]
	_, err := simulateTable(t, table, "", model+"sample_data: data.csv", "--query=coefficients")
	require.ErrorContains(t, err, "needs the range of the label")
	output, err := simulateTable(t, table, "", model+"sample_data: data.csv", "--query=coefficients --outcome cost=0:50")
	require.NoError(t, err)
	require.Contains(t, output, "clamped to the range 0 to 50.")
}

func TestInvalidQueryFailsBeforeTheTraining(t *testing.T) {
	table := cohort{patientCount: 100, intercept: -1}.generateTable(5)
	for text, expected := range map[string]string{
		"":                                   "expected statistics, evaluate, coefficients or survival",
		"evaluate heart":                     `argument "heart" is no flag`,
		"evaluate --by weight":               `--by names "weight", which the model does not read`,
		"evaluate --by a":                    "a number needs cut points",
		"evaluate --by a<2,1":                "increasing cut points",
		"evaluate --by a<old":                `cut point "old"`,
		"evaluate --by sex<1":                "sex",
		"evaluate --only f1":                 `--only names "f1"`,
		"evaluate --rounds 2":                "--rounds needs",
		"evaluate --only auc --rounds 101":   "--rounds is 101, expected",
		"evaluate --only auc --basic":        "--basic excludes",
		"coefficients --column event":        "no input of the model",
		"coefficients --column a --column a": `column "a" is listed twice`,
		"coefficients --outcome event=0,1":   "remove --outcome",
		"survival":                           "needs a time to an event",
		"statistics --standardize":           "must precede training",
	} {
		output, err := simulateTable(t, table, "", addColumns(logisticModel), "--query", text)
		require.ErrorContains(t, err, expected, text)
		require.NotContains(t, output, "round   1")
	}
}

func TestDefaultTrainingWithoutPrivacyReachesThePooledFit(t *testing.T) {
	table := cohort{patientCount: 500, intercept: -1}.generateTable(6)
	regression := "architecture: linear, label: y, task: regression, ranges: {a: [-3, 3], b: [-3, 3], y: [-4, 4]}"
	random, rows := rand.New(rand.NewPCG(6, 6)), []byte("a,b,y\n")
	for range 500 {
		a, b := random.NormFloat64(), random.NormFloat64()
		rows = fmt.Appendf(rows, "%.2f,%.2f,%.2f\n", a, b, 0.7*a+0.7*b+0.5*random.NormFloat64())
	}
	for name, trial := range map[string]study.TrialRecord{
		"rmse": runTrial(t, rows, noPrivacy, regression, "--sweep=dropout=0"),
		"loss": runTrial(t, table, noPrivacy, addColumns(logisticModel), "--sweep=dropout=0"),
	} {
		require.Less(t, trial.Scores[name], 1.005*trial.PooledScores[name], name)
	}
}

// The expected values are those of statsmodels 0.15 (Logit, OLS, and GLM with the complementary log-log link on
// person-intervals weighted by their exposure) and of lifelines 0.30 (KaplanMeierFitter), for the generated table.
func TestResultsWithoutPrivacyMatchStatsmodelsAndLifelines(t *testing.T) {
	table := cohort{patientCount: 400, intercept: -2, hasTime: true}.generateTable(7)
	for model, expected := range map[string][]float64{
		logisticModel: {-0.2027415, -0.5217259, 0.03639874, -0.4163847, 0.8748041},
		hazardModel:   {1.09783, 0.8912685, -0.2005193, -0.5342742, 0.2389789},
		"architecture: linear, label: time, task: regression": {3.421254, 3.018376, 0.2845567, -0.2889708, 0.3299403},
	} {
		fit := runTrial(t, table, noPrivacy, addColumns(model), "--query=coefficients").Results[0].Result.Fit
		require.True(t, fit.HasConverged)
		first, last := fit.Coefficients[0], fit.Coefficients[len(fit.Coefficients)-1]
		require.InDeltaSlice(t, expected, []float64{first.Value, first.Lower, last.Value, last.Lower, *last.PValue}, 2e-3, model)
	}
	var rounded []byte
	for line := range strings.Lines(string(table)) {
		cells, time := strings.Split(line, ","), 0.0
		if _, err := fmt.Sscan(cells[6], &time); err == nil {
			cells[6] = fmt.Sprint(math.Ceil(time))
		}
		rounded = append(rounded, strings.Join(cells, ",")...)
	}
	point := runTrial(t, rounded, noPrivacy, addColumns(hazardModel), "--query=survival").Results[0].Result.Curves[0].Points[2]
	require.InDeltaSlice(t, []float64{224, 0.638577, 0.5861101, 0.6862338}, []float64{point.AtRiskCount.Value, point.Survival.Value, point.Survival.Lower, point.Survival.Upper}, 1e-6)
}

func TestPooledRoundsAreRefusedWhileTheStudyTrains(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	cli.requireSuccess("study", "create", paperDirectory+"study.yaml")
	arguments := []string{"study", "evaluate", "readmission", "--only=auc", "--rounds=2"}
	cli.requireFailure("is still training", arguments...)
	cli.requireSuccess(append(arguments, "--dry-run")...)
}
