package study

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// defaultFitRoundCount bounds the rounds of a fit without privacy. From zeros, a rare outcome needs about 10.
const defaultFitRoundCount = 12

// outcomeFlags name the outcome of a model that is not built in.
type outcomeFlags struct {
	outcome, timeColumn string
	intervalEnds        []float64
}

func (f *outcomeFlags) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.outcome, "outcome", "", "for your own model, a column of the terms, as `NAME`=MIN:MAX, or NAME=CATEGORY,CATEGORY with the event last; or the range of a built-in model's numeric label")
	cmd.Flags().StringVar(&f.timeColumn, "time", "", "for your own model, the `column` with the time of the event or of censoring")
	cmd.Flags().Float64SliceVar(&f.intervalEnds, "intervals", nil, "the `ENDS` of the intervals of time (default: those of a built-in model)")
}

// parseOutcome returns a nil FollowUp unless the outcome is a time to an event.
func (f *outcomeFlags) parseOutcome(spec *train.Spec) (outcome query.Variable, followUp *query.FollowUp, err error) {
	switch {
	case spec == nil && (f.outcome == "" || (f.timeColumn == "") != (f.intervalEnds == nil)):
		return outcome, nil, errors.New("the model is not built in, so --outcome is required, and a time to an event needs both --time and --intervals")
	case spec == nil:
		column, err := parseColumn("--outcome", f.outcome, nil)
		if outcome = query.NewVariable(column); len(column.Categories) > 0 {
			outcome.Centers, outcome.Scales = nil, nil
		}
		if f.timeColumn != "" {
			followUp = &query.FollowUp{TimeColumn: cells.CleanText(f.timeColumn), IntervalEnds: f.intervalEnds}
		}
		return outcome, followUp, err
	case f.outcome != "" || f.timeColumn != "":
		return outcome, nil, errors.New("a built-in model has its own label and time column: remove --outcome and --time")
	}
	if followUp = spec.GetFollowUp(); f.intervalEnds != nil {
		if followUp == nil {
			return outcome, nil, errors.New("--intervals needs a model with the key survival")
		}
		followUp.IntervalEnds = f.intervalEnds
	}
	outcome, err = spec.GetOutcome()
	return outcome, followUp, err
}

// parseLabelRange returns a numeric label with the range to which a RecordLimit clamps it.
// It assumes no range from the label's scale, because that would cut off the tail of a skewed label.
func (f *outcomeFlags) parseLabelRange(spec *train.Spec) (query.Variable, error) {
	column := query.Column{Name: spec.Label.Name, Range: spec.Ranges[spec.Label.Name]}
	if f.outcome != "" {
		var err error
		if column, err = parseColumn("--outcome", f.outcome, nil); err != nil {
			return query.Variable{}, err
		}
	}
	if column.Name != spec.Label.Name || column.Range == (query.Range{}) {
		return query.Variable{}, fmt.Errorf("a linear fit with privacy or --max-records needs the range of the label, under the key ranges or as --outcome %s=MIN:MAX", spec.Label.Name)
	}
	return query.NewVariable(column), nil
}

type coefficientFlags struct {
	outcomeFlags
	columns []string
}

func newCoefficientsQuery() queryCommand {
	var flags coefficientFlags
	cmd := &cobra.Command{
		Use:   "coefficients STUDY",
		Short: "Estimate odds ratios, hazard ratios or linear coefficients, with confidence intervals",
		Example: `  fedfence study coefficients heart
  fedfence study coefficients heart --column age --column sex=M,F
  fedfence study coefficients my-network --outcome died=0,1 --column age=20:90`,
	}
	cmd.Flags().StringArrayVar(&flags.columns, "column", nil,
		"a predictor, as `NAME`=MIN:MAX, NAME=CATEGORY,... with the reference first, or for a built-in model NAME (repeatable; default: all of a built-in model)")
	flags.addFlags(cmd)
	return newQueryCommand(cmd, flags.planQuery).addRoundsFlag(
		fmt.Sprintf("run up to `N` rounds, until the fit has converged (default: 1 in a private study, and otherwise %d)", defaultFitRoundCount))
}

