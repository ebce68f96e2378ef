package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/study"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const simulatedTablePath = "../../examples/table/sample.csv"

func simulateTableStudy(t *testing.T, arguments ...string) (string, error) {
	return executeRootCommand(t, append([]string{"study", "simulate", "../../examples/table/study.yaml", "--data", simulatedTablePath}, arguments...)...)
}

func TestSimulatePrintsRoundsAndSavesTheModelAndTheReport(t *testing.T) {
	modelPath, reportPath := filepath.Join(t.TempDir(), "model.safetensors"), filepath.Join(t.TempDir(), "report.json")
	output, err := simulateTableStudy(t, "--test-data", simulatedTablePath, "--seed=5", "--output", modelPath, "--report", reportPath)
	require.NoError(t, err)
	require.Regexp(t, `round  34  version  34  included 100 .* accuracy 0\.\d+`, output)
	var report struct{ Trials []study.TrialRecord }
	text, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &report))
	trial := report.Trials[0]
	require.Equal(t, []any{uint64(5), uint64(34), "test_data"}, []any{trial.Seed, trial.VersionCount, trial.ScoredOn})
	require.Equal(t, trial.Scores, trial.Rounds[33].Scores)
	file, err := os.ReadFile(modelPath)
	require.NoError(t, err)
	_, err = tensor.ParseModel(file)
	require.NoError(t, err)
	require.NotContains(t, string(file), tensor.OptimizerStateTensor)
}

func TestSimulateSweepsEveryCombination(t *testing.T) {
	arguments := []string{"--sweep=terms.privacy={epsilon: 0.1},{epsilon: 8}", "--sweep=dropout=0,0.2", "--repeats=2"}
	output, err := simulateTableStudy(t, append(arguments, "--json")...)
	require.NoError(t, err)
	var trials []study.TrialRecord
	hashes := map[string]bool{}
	for line := range strings.Lines(output) {
		var trial study.TrialRecord
		require.NoError(t, json.Unmarshal([]byte(line), &trial))
		require.Less(t, trial.PooledScores["loss"], trial.Scores["loss"])
		trials, hashes[trial.ModelHash] = append(trials, trial), true
	}
	require.Len(t, hashes, 8)
	require.Equal(t, map[string]string{"terms.privacy": "{epsilon: 8}", "dropout": "0.2"}, trials[7].Settings)
	require.Less(t, trials[4].Scores["loss"], trials[0].Scores["loss"])
	require.NotEmpty(t, trials[0].Refusal)
	require.Empty(t, trials[7].Refusal)

	output, err = simulateTableStudy(t, arguments...)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(output, "\npooled fit"))
	require.Regexp(t, `(?m)^terms.privacy=\{epsilon: 8\} dropout=0.2 +[·|]*[oO][·|oO]*$`, output)
	require.Contains(t, output, "'study create' would refuse terms.privacy={epsilon: 0.1} dropout=0:")
}

func TestSimulateComparesCohortSizesOnTheSamePatients(t *testing.T) {
	output, err := simulateTableStudy(t, "--sweep=cohort_size=60,200", "--json")
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(output, `"device_count":250`))
}

func TestSimulateKeepsItsInputsFromTheReport(t *testing.T) {
	path := filepath.Join(t.TempDir(), "test.csv")
	require.NoError(t, os.WriteFile(path, []byte("age\n"), 0o600))
	_, err := simulateTableStudy(t, "--test-data", path, "--report", path)
	require.ErrorContains(t, err, "--report would replace the input file")
}

func TestSimulateRefusesOneFileForTheModelAndTheReport(t *testing.T) {
	directory := t.TempDir()
	_, err := simulateTableStudy(t, "--output", directory+"/result", "--report", directory+"/./result")
	require.ErrorContains(t, err, "is named for two outputs")
}

func TestSimulateRefusesASweepThatOverwritesAnother(t *testing.T) {
	_, err := simulateTableStudy(t, "--sweep=terms.privacy.epsilon=1,2", "--sweep=terms.privacy={epsilon: 8}")
	require.ErrorContains(t, err, "terms.privacy would overwrite terms.privacy.epsilon")
}

func TestSimulateExplainsASettingThatDiverges(t *testing.T) {
	output, err := simulateTableStudy(t, "--sweep=device_learning_rate=3e38", "--sweep=model.epochs=5", "--sweep=model.architecture=mlp")
	require.NoError(t, err)
	require.Regexp(t, `Devices of .* failed, one with: .*NaN`, output)
	require.Contains(t, output, "most updates are zeros")
}

func TestSimulateNamesTheCauseOfBadInput(t *testing.T) {
	for argument, expected := range map[string]string{
		"--data=":                         "--data is required",
		"--data=absent.csv":               "absent.csv",
		"--test-data=absent-test.csv":     "absent-test.csv",
		"--subject=absent":                `"absent"`,
		"--revocations=1":                 "--revocations is 1, expected",
		"--repeats=0":                     "--repeats is 0, expected",
		"--report=absent/report.json":     "output file absent/report.json",
		"--sweep=cohort_size":             `"cohort_size" is not a key with a list`,
		"--sweep=cohort=5":                `with cohort=5: ../../examples/table/study.yaml: unknown key "cohort"`,
		"--sweep=cohort_size=100,many":    `value is "many", expected a whole number`,
		"--sweep=dropout=0,high":          "dropout=high, expected a value of --dropout",
		"--sweep=target_clipped_share=2":  "target_clipped_share is 2, expected",
		"--sweep=terms.compensation=9999": "compensation_budget is 1000000",
	} {
		output, err := simulateTableStudy(t, argument)
		require.ErrorContains(t, err, expected, argument)
		require.NotContains(t, output, "round", argument)
	}
	_, err := simulateTableStudy(t, "--sweep=terms.privacy=none", "--sweep=clip_norm=1")
	require.ErrorContains(t, err, "nothing ends its training")
	_, err = executeRootCommand(t, "study", "simulate", "../../examples/device/study.yaml", "--data", simulatedTablePath, "--versions=1")
	require.ErrorContains(t, err, "fedfence.simulate_study")
}

func TestSimulateCountsTheRowsThatCriteriaExclude(t *testing.T) {
	directory := t.TempDir()
	studyPath, dataPath := filepath.Join(directory, "study.yaml"), filepath.Join(directory, "data.csv")
	require.NoError(t, os.WriteFile(studyPath, []byte(`
name: test
title: Test
terms:
  {purpose: research, currency: USD, description: Test., eligibility: [smoker = never], columns: {smoker: {values: [never, current]}}}
schedule: {round_duration: 5s, version_limit: 1}
cohort_size: 100
model: {architecture: logistic, label: ill > 0, ranges: {age: [20, 90]}}
`), 0o600))
	rows := strings.Repeat("50,never,1\n40,never,0\n", 50) + strings.Repeat("60,current,1\n", 5) + "45,former,0\n55,,1\n"
	require.NoError(t, os.WriteFile(dataPath, []byte("age,smoker,ill\n"+rows), 0o600))
	output, err := executeRootCommand(t, "study", "simulate", studyPath, "--data", dataPath)
	require.NoError(t, err)
	require.Contains(t, output, "The criteria exclude 7 rows. In 2 of them, such as line 107, a criterion's cell is missing, undeclared or implausible.")
	output, err = executeRootCommand(t, "study", "simulate", studyPath, "--data", dataPath, "--json")
	require.NoError(t, err)
	require.Contains(t, output, `"rows":{"eligible":100,"unlabeled":0,"excluded":7,"excluded_with_invalid_cell":2}`)
}
