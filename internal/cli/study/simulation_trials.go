package study

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/training/simulation"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// TrialRecord is one simulation of one setting.
type TrialRecord struct {
	Settings     map[string]string `json:"settings"`
	Seed         uint64            `json:"seed"`
	DeviceCount  int               `json:"device_count"`
	VersionCount uint64            `json:"version_count"`
	// Rows is nil for external devices.
	Rows *RowCounts `json:"rows,omitempty"`
	simulation.Stop
	// Refusal is the reason for which `study create` would refuse the setting.
	Refusal string `json:"refusal,omitempty"`
	// ScoredOn is test_data, holdout or training_data.
	ScoredOn       string            `json:"scored_on,omitempty"`
	Scores         simulation.Scores `json:"scores,omitempty"`
	PooledScores   simulation.Scores `json:"pooled_scores,omitempty"`
	ModelHash      string            `json:"model_hash"`
	ElapsedSeconds float64           `json:"elapsed_seconds"`
	Rounds         []SimulatedRound  `json:"rounds"`
	// Results has one element for each --query.
	Results []SimulatedResult `json:"results,omitempty"`

	label string
}

// RowCounts accounts for the rows of --data. InvalidCount is a part of ExcludedCount.
type RowCounts struct {
	EligibleCount  int `json:"eligible"`
	UnlabeledCount int `json:"unlabeled"`
	ExcludedCount  int `json:"excluded"`
	InvalidCount   int `json:"excluded_with_invalid_cell"`
}

// SimulatedRound has Scores if it trained a version, and the command has --test-data.
type SimulatedRound struct {
	*simulation.Round
	Scores simulation.Scores `json:"scores,omitempty"`
}

// experiment is one setting: the study that it gives, and the flags with its values.
type experiment struct {
	simulateFlags
	request *fedfencev1.CreateStudyRequest
	// template has the fields that all trials of the setting share.
	template TrialRecord
}

func newExperiment(path string, flags simulateFlags, settings []studyfile.Setting) (_ *experiment, err error) {
	e := &experiment{simulateFlags: flags, template: TrialRecord{Settings: map[string]string{}}}
	var fileSettings []studyfile.Setting
	for _, setting := range settings {
		var parseErr error
		switch setting.Key {
		case "devices":
			e.deviceCount, parseErr = strconv.Atoi(setting.Value)
		case "dropout":
			e.dropoutFraction, parseErr = strconv.ParseFloat(setting.Value, 64)
		case "revocations":
			e.revocationFraction, parseErr = strconv.ParseFloat(setting.Value, 64)
		default:
			fileSettings = append(fileSettings, setting)
		}
		if parseErr != nil {
			return nil, fmt.Errorf("--sweep has %s=%s, expected a value of --%[1]s", setting.Key, setting.Value)
		}
		e.template.Settings[setting.Key] = setting.Value
		e.template.label = strings.TrimSpace(e.template.label + " " + setting.Key + "=" + setting.Value)
	}
	return e, e.addContext(e.buildRequest(path, fileSettings))
}

func (e *experiment) buildRequest(path string, settings []studyfile.Setting) error {
	if err := cmp.Or(e.validateDevices(), validateFraction("revocations", e.revocationFraction)); err != nil {
		return err
	}
	file, err := studyfile.LoadVariant(path, settings)
	if err != nil {
		return err
	}
	if e.request, err = file.BuildCreateRequest(); err != nil {
		return err
	}
	if err := studyfile.CheckUtility(e.request.GetTerms(), e.request.GetConfig(), e.request.GetInitialModel()); err != nil {
		e.template.Refusal = err.Error()
	}
	empty, err := simulation.New(e.request, simulation.Config{Devices: simulation.TableDevices{}})
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return cmp.Or(empty.CheckTrainingEnds(e.versionCount), checkQueries(e.queries, empty))
}

func (e *experiment) addContext(err error) error {
	if err == nil || e.template.label == "" {
		return err
	}
	return fmt.Errorf("with %s: %w", e.template.label, err)
}

// trialRunner prints to text, or else to lines.
type trialRunner struct {
	cmd             *cobra.Command
	text            io.Writer
	lines           *json.Encoder
	isComparison    bool
	advanceProgress func()
	hasLoadedData   bool
	// sizing has the largest cohort of all settings, so that they have the same patients by default.
	sizing *fedfencev1.RoundConfig
}

