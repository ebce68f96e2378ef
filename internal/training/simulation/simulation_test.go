package simulation_test

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/internal/training/simulation"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const studyText = `name: mortality
title: Mortality
terms: {purpose: health_research, currency: USD, description: Test.}
schedule: {round_duration: 30s}
cohort_size: 400
model: {architecture: logistic, sample_data: rows.csv, label: death}
`

// fixture is a study with one row for each device.
type fixture struct {
	testing.TB
	request *fedfencev1.CreateStudyRequest
	initial *tensor.Model
	spec    *train.Spec
	table   *train.Table
	devices simulation.TableDevices
}

// newFixture takes settings in the form of --sweep, with one value each.
func newFixture(t testing.TB, deviceCount int, settings ...string) *fixture {
	directory, random, rows := t.TempDir(), rand.New(rand.NewPCG(1, 2)), []byte("a,b,c,d,e,death\n")
	for range deviceCount {
		logOdds := -1.5
		for _, coefficient := range []float64{0.9, 0.6, 0.4, 0.3, 0} {
			value := random.NormFloat64()
			rows, logOdds = fmt.Appendf(rows, "%.3f,", value), logOdds+coefficient*value
		}
		rows = fmt.Appendln(rows, random.Float64() < 1/(1+math.Exp(-logOdds)))
	}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "rows.csv"), rows, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "study.yaml"), []byte(studyText), 0o600))
	var parsed []studyfile.Setting
	for _, setting := range settings {
		values, err := studyfile.ParseSweep(setting)
		require.NoError(t, err)
		parsed = append(parsed, values...)
	}
	file, err := studyfile.LoadVariant(filepath.Join(directory, "study.yaml"), parsed)
	require.NoError(t, err)
	f := &fixture{TB: t}
	f.request, err = file.BuildCreateRequest()
	require.NoError(t, err)
	f.initial, err = tensor.ParseModel(f.request.GetInitialModel())
	require.NoError(t, err)
	f.spec, err = train.ParseSpec(f.initial)
	require.NoError(t, err)
	f.table, err = f.spec.LoadFile(filepath.Join(directory, "rows.csv"))
	require.NoError(t, err)
	f.devices = simulation.NewTableDevices(deviceCount, fleet.PartitionTable(f.table, deviceCount))
	return f
}

type trial struct {
	*simulation.Simulation
	simulation.Stop
	rounds []*simulation.Round
}

func (f *fixture) runTrial(config simulation.Config) (result trial) {
	var err error
	if config.Devices == nil {
		config.Devices = f.devices
	}
	result.Simulation, err = simulation.New(f.request, config)
	require.NoError(f, err)
	result.Stop, err = result.RunTraining(f.Context(), 0, func(round *simulation.Round) error {
		result.rounds = append(result.rounds, round)
		return nil
	})
	require.NoError(f, err)
	return result
}

func BenchmarkTrialOf20000Patients(b *testing.B) {
	f := newFixture(b, 20_000, "cohort_size=20000", "schedule.version_limit=34")
	for b.Loop() {
		require.Len(b, f.runTrial(simulation.Config{}).rounds, 34)
	}
}

func (f *fixture) scoreModel(file []byte) simulation.Scores {
	scores, err := simulation.ScoreModel(f.spec.NewEvaluator(f.table), file)
	require.NoError(f, err)
	return scores
}

func TestSeedAloneDeterminesTheModel(t *testing.T) {
	f := newFixture(t, 500, "model.architecture=mlp", "model.hidden_size=40", "schedule.version_limit=3")
	config := simulation.Config{Seed: 7, DropoutFraction: 0.1, RevocationFraction: 0.01}
	expected := f.runTrial(config).GetModel()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	require.Equal(t, expected, f.runTrial(config).GetModel())
	config.Seed++
	require.NotEqual(t, expected, f.runTrial(config).GetModel())
}

func TestPrivateTrialApproachesThePooledFit(t *testing.T) {
	t.Parallel()
	for _, architecture := range []string{"logistic", "mlp"} {
		f := newFixture(t, 2000, "cohort_size=2000", "model.architecture="+architecture)
		pooled, err := train.FitPooled(t.Context(), f.initial, f.table)
		require.NoError(t, err)
		result, pooledScores := f.runTrial(simulation.Config{}), f.scoreModel(pooled)
		require.False(t, result.EndedEarly)
		scores := f.scoreModel(result.GetModel())
		require.InDelta(t, 0.77, pooledScores["auc"], 0.04)
		require.Less(t, pooledScores["loss"], scores["loss"])
		require.InEpsilon(t, pooledScores["loss"], scores["loss"], 0.08)
	}
}

func TestPooledLogisticFitPredictsTheObservedRisk(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3000)
	file, err := train.FitPooled(t.Context(), f.initial, f.table)
	require.NoError(t, err)
	model, err := tensor.ParseModel(file)
	require.NoError(t, err)
	// At the maximum of the likelihood, the residuals add up to 0.
	var residualSum float64
	for _, prediction := range f.spec.NewEvaluator(f.table).EvaluateParameters(model.Parameters).Scores.Predictions {
		residualSum += prediction.Probabilities[1] - float64(prediction.ActualClass)
	}
	require.InDelta(t, 0, residualSum, 0.1)
}

// recordingDevices counts the uploads of each device, and passes them through modifyUpload unless that is nil.
type recordingDevices struct {
	simulation.Devices
	uploadCounts map[uint32]int
	modifyUpload func(index uint32, upload *simulation.Upload)
}

func (d recordingDevices) ComputeUploads(ctx context.Context, assignment *simulation.Assignment) ([]simulation.Upload, error) {
	uploads, err := d.Devices.ComputeUploads(ctx, assignment)
	for i, index := range assignment.DeviceIndexes {
		if d.uploadCounts[index]++; d.modifyUpload != nil {
			d.modifyUpload(index, &uploads[i])
		}
	}
	return uploads, err
}

func TestEveryPatientSpendsExactlyTheBudget(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 800, "terms.privacy.max_contributions=3", "schedule.version_limit=0")
	devices := recordingDevices{f.devices, map[uint32]int{}, nil}
	result := f.runTrial(simulation.Config{Devices: devices})
	require.Len(t, result.rounds, 6)
	require.Equal(t, slices.Repeat([]int{3}, 800), slices.Collect(maps.Values(devices.uploadCounts)))
	require.True(t, result.EndedEarly)
	require.Contains(t, result.StopReason, "0 patients have a mandate and privacy budget left")
}

func TestRevokedPatientsAreExcludedAndNeverSelectedAgain(t *testing.T) {
	t.Parallel()
	result := newFixture(t, 400).runTrial(simulation.Config{RevocationFraction: 0.2})
	remainingCount := 400
	for _, round := range result.rounds {
		require.Equal(t, remainingCount, round.SelectedCount)
		remainingCount -= round.ExcludedCount
		require.True(t, round.IncludedCount == remainingCount || round.AbortReason != "")
	}
	require.InDelta(t, 80, result.rounds[0].ExcludedCount, 30)
	require.Contains(t, result.StopReason, "min_contributors")
}

func TestTrainingEndsWhereAClusterWouldStall(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		deviceCount int
		settings    []string
		dropout     float64
		expected    string
	}{
		"dropout":          {400, []string{"min_contributors=200"}, 0.8, "50 rounds in a row were aborted"},
		"secret threshold": {210, []string{"min_contributors=200", "terms.eligibility=[a > -9]"}, 0, "50 rounds in a row were aborted"},
		"compensation":     {400, []string{"terms.compensation=1", "compensation_budget=2000"}, 0, "compensation"},
	} {
		result := newFixture(t, test.deviceCount, test.settings...).runTrial(simulation.Config{DropoutFraction: test.dropout})
		require.Contains(t, result.StopReason, test.expected, name)
		require.True(t, result.EndedEarly, name)
	}
}

func TestUpdatesOfZerosPauseTheStudy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 400)
	devices := recordingDevices{f.devices, map[uint32]int{}, func(_ uint32, upload *simulation.Upload) { clear(upload.Payload) }}
	result := f.runTrial(simulation.Config{Devices: devices})
	require.Contains(t, result.StopReason, "most updates are zeros")
	require.LessOrEqual(t, len(result.rounds), 3)
}

func TestEvaluationsSpendTheEightReservedContributions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 2000, "cohort_size=2000")
	result := f.runTrial(simulation.Config{})
	model, err := tensor.ParseModel(result.GetModel())
	require.NoError(t, err)
	plan, err := studyfile.PlanEvaluation(f.request)
	require.NoError(t, err)
	evaluation, err := query.EncodeDefinition(plan.NewEvaluation(model.Parameters))
	require.NoError(t, err)
	report, err := result.RunQuery(t.Context(), evaluation)
	require.NoError(t, err)
	require.InDelta(t, 2000, report.ContributorCount, 50, "the count is an estimate")
	index := slices.IndexFunc(report.Metrics, func(metric query.NamedEstimate) bool { return metric.Name == query.MetricAccuracy })
	accuracy, exact := report.Metrics[index], f.scoreModel(result.GetModel())[query.MetricAccuracy]
	require.NotEqual(t, exact, accuracy.Value)
	require.InDelta(t, exact, accuracy.Value, 2*accuracy.Margin)
	for range 7 {
		_, err = result.RunQuery(t.Context(), evaluation)
		require.NoError(t, err)
	}
	_, err = result.RunQuery(t.Context(), evaluation)
	require.ErrorContains(t, err, "privacy budget left")
}
