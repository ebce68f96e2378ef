package study

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
)

const maxTrialCount = 100_000

type simulateFlags struct {
	deviceFlags
	reportPath, outputPath    string
	sweeps, queries           []string
	seed, versionCount        uint64
	repeatCount               int
	revocationFraction        float64
	hasExternalDevices, force bool
}

func newStudySimulateCommand() *cobra.Command {
	var flags simulateFlags
	cmd := &cobra.Command{
		Use:   "simulate STUDY.yaml --data FILE",
		Short: "Train a study on a table without a cluster, to choose its settings",
		Long: `Run a study in this process, with the training, clipping, noise and optimizer of
devices and servers. It spends nobody's budget. With --sweep or --repeats, it
compares the trials with the pooled fit: the same model, trained on all rows at
once without privacy. --json prints one line for each trial.`,
		Example: "  fedfence study simulate study.yaml --data patients.csv --test-data test.csv\n" +
			"  fedfence study simulate study.yaml --data patients.csv --sweep terms.privacy.epsilon=1,2,4 --repeats 10",
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error { return simulateStudy(cmd, arguments[0], flags) },
	}
	set := cmd.Flags()
	set.StringVar(&flags.dataPath, "data", "", "CSV `file` whose rows are divided among the devices (required)")
	flags.addFlags(cmd)
	set.Float64Var(&flags.revocationFraction, "revocations", 0, "`fraction` of the remaining patients who revoke in each round")
	set.Uint64Var(&flags.versionCount, "versions", 0, "stop after this many versions (default: when the study would stop)")
	set.Uint64Var(&flags.seed, "seed", 1, "seed of the selections, dropouts, revocations, rounding and noise; each repeat adds 1")
	set.StringArrayVar(&flags.sweeps, "sweep", nil,
		"`KEY=VALUES`, separated by commas, for a key of the study file or for devices, dropout or revocations; repeat it for all combinations")
	set.StringArrayVar(&flags.queries, "query", nil,
		"after the training, run a `COMMAND` of study with its flags, such as 'coefficients' or 'evaluate --by sex' (repeatable)")
	set.IntVar(&flags.repeatCount, "repeats", 1, "number of trials of each setting")
	set.StringVar(&flags.reportPath, "report", "", "write the report as JSON to `file`")
	set.StringVarP(&flags.outputPath, "output", "o", "", "save the last version of a single trial to `file`")
	set.BoolVar(&flags.force, "force", false, "replace an output file that has other content")
	set.BoolVar(&flags.hasExternalDevices, "external-devices", false, "exchange tasks and uploads on the standard streams, for Python's simulate_study")
	_ = set.MarkHidden("external-devices") // The flag exists.
	return cmd
}

// listSettings returns every combination of the values of --sweep.
func (f *simulateFlags) listSettings() ([][]studyfile.Setting, error) {
	if f.repeatCount < 1 || f.repeatCount > maxTrialCount {
		return nil, fmt.Errorf("--repeats is %d, expected 1 to %d", f.repeatCount, maxTrialCount)
	}
	combinations := [][]studyfile.Setting{nil}
	for _, sweep := range f.sweeps {
		values, err := studyfile.ParseSweep(sweep)
		switch {
		case err != nil:
			return nil, fmt.Errorf("--sweep: %w", err)
		case slices.ContainsFunc(combinations[0], func(other studyfile.Setting) bool { return other.Key == values[0].Key }):
			return nil, fmt.Errorf("--sweep has the key %s twice: separate its values by commas", values[0].Key)
		case len(combinations)*len(values)*f.repeatCount > maxTrialCount:
			return nil, fmt.Errorf("--sweep and --repeats give more than the limit of %d trials", maxTrialCount)
		}
		for _, earlier := range combinations[0] {
			if strings.HasPrefix(earlier.Key, values[0].Key+".") {
				return nil, fmt.Errorf("--sweep of %s would overwrite %s: list %[1]s first", values[0].Key, earlier.Key)
			}
		}
		var extended [][]studyfile.Setting
		for _, combination := range combinations {
			for _, value := range values {
				extended = append(extended, append(slices.Clip(combination), value))
			}
		}
		combinations = extended
	}
	if f.outputPath != "" && len(combinations)*f.repeatCount > 1 {
		return nil, fmt.Errorf("--output needs a single trial, and --sweep and --repeats give %d", len(combinations)*f.repeatCount)
	}
	return combinations, nil
}

func (f *simulateFlags) checkOutputPaths(studyPath string) error {
	return cmp.Or(checkInputsAreKept("report", f.reportPath, studyPath, f.dataPath, f.testDataPath),
		checkSafetensorsPath(f.outputPath), command.CheckOutputPaths(f.reportPath, f.outputPath))
}

func simulateStudy(cmd *cobra.Command, path string, flags simulateFlags) error {
	if flags.dataPath == "" && !flags.hasExternalDevices {
		return errors.New("--data is required: it names the CSV file whose rows the simulated patients hold")
	}
	combinations, err := flags.listSettings()
	if err := errors.Join(err, flags.checkOutputPaths(path)); err != nil {
		return err
	}
	// An invalid setting must fail before the first trial.
	experiments, sizing := make([]*experiment, len(combinations)), new(fedfencev1.RoundConfig)
	for i, settings := range combinations {
		if experiments[i], err = newExperiment(path, flags, settings); err != nil {
			return err
		}
		config := experiments[i].request.GetConfig()
		sizing.CohortSize, sizing.MinContributorCount = max(sizing.CohortSize, config.GetCohortSize()), max(sizing.MinContributorCount, config.GetMinContributorCount())
	}
	runner := &trialRunner{cmd: cmd, sizing: sizing, text: cmd.OutOrStdout(), advanceProgress: func() {}}
	if command.IsJSONRequested(cmd) || flags.hasExternalDevices {
		runner.text, runner.lines = io.Discard, json.NewEncoder(cmd.OutOrStdout())
	}
	if runner.isComparison = (len(flags.sweeps) > 0 || flags.repeatCount > 1) && !flags.hasExternalDevices; runner.isComparison {
		bar := command.NewProgressBar("simulating", len(experiments)*flags.repeatCount)
		runner.advanceProgress = func() { _ = bar.Add(1) }
	}
	var trialsBySetting [][]*TrialRecord
	for _, e := range experiments {
		trials, err := runner.runTrials(e)
		if err != nil {
			return e.addContext(err)
		}
		trialsBySetting = append(trialsBySetting, trials)
	}
	if err := printTrials(runner.text, trialsBySetting, runner.isComparison); err != nil || flags.reportPath == "" {
		return err
	}
	return jsonfile.WriteValue(flags.reportPath, map[string]any{"trials": slices.Concat(trialsBySetting...)}, 0o644)
}
