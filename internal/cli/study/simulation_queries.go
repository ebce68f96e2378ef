package study

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/training/simulation"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// SimulatedResult is the outcome of one --query. Without a Result it has an Error, unless it is a dry run.
type SimulatedResult struct {
	Query    string         `json:"query"`
	Forecast ForecastRecord `json:"forecast"`
	Result   *ResultRecord  `json:"result,omitempty"`
	Error    string         `json:"error,omitempty"`
}

// parseQueryCommand takes the name of a query's command and its flags. Double quotes enclose an argument that has spaces.
func parseQueryCommand(text string) (queryCommand, error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = ' '
	arguments, err := reader.Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return queryCommand{}, err
	}
	arguments = slices.DeleteFunc(arguments, func(argument string) bool { return argument == "" })
	for _, c := range listQueryCommands() {
		if len(arguments) > 0 && c.cmd.Name() == arguments[0] {
			if err = c.cmd.Flags().Parse(arguments[1:]); err == nil && c.cmd.Flags().NArg() > 0 {
				err = fmt.Errorf("argument %q is no flag", c.cmd.Flags().Arg(0))
			}
			return c, err
		}
	}
	return queryCommand{}, errors.New("expected statistics, evaluate, coefficients or survival, followed by that command's flags")
}

// checkQueries plans each --query on the initial model, so that an invalid one fails before the training.
func checkQueries(texts []string, run *simulation.Simulation) error {
	for _, text := range texts {
		head, err := simulatedTarget{run: run}.readHead()
		if err != nil {
			return err
		}
		var plan queryPlan
		c, err := parseQueryCommand(text)
		if err == nil {
			plan, _, err = c.buildQuery(head)
		}
		if err == nil && plan.isPersistent {
			err = errors.New("--standardize must precede training, and a simulation's queries follow it")
		}
		if err != nil {
			return fmt.Errorf("--query %q: %w", text, err)
		}
	}
	return nil
}

// runSimulatedQueries records a query that fails, such as for a spent budget, because that is an outcome of the setting.
func runSimulatedQueries(ctx context.Context, texts []string, run *simulation.Simulation) (results []SimulatedResult, err error) {
	for _, text := range texts {
		result := SimulatedResult{Query: text}
		c, err := parseQueryCommand(text)
		if err != nil {
			return nil, err
		}
		result.Result, err = c.runRounds(simulatedTarget{ctx, run}, func(forecast ForecastRecord) error {
			result.Forecast = forecast
			return nil
		})
		if err != nil {
			result.Result, result.Error = nil, err.Error()
		}
		results = append(results, result)
	}
	return results, ctx.Err()
}

type simulatedTarget struct {
	ctx context.Context
	run *simulation.Simulation
}

func (t simulatedTarget) readHead() (studyHead, error) {
	model, err := tensor.ParseModel(t.run.GetModel())
	if err != nil {
		return studyHead{}, err
	}
	return newStudyHead(t.run.GetStudy(), model)
}

func (t simulatedTarget) runQuery(head studyHead, requested *fedfencev1.Query) (ResultRecord, error) {
	report, err := t.run.RunQuery(t.ctx, requested)
	if err != nil {
		return ResultRecord{}, err
	}
	round := t.run.GetStudy().GetLastRound()
	return ResultRecord{
		StudyID: round.GetStudyId(), Round: round.GetNumber(), Version: round.GetParentVersion() + 1, Report: *report,
		QueryConditions: train.NewQueryConditions(round, report, head.spec),
	}, nil
}

// printSimulatedResults prints those of the first trial of each setting.
func printSimulatedResults(writer io.Writer, trials []*TrialRecord) {
	for _, result := range trials[0].Results {
		fmt.Fprintf(writer, "\n'%s', with %s and seed %d:\n", command.UserText(result.Query), getSettingLabel(trials), trials[0].Seed)
		switch {
		case result.Error != "":
			fmt.Fprintf(writer, "No result: %s.\n", command.UserText(result.Error))
		case result.Result == nil:
			result.Forecast.printText(writer)
		default:
			result.Result.printFigures(writer)
		}
	}
}
