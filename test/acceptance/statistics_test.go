package acceptance

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/cli/study"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const heartStudy = `
name: heart
title: Heart disease
paused: true
terms: {purpose: research, currency: USD, compensation: 5, description: Test., eligibility: [age >= 40], privacy: %s}
schedule: {round_duration: 2s}
cohort_size: 100
min_contributors: 5
clip_norm: 1
model:
  architecture: logistic
  label: num > 0
  holdout: 0.5
  ranges: {age: [0, 100]}
  categories: {sex: [F, M]}
`

// heartRow is an eligible row of the table.
type heartRow struct {
	age, sex         float64
	isIll, isHeldOut bool
}

// generateHeartTable gives each of 40 subjects two rows that are far apart. 32 subjects are eligible.
func generateHeartTable() (text string, rows []heartRow) {
	text = "id,age,sex,num\n"
	for i := range 80 {
		subject, line := i%40, float64(i+2)
		age, grade := 32+subject, (subject+i%7)/25*(1+i%4)
		text += fmt.Sprintf("%d,%d,%s,%d\n", subject, age, []string{"F", "M"}[i%2], grade)
		if age >= 40 {
			rows = append(rows, heartRow{float64(age), float64(i % 2), grade > 0, math.Mod(line*math.Phi, 1) < 0.5})
		}
	}
	return text, rows
}

func writeTextFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// computePooledEvaluation uses only what a researcher's own program reads from the model file.
func computePooledEvaluation(t *testing.T, path string, rows []heartRow, standardization study.ResultRecord) map[string]float64 {
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	model, err := tensor.ParseModel(file)
	require.NoError(t, err)
	var spec struct {
		Features []struct{ Mean, Scale float64 }
	}
	require.NoError(t, json.Unmarshal([]byte(model.Metadata["fedfence.spec"]), &spec))
	// If noise withholds the mean, the model has the middle of the range.
	require.InDelta(t, cmp.Or(standardization.Columns[0].Mean, &query.Estimate{Value: 50}).Value, spec.Features[0].Mean, 1e-4)
	rows = slices.DeleteFunc(slices.Clone(rows), func(row heartRow) bool { return !row.isHeldOut })
	p, count := model.Parameters, float64(len(rows))
	pooled := map[string]float64{"records": count}
	for _, row := range rows {
		logit := float64(p[1] - p[0])
		for i, value := range []float64{row.age, row.sex} {
			logit += float64(p[4+i]-p[2+i]) * (value - spec.Features[i].Mean) / spec.Features[i].Scale
		}
		pooled[fmt.Sprintf("class %t: predicted as %t", row.isIll, logit > 0)]++
		pooled["mean_predicted"] += 1 / (1 + math.Exp(-logit)) / count
		if row.isIll == (logit > 0) {
			pooled["accuracy"] += 1 / count
		}
		if row.isIll {
			logit = -logit
		}
		pooled["loss"] += math.Log1p(math.Exp(logit)) / count
	}
	return pooled
}

func selectTrainingRows(rows []heartRow) []heartRow {
	return slices.DeleteFunc(slices.Clone(rows), func(row heartRow) bool { return row.isHeldOut })
}

func computePooledStatistics(rows []heartRow) map[string]float64 {
	pooled, ages := map[string]float64{"records": float64(len(rows))}, []float64{}
	for _, row := range rows {
		ages = append(ages, row.age)
		pooled[fmt.Sprintf("num: %t", row.isIll)]++
		pooled[fmt.Sprintf("age: %d to < %d", int(row.age)/20*20, int(row.age)/20*20+20)]++
		pooled["sex: M"] += row.sex
	}
	pooled["age: mean"], pooled["age: deviation"] = stat.PopMeanStdDev(ages, nil)
	return pooled
}

// runCompleteQuery repeats a command until every eligible device is on time.
func runCompleteQuery(e *clustertest.Exchange, deviceCount uint64, arguments ...string) (result study.ResultRecord) {
	var contributorCount uint64
	e.WaitUntil("all eligible devices answer", func() bool {
		stdout, stderr, err := clustertest.RunCommand(e.T, e.Directory, append(arguments, "heart", "--json")...)
		if err != nil {
			require.Contains(e.T, stderr, "was aborted")
			return false
		}
		require.NoError(e.T, json.Unmarshal(stdout, &result))
		version, err := e.Auditor.GetVersion(e.Context, result.StudyID, result.Version)
		require.NoError(e.T, err)
		contributorCount = uint64(version.GetContributorCount())
		require.Equal(e.T, cmp.Or(uint64(version.GetContributorEstimate().GetValue()), contributorCount), result.ContributorCount)
		return contributorCount >= deviceCount
	})
	require.Equal(e.T, deviceCount, contributorCount)
	return result
}

// readNoiseSeed returns the last seed that the publisher of result drew for its round. It requires a benchmark cluster.
func readNoiseSeed(e *clustertest.Exchange, result study.ResultRecord) privacy.Seed {
	var publisher string
	require.NoError(e.T, e.Auditor.ExportRecords(e.Context, result.PinnedPosition-1, func(record *fedfencev1.Record) error {
		publisher = cmp.Or(publisher, record.GetCommand().GetActor())
		return nil
	}))
	file, err := os.ReadFile(filepath.Join(provision.GetNodePath(e.Directory, publisher), node.NoiseSeedFileName))
	require.NoError(e.T, err)
	records, err := privacy.ReadSeedRecords(bytes.NewReader(file))
	require.NoError(e.T, err)
	records = slices.DeleteFunc(records, func(r privacy.SeedRecord) bool { return r.Study != result.StudyID || r.Round != result.Round })
	require.NotEmpty(e.T, records, "seeds of %s for round %d", publisher, result.Round)
	return records[len(records)-1].Seed
}

// replaceNoise returns a private result without its noise, and with the noise of a fixed seed. Both have margins.
func replaceNoise(e *clustertest.Exchange, result study.ResultRecord) (withoutNoise, withFixedNoise *query.Report) {
	version, err := e.Auditor.GetVersion(e.Context, result.StudyID, result.Version)
	require.NoError(e.T, err)
	response, err := e.Researcher.GetModel(e.Context, result.StudyID, result.Version)
	require.NoError(e.T, err)
	metadata, err := tensor.ReadMetadata(response.GetModel())
	require.NoError(e.T, err)
	published, err := tensor.ParseQueryResult(metadata[tensor.QueryResultKey])
	require.NoError(e.T, err)
	require.InEpsilon(e.T, math.Sqrt(1e9/2/float64(version.GetCharge())), published.NoiseDeviation, 1e-4)
	addNoise := func(seed privacy.Seed, factor int64) *query.Report {
		for i, value := range privacy.SampleNoise(seed, version.GetCharge(), len(published.Sums)) {
			published.Sums[i] += tensor.FixedWidthFloat(factor*value) / tensor.MaxQuantized
		}
		encoded, err := json.Marshal(published)
		require.NoError(e.T, err)
		file, err := tensor.UpdateMetadata(response.GetModel(), map[string]string{tensor.QueryResultKey: string(encoded)})
		require.NoError(e.T, err)
		report, err := query.ParseReport(file)
		require.NoError(e.T, err)
		return report
	}
	seed := readNoiseSeed(e, result)
	require.Equal(e.T, addNoise(seed, 0).ListEstimates(), result.ListEstimates(), "printed estimates differ from those of the published sums")
	withoutNoise = addNoise(seed, -1)
	return withoutNoise, addNoise(privacy.Seed{}, 1)
}

// requireEstimates does not depend on the round's noise, which may withhold a ratio or exceed any multiple of a margin.
// Half a margin allows for quantization, a clamped loss, and a logit whose sign differs in float32.
func requireEstimates(e *clustertest.Exchange, pooled map[string]float64, result study.ResultRecord, isPrivate bool) {
	requireReport := func(report *query.Report, marginCount float64) {
		remaining := maps.Clone(pooled)
		for _, estimate := range report.ListEstimates() {
			if expected, ok := remaining[estimate.Name]; ok {
				require.NotNil(e.T, estimate.Estimate, estimate.Name)
				require.Equal(e.T, isPrivate, estimate.Margin > 0, estimate.Name)
				require.InDelta(e.T, expected, estimate.Value, marginCount*estimate.Margin+1e-6, estimate.Name)
				delete(remaining, estimate.Name)
			}
		}
		require.Empty(e.T, remaining)
	}
	if !isPrivate {
		requireReport(&result.Report, 0)
		return
	}
	withoutNoise, withFixedNoise := replaceNoise(e, result)
	requireReport(withoutNoise, 0.5)
	requireReport(withFixedNoise, 3)
}

// requireUtility applies the check of 'study create' from which a benchmark cluster is exempt.
func requireUtility(e *clustertest.Exchange, studyID uint32) {
	created, err := e.Researcher.GetStudy(e.Context, studyID)
	require.NoError(e.T, err)
	initial, err := e.Researcher.GetModel(e.Context, studyID, 0)
	require.NoError(e.T, err)
	require.NoError(e.T, studyfile.CheckUtility(created.GetTerms(), created.GetConfig(), initial.GetModel()))
}

func TestStudyWithoutASampleRunsFromStatisticsToEvaluation(t *testing.T) {
	for _, privacy := range []string{"none", "{epsilon: 100, max_contributions: 60}"} {
		t.Run(privacy, func(t *testing.T) {
			t.Parallel()
			e := clustertest.NewExchange(t, clustertest.StartCluster(t, localcluster.Options{AggregatorCount: 2}))
			if privacy != "none" {
				require.NoError(t, clustertest.NewRoleClient(t, e.Cluster, pki.RoleOperator).MarkBenchmarkCluster(e.Context))
			}
			runCommand := func(arguments ...string) string { return clustertest.RequireOutput(t, e.Directory, arguments...) }
			table, rows := generateHeartTable()
			require.Contains(t, runCommand("study", "create", writeTextFile(t, fmt.Sprintf(heartStudy, privacy))), "age >= 40. Taking part reveals")
			requireUtility(e, 1)
			clustertest.RequireFailure(t, "which the model does not read", e.Directory, "study", "statistics", "heart", "--column=id=0:40")
			devices := clustertest.NewCommand(t, e.Directory, "fleet", "--study=heart", "--subject=id", "--wait", "--data", writeTextFile(t, table))
			require.NoError(t, devices.Start())
			t.Cleanup(func() { _ = devices.Wait() })

			limit := "--max-records=0"
			if privacy != "none" {
				limit = "--max-records=2"
			}
			requireEstimates(e, computePooledStatistics(rows), runCompleteQuery(e, 32, "study", "statistics", limit), privacy != "none")
			wideStatistics := runCompleteQuery(e, 32, "study", "statistics", "--standardize", "--column=age=0:30000", limit)
			require.Equal(t, privacy == "none", wideStatistics.Kind == query.KindExactStatistics)
			clustertest.RequireFailure(t, `discard the means and scales of ["age"]`, e.Directory, "study", "statistics", "heart", "--standardize", "--column=sex")
			clustertest.RequireFailure(t, "so it has no range", e.Directory, "study", "statistics", "heart", "--column=num=0:4")
			statistics := runCompleteQuery(e, 32, "study", "statistics", "--standardize", limit)
			requireEstimates(e, computePooledStatistics(selectTrainingRows(rows)), statistics, privacy != "none")

			runCommand("study", "resume", "heart")
			e.WaitUntil("a version is trained", func() bool {
				_, err := e.Researcher.GetVersion(e.Context, 1, statistics.Version+1)
				return err == nil
			})
			runCommand("study", "pause", "heart")
			evaluation := runCompleteQuery(e, 32, "study", "evaluate", limit)
			modelPath, exportPath := filepath.Join(t.TempDir(), "model"), filepath.Join(t.TempDir(), "export")
			require.Nil(t, clustertest.RequireJSON[study.ModelRecord](t, e.Directory, "model", "get", "heart", "-o", modelPath).Manifest)
			requireEstimates(e, computePooledEvaluation(t, modelPath, rows, statistics), evaluation, privacy != "none")

			basicEvaluation, pooled := runCompleteQuery(e, 32, "study", "evaluate", "--basic", limit), computePooledEvaluation(t, modelPath, rows, statistics)
			delete(pooled, "mean_predicted")
			requireEstimates(e, pooled, basicEvaluation, privacy != "none")
			basicStatistics := runCompleteQuery(e, 32, "study", "statistics", "--basic", "--column=age=0:10000", limit)
			requireEstimates(e, map[string]float64{"age: mean": computePooledStatistics(rows)["age: mean"]}, basicStatistics, privacy != "none")
			require.Equal(t, []string{query.KindEvaluation, query.KindStatistics}, []string{basicEvaluation.Kind, basicStatistics.Kind})

			clustertest.RequireFailure(t, "must precede training", e.Directory, "study", "statistics", "heart", "--standardize")
			settings, _, _ := strings.Cut(strings.Replace(fmt.Sprintf(heartStudy, privacy), "name: heart", "name: follow-up", 1), "model:")
			runCommand("study", "create", writeTextFile(t, fmt.Sprintf("%smodel: {file: %q}", settings, modelPath)))
			requireUtility(e, 2)
			clustertest.RequireFailure(t, "initial model is already trained", e.Directory, "study", "statistics", "follow-up", "--standardize", limit)
			require.Subset(t, clustertest.RequireJSON[[]study.ResultRecord](t, e.Directory, "study", "results", "heart"),
				[]study.ResultRecord{statistics, evaluation})
			require.Regexp(t, `training +\d+%`, runCommand("study", "show", "heart", "--rounds=100"))
			runCommand("ledger", "export", "-o", exportPath)
			runCommand("verify", exportPath)
		})
	}
}

func TestPrivateStudyStandardizesBeforeItTrains(t *testing.T) {
	t.Parallel()
	directory := clustertest.StartCluster(t, localcluster.Options{}).Directory
	runCommand := func(arguments ...string) string { return clustertest.RequireOutput(t, directory, arguments...) }
	definition := strings.Replace(fmt.Sprintf(heartStudy, "{epsilon: 100}"), "paused: true", "compensation_budget: 10_000", 1)
	require.Regexp(t, `(?s)pays 19 full rounds. Training leaves 4 .*compensation_budget: 17675.*stops at version 15, which leaves budget for 20 rounds of queries.* 50 patients .*auc ± 0\.\d`,
		runCommand("study", "create", writeTextFile(t, definition)))
	table, rows := generateHeartTable()
	runCommand("fleet", "--study=heart", "--subject=id", "--versions=2", "--data", writeTextFile(t, table))
	results := clustertest.RequireJSON[[]study.ResultRecord](t, directory, "study", "results", "heart")
	require.Len(t, results, 1)
	require.True(t, results[0].Standardizes && results[0].Version == 1)
	require.InDelta(t, computePooledStatistics(selectTrainingRows(rows))["age: mean"], results[0].Columns[0].Mean.Value, 3*results[0].Columns[0].Mean.Margin)
	exportPath := filepath.Join(t.TempDir(), "export")
	runCommand("ledger", "export", "-o", exportPath)
	runCommand("verify", exportPath)
}

// The model is large enough that replicas stage it as a derivation.
func TestEvaluationOfALargeModelIsFencedAndPaid(t *testing.T) {
	testprogram.RunInParallel(t)
	const weightCount = 2_100_000
	e := startExchange(t, localcluster.Options{})
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight", Shape: []uint64{weightCount}}}, make([]float32, weightCount), nil)
	require.NoError(t, err)
	e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
		Name: "large", Terms: clustertest.NewTerms(t, scope, 1), InitialModel: model, Paused: true,
		Config: &fedfencev1.RoundConfig{DurationMs: 4000, CohortSize: 10, ClipNorm: 1},
	})
	requested, err := query.EncodeDefinition(&query.Evaluation{Metrics: []query.Metric{{Name: "loss", Range: query.Range{Max: 4}}}})
	require.NoError(t, err)
	newEvaluator := func(loss float64) *client.Participant[struct{}] {
		participant := e.newParticipant(client.Update{})
		participant.EvaluateModel = func(context.Context, *client.TrainingTask[struct{}]) (query.Scores, error) {
			return query.Scores{RecordCount: 2, Metrics: map[string]float64{"loss": loss}}, nil
		}
		return participant
	}
	var included *client.Participant[struct{}]
	e.WaitUntil("both devices answer in time, and one patient revokes", func() bool {
		revoked := newEvaluator(1)
		included = newEvaluator(3)
		_, err := e.Researcher.RequestQuery(e.Context, e.study.GetId(), requested)
		require.NoError(t, err)
		isAnswered := e.participateOnce(included) && e.participateOnce(revoked)
		receipt, err := revoked.Patient.Revoke(e.Context, e.study.GetId())
		require.NoError(t, err)
		e.WaitUntil("the round ends", func() bool {
			e.study, err = e.Researcher.GetStudy(e.Context, e.study.GetId())
			require.NoError(t, err)
			return e.study.GetPendingQuery() == nil
		})
		return isAnswered && receipt.GetPosition() < e.study.GetLastRound().GetEndPosition()
	})
	report, err := e.Researcher.GetReport(e.Context, e.study.GetId(), e.study.GetHeadVersion())
	require.NoError(t, err)
	require.Equal(t, []float64{2, 3}, []float64{report.RecordCount.Value, report.Metrics[0].Value})
	audit, err := included.Patient.GetAudit(e.Context)
	require.NoError(t, err)
	require.Equal(t, scope.Compensation, audit.GetContributions()[0].GetCompensation())
}

// participateOnce reports whether the participant uploads within the duration of one round.
func (e *exchange) participateOnce(participant *client.Participant[struct{}]) bool {
	ctx, cancel := context.WithTimeout(e.Context, time.Duration(e.study.GetConfig().GetDurationMs())*time.Millisecond)
	defer cancel()
	outcome, _ := participant.Participate(ctx)
	return outcome.Uploaded
}

// docs/reference/privacy.md states this risk of a study without privacy.
func TestQueriesWithoutPrivacyDiscloseTheValueOfTheLatestPatient(t *testing.T) {
	t.Parallel()
	e := clustertest.NewExchange(t, clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1}))
	clustertest.RequireOutput(t, e.Directory, "study", "create", writeTextFile(t, fmt.Sprintf(heartStudy, "none")))
	sumAges := func(newRows string, patientCount uint64) float64 {
		devices := clustertest.NewCommand(t, e.Directory, "fleet", "--study=heart", "--subject=id", "--wait",
			fmt.Sprint("--seed=", patientCount), "--data", writeTextFile(t, newRows))
		require.NoError(t, devices.Start())
		t.Cleanup(func() { _ = devices.Wait() })
		result := runCompleteQuery(e, patientCount, "study", "statistics")
		return result.RecordCount.Value * result.Columns[0].Mean.Value
	}
	table, _ := generateHeartTable()
	earlierSum := sumAges(table, 32)
	require.InDelta(t, 47.123, sumAges("id,age,sex,num\n40,47.123,F,1\n", 33)-earlierSum, 0.001)
}
