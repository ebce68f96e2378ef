package study

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/query"
)

type statisticsFlags struct {
	columns      []string
	binCount     int
	standardizes bool
}

func newStatisticsQuery() queryCommand {
	var flags statisticsFlags
	cmd := &cobra.Command{
		Use:   "statistics STUDY",
		Short: "Compute counts, means and histograms of the devices' eligible records",
		Example: `  fedfence study statistics heart --standardize
  fedfence study statistics heart --column age=20:90 --column sex=F,M --bins 7`,
	}
	cmd.Flags().StringArrayVar(&flags.columns, "column", nil,
		"a column of the terms, as `NAME`=MIN:MAX, NAME=CATEGORY,..., or for a built-in model NAME (repeatable; default: all of a built-in model)")
	cmd.Flags().IntVar(&flags.binCount, "bins", 5, "`number` of bins for each numeric column; 0 lowers the noise of the rest")
	cmd.Flags().BoolVar(&flags.standardizes, "standardize", false, "give the means and deviations to the devices, for all later rounds")
	return newQueryCommand(cmd, flags.planQuery).addBasicFlag()
}

func (f *statisticsFlags) planQuery(head studyHead, options queryOptions) (queryPlan, error) {
	columns, err := f.listColumns(head.spec)
	if err != nil {
		return queryPlan{}, err
	}
	for i, column := range columns {
		if len(column.Categories) == 0 {
			columns[i].BinCount = f.binCount
		}
		// The bins count the values beyond a declared range. A RecordLimit clamps them instead.
		if columns[i].HasDeclaredRange = column.HasDeclaredRange && options.MaxRecordCount == 0; columns[i].HasDeclaredRange {
			columns[i].BinCount = cmp.Or(f.binCount, 1)
		}
	}
	if f.standardizes {
		if err := checkStandardizedColumns(head.metadata, columns); err != nil {
			return queryPlan{}, err
		}
	}
	statistics := &query.Statistics{RecordLimit: options.RecordLimit, Columns: columns, OmitsExactMoments: options.isBasic}
	return queryPlan{definition: statistics, assumptions: planEvaluation(head, nil).GetAssumptions(), isPersistent: f.standardizes}, nil
}

func (f *statisticsFlags) listColumns(spec *train.Spec) ([]query.Column, error) {
	switch {
	case spec != nil && spec.Preset != "" && f.standardizes:
		return nil, fmt.Errorf("the preset %s has its own scales: remove --standardize", spec.Preset)
	case len(f.columns) > 0:
		return command.ParseValues(f.columns, func(text string) (query.Column, error) { return parseColumn("--column", text, spec) })
	case spec == nil:
		return nil, errors.New("--column is required, because the model is not built in")
	}
	return spec.ListStatisticsColumns(), nil
}

func parseColumn(flagName, text string, spec *train.Spec) (query.Column, error) {
	name, values, hasValues := strings.Cut(text, "=")
	column := query.Column{Name: cells.CleanText(name)}
	if spec != nil {
		modelColumns := spec.ListStatisticsColumns()
		index := slices.IndexFunc(modelColumns, func(other query.Column) bool { return other.Name == column.Name })
		if index < 0 {
			return column, fmt.Errorf("%s names %q, which the model does not read", flagName, name)
		} else if !hasValues {
			return modelColumns[index], nil
		}
	}
	if bounds, isRange := parseRange(values); isRange {
		if column.Range, column.HasDeclaredRange = bounds, true; spec != nil {
			return column, spec.CheckNumericColumn(column.Name)
		}
	} else if column.Categories = command.ConvertValues(strings.Split(values, ","), cells.CleanText); len(column.Categories) < 2 {
		return column, fmt.Errorf("%s is %q, expected a range such as age=20:90, or categories such as sex=F,M", flagName, text)
	} else if spec != nil {
		return column, spec.CheckCategories(column.Name, column.Categories)
	}
	return column, nil
}

// checkStandardizedColumns requires each column of the standardization in metadata, which a new one replaces.
func checkStandardizedColumns(metadata map[string]string, columns []query.Column) error {
	omitted, err := query.ParseStandardization(metadata)
	for _, column := range columns {
		if len(column.Categories) == 0 {
			delete(omitted, column.Name)
		}
	}
	if len(omitted) > 0 {
		return fmt.Errorf("--standardize would discard the means and scales of %.40q: name these with --column too, or roll back to version 0", slices.Sorted(maps.Keys(omitted)))
	}
	return err
}

// checkUntrained refuses a change of the standardization under trained weights, which would make them wrong.
func checkUntrained(ctx context.Context, exchange *client.Client, study *fedfencev1.Study) error {
	initial, initialErr := fleet.ReadModel(ctx, exchange, study, 0)
	head, headErr := fleet.ReadModel(ctx, exchange, study, study.GetHeadVersion())
	if err := cmp.Or(initialErr, headErr); err != nil {
		return err
	}
	if train.HasTrainedWeights(initial) {
		return errors.New("--standardize must precede training, but the study's initial model is already trained, and needs its own means and scales")
	}
	isRunning := study.GetState() == fedfencev1.StudyState_STUDY_STATE_ACTIVE ||
		study.GetLastRound().GetState() == fedfencev1.RoundState_ROUND_STATE_OPEN
	if isRunning || !slices.Equal(initial.Parameters, head.Parameters) {
		return errors.New("--standardize must precede training: create the study with 'paused: true', " +
			"or pause it, let its round end, and roll any training back to version 0")
	}
	if spec, err := train.ParseSpec(initial); err == nil && spec.Graph == "" {
		return nil // HasTrainedWeights is exact for these architectures.
	}
	return checkTrainedSource(ctx, exchange, study, initial.Parameters)
}