func (f *coefficientFlags) planQuery(head studyHead, options queryOptions) (plan queryPlan, err error) {
	regression := &query.Regression{RecordLimit: options.RecordLimit}
	if spec := head.spec; spec != nil && len(spec.Classes) == 0 && options.MaxRecordCount > 0 && f.timeColumn == "" && f.intervalEnds == nil {
		regression.Outcome, err = f.parseLabelRange(spec)
	} else {
		regression.Outcome, regression.FollowUp, err = f.parseOutcome(spec)
	}
	if err != nil {
		return plan, err
	}
	if regression.Predictors, err = f.listPredictors(head.spec); err != nil {
		return plan, err
	}
	if err := regression.ValidateDesign(); err != nil {
		return plan, err
	}
	if head.spec != nil {
		if f.intervalEnds != nil {
			return plan, errors.New("the hazard ratios of a built-in model have its intervals: remove --intervals")
		}
		if err := head.spec.FitStart(regression, head.parameters); err != nil {
			return plan, err
		}
	}
	plan = queryPlan{definition: regression, assumptions: planEvaluation(head, nil).GetAssumptions()}
	if plan.assumptions.NoiseDeviation == 0 {
		plan.defaultRoundCount = defaultFitRoundCount
	}
	regression.ContinueFit(head.metadata)
	regression.ChooseGains(plan.assumptions)
	return plan, nil
}

func (f *coefficientFlags) listPredictors(spec *train.Spec) ([]query.Variable, error) {
	if len(f.columns) == 0 && spec == nil {
		return nil, errors.New("--column is required, because the model is not built in")
	} else if len(f.columns) == 0 {
		return spec.ListPredictors(), nil
	}
	return command.ParseValues(f.columns, func(text string) (query.Variable, error) {
		column, err := parseColumn("--column", text, spec)
		if err != nil {
			return query.Variable{}, err
		}
		if spec != nil {
			own := spec.ListPredictors()
			switch index := slices.IndexFunc(own, func(predictor query.Variable) bool { return predictor.Name == column.Name }); {
			case index < 0:
				return query.Variable{}, fmt.Errorf("--column names %q, which is no input of the model", column.Name)
			case !strings.Contains(text, "="):
				return own[index], nil
			case len(column.Categories) != len(own[index].Categories):
				return query.Variable{}, fmt.Errorf("--column is %q, expected the name alone, or all of the categories %.40q", text, own[index].Categories)
			}
		}
		return query.NewVariable(column), nil
	})
}

func newSurvivalQuery() queryCommand {
	var flags outcomeFlags
	var by string
	cmd := &cobra.Command{
		Use:   "survival STUDY",
		Short: "Estimate Kaplan-Meier curves, with confidence intervals",
		Example: `  fedfence study survival heart --by sex
  fedfence study survival my-network --outcome died=0,1 --time days --intervals 30,90,365`,
	}
	flags.addFlags(cmd)
	addGroupingFlag(cmd, &by)
	return newQueryCommand(cmd, func(head studyHead, options queryOptions) (plan queryPlan, err error) {
		outcome, followUp, outcomeErr := flags.parseOutcome(head.spec)
		grouping, err := parseGrouping(by, head.spec)
		if err = cmp.Or(outcomeErr, err); err != nil {
			return plan, err
		} else if followUp == nil {
			return plan, errors.New("a curve needs a time to an event: the key survival of a built-in model, or for your own --time and --intervals")
		}
		plan.definition = &query.Survival{RecordLimit: options.RecordLimit, FollowUp: *followUp, Outcome: outcome, By: grouping}
		if plan.assumptions = planEvaluation(head, nil).GetAssumptions(); head.spec != nil && flags.intervalEnds == nil && slices.ContainsFunc(head.parameters, isNonzero) {
			plan.assumptions.Hazards, err = head.spec.PredictHazards(head.parameters)
		}
		return plan, err
	})
}

func isNonzero(value float32) bool { return value != 0 }