func (r *trialRunner) runTrials(e *experiment) (trials []*TrialRecord, err error) {
	config := simulation.Config{DropoutFraction: e.dropoutFraction, RevocationFraction: e.revocationFraction}
	var evaluator *train.Evaluator
	if e.hasExternalDevices {
		config.Devices = simulation.ExternalDevices{Count: e.deviceCount, Output: r.lines, Input: json.NewDecoder(r.cmd.InOrStdin())}
	} else if config.Devices, evaluator, err = r.loadData(e); err != nil {
		return nil, err
	}
	for repeat := range e.repeatCount {
		config.Seed = e.seed + uint64(repeat)
		trial, err := r.runTrial(e, config, evaluator)
		if err == nil && r.lines != nil {
			err = r.lines.Encode(trial)
		}
		if err != nil {
			return nil, err
		}
		trials = append(trials, trial)
		r.advanceProgress()
	}
	return trials, nil
}

// loadData also sets the Rows, the ScoredOn and the PooledScores of the experiment's template.
func (r *trialRunner) loadData(e *experiment) (simulation.Devices, *train.Evaluator, error) {
	initial, err := tensor.ParseModel(e.request.GetInitialModel())
	if err != nil {
		return nil, nil, err
	}
	spec, err := train.ParseSpec(initial)
	if errors.Is(err, train.ErrNoSpec) {
		return nil, nil, errors.New("model.file has no built-in architecture, so it needs your training code: pass that to Python's fedfence.simulate_study")
	}
	terms, termsErr := protocol.ParseTerms(e.request.GetTerms().GetDocument())
	if err := cmp.Or(err, termsErr); err != nil {
		return nil, nil, err
	}
	output := r.text
	if spec = spec.WithDeclarations(terms.Columns); r.hasLoadedData {
		output = io.Discard
	}
	r.hasLoadedData = true
	fmt.Fprintf(output, "Model: %s.\n", spec.DescribeTask())
	table, readTable, err := e.loadTables(output, spec, r.sizing, terms.Criteria)
	if err != nil {
		return nil, nil, err
	}
	e.template.Rows = &RowCounts{table.CountRows(), table.UnlabeledRowCount, table.Exclusions.RowCount, table.Exclusions.InvalidRowCount}
	training, scored := spec.SplitHoldout(table)
	switch {
	case training.CountRows() == 0:
		return nil, nil, fmt.Errorf("model.holdout leaves none of the %d rows for training", table.CountRows())
	case e.testDataPath != "":
		e.template.ScoredOn = "test_data"
		if scored, err = spec.LoadFile(e.testDataPath, terms.Criteria...); err != nil {
			return nil, nil, err
		}
	case spec.HoldoutShare > 0 && scored.CountRows() > 0:
		e.template.ScoredOn = "holdout"
	default:
		e.template.ScoredOn, scored = "training_data", training
	}
	evaluator := spec.NewEvaluator(scored)
	if r.isComparison {
		pooled, err := train.FitPooled(r.cmd.Context(), initial, training)
		if err == nil {
			e.template.PooledScores, err = simulation.ScoreModel(evaluator, pooled)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("pooled fit: %w", err)
		}
	}
	return simulation.NewTableDevices(e.deviceCount, readTable), evaluator, nil
}

// runTrial takes a nil evaluator for external devices.
func (r *trialRunner) runTrial(e *experiment, config simulation.Config, evaluator *train.Evaluator) (*TrialRecord, error) {
	trial, startTime := e.template, time.Now()
	run, err := simulation.New(e.request, config)
	if err != nil {
		return nil, err
	}
	trial.Seed, trial.DeviceCount, trial.Rounds = config.Seed, e.deviceCount, []SimulatedRound{}
	trial.Stop, err = run.RunTraining(r.cmd.Context(), e.versionCount, func(round *simulation.Round) (err error) {
		record, isTrained := SimulatedRound{Round: round}, round.Version > 0 && round.QueryKind == ""
		if isTrained && evaluator == nil {
			err = r.lines.Encode(map[string]any{"scored_round": round.Number, "model": run.GetModel()})
		} else if isTrained && e.testDataPath != "" {
			record.Scores, err = simulation.ScoreModel(evaluator, run.GetModel())
		}
		if trial.Rounds, trial.VersionCount = append(trial.Rounds, record), max(trial.VersionCount, round.Version); !r.isComparison {
			fmt.Fprintln(r.text, command.UserText(record.formatLine()))
		}
		return err
	})
	if err == nil && evaluator != nil {
		trial.Scores, err = simulation.ScoreModel(evaluator, run.GetModel())
	}
	if err != nil {
		return nil, err
	}
	trial.ModelHash = fmt.Sprintf("%x", sha256.Sum256(run.GetModel()))
	if trial.Results, err = runSimulatedQueries(r.cmd.Context(), e.queries, run); err != nil {
		return nil, err
	}
	if trial.ElapsedSeconds = time.Since(startTime).Seconds(); e.outputPath == "" {
		return &trial, nil
	}
	file, err := run.ExportModel()
	if err != nil {
		return nil, err
	}
	return &trial, saveModel(e.outputPath, file, e.force)
}
