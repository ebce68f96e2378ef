package study

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// By default, the evaluation of a rare outcome pools up to maxPooledRoundCount rounds, until the AUC has targetAUCMargin.
// journal/decisions/inference.md has the measurements.
const (
	targetAUCMargin     = 0.1
	maxPooledRoundCount = 6
	maxRarePrevalence   = 0.05
	// maxUsefulAUCMargin is the predicted margin above which the rounds would be spent on too few events.
	maxUsefulAUCMargin = 0.2
)

type evaluateFlags struct {
	metrics, classes []string
	by, onlyMetric   string
	// pooledRoundCount is positive once a plan has chosen to pool by default, so that the later rounds continue it.
	pooledRoundCount int
}

func newEvaluateQuery() queryCommand {
	var flags evaluateFlags
	cmd := &cobra.Command{
		Use:   "evaluate STUDY",
		Short: "Score the latest version on the devices' held-out records",
		Example: `  fedfence study evaluate heart --dry-run
  fedfence study evaluate heart --by sex
  fedfence study evaluate heart --only auc --rounds 4
  fedfence study evaluate my-network --metric accuracy --metric loss=0:2`,
	}
	cmd.Flags().StringArrayVar(&flags.metrics, "metric", nil,
		"a mean that the devices' code returns, as `NAME`=MIN:MAX, or NAME for 0:1 (repeatable; loss is included by default)")
	cmd.Flags().StringSliceVar(&flags.classes, "classes", nil,
		"the `NAMES` of your own model's classes, for AUC, calibration and a confusion matrix; the devices' code must return probabilities, and labels as indexes from 0")
	cmd.Flags().StringVar(&flags.onlyMetric, "only", "", "spend the round on one `METRIC`, which lowers its margin: auc, mean_observed, accuracy, loss, rmse, or one of --metric")
	addGroupingFlag(cmd, &flags.by)
	return newQueryCommand(cmd, flags.planQuery).addBasicFlag().addRoundsFlag(fmt.Sprintf(
		"pool `N` rounds of --only auc or mean_observed in a private study (default: 1, but for a rare outcome up to %d of the AUC, until its margin is %v)",
		maxPooledRoundCount, targetAUCMargin))
}

func (f *evaluateFlags) planQuery(head studyHead, options queryOptions) (plan queryPlan, err error) {
	switch {
	case f.classes != nil && (head.spec != nil || options.isBasic):
		return plan, errors.New("--classes excludes --basic, and a built-in model has its own")
	case options.isBasic && (f.by != "" || f.ranksPredictions()):
		return plan, errors.New("--basic excludes --by, and --only auc or mean_observed")
	}
	grouping, err := parseGrouping(f.by, head.spec)
	if err = cmp.Or(err, checkClassNames(f.classes)); err != nil {
		return plan, err
	}
	// The bins must suit the patients of one group.
	groupCount, evaluationPlan := max(1, grouping.CountGroups()-1), planEvaluation(head, f.classes)
	evaluationPlan.DeviceCount = max(1, evaluationPlan.DeviceCount/uint32(groupCount))
	evaluation := evaluationPlan.NewEvaluation(head.parameters)
	evaluation.RecordLimit = options.RecordLimit
	for _, text := range f.metrics {
		if err := addMetric(evaluation, text, head.spec != nil, !options.isBasic); err != nil {
			return plan, err
		}
	}
	if err := f.selectMetric(evaluation); err != nil {
		return plan, err
	}
	// Without classes or clamping, version 2 of the query adds nothing.
	isClamped := options.MaxRecordCount > 0 && f.onlyMetric != query.MetricAccuracy || slices.ContainsFunc(evaluation.Metrics, func(metric query.Metric) bool { return metric.IsClamped })
	if options.isBasic || evaluation.Classes == nil && !isClamped {
		evaluation.IsDetailed, evaluation.Edges = false, nil
	}
	plan.assumptions = evaluationPlan.PredictScores(evaluation, head.parameters)
	definition := query.ScoreDefinition(evaluation)
	mayPool := options.roundCount == 0 && !options.isBasic && !head.isTraining && grouping == nil && f.metrics == nil && len(evaluation.Classes) == 2
	if mayPool && evaluationPlan.Charge > 0 && f.pooledRoundCount == 0 {
		if f.pooledRoundCount, err = choosePooledRoundCount(head, evaluationPlan, evaluation, plan.assumptions); err != nil {
			return plan, err
		}
	}
	if plan.defaultRoundCount = f.pooledRoundCount; f.pooledRoundCount > 0 {
		plan.isPrecise = func(report *query.Report) bool { return getAUCMargin(report) <= targetAUCMargin }
	}
	// Without privacy, the whole evaluation is exact.
	if f.pooledRoundCount > 0 || f.ranksPredictions() && evaluationPlan.Charge > 0 {
		if definition, err = evaluationPlan.NewRanking(evaluation, plan.assumptions); err != nil {
			return plan, err
		}
	} else if options.roundCount > 1 {
		return plan, errors.New("--rounds needs a private study, and --only auc or mean_observed")
	}
	if options.roundCount > 1 && head.isTraining && !options.isDryRun {
		return plan, fmt.Errorf("--rounds %d pools the scores of one model, but study %s is still training: wait for its version limit, or run 'fedfence study pause'",
			options.roundCount, head.study.GetName())
	}
	if grouping != nil {
		definition = query.NewSubgroups(*grouping, definition)
	}
	plan.definition = query.ContinueRanking(definition, head.metadata, head.parameters)
	plan.assumptions.PatientCount = planEvaluation(head, nil).EstimatePatientCount()
	return plan, nil
}

// choosePooledRoundCount returns 0 unless the model predicts a rare outcome, whose AUC a Ranking resolves and evaluation does not.
func choosePooledRoundCount(head studyHead, plan train.EvaluationPlan, evaluation *query.Evaluation, assumptions query.Assumptions) (int, error) {
	var prevalence float64
	for _, prediction := range assumptions.Scores.Predictions {
		prevalence += prediction.Probabilities[1] / float64(len(assumptions.Scores.Predictions))
	}
	whole, err := query.PredictReport(evaluation, assumptions, 1)
	if err != nil || prevalence > maxRarePrevalence || getAUCMargin(whole) <= targetAUCMargin {
		return 0, err
	}
	ranking, err := plan.NewRanking(evaluation, assumptions)
	if err != nil {
		return 0, err
	}
	roundCount := countAffordableRounds(head.study, maxPooledRoundCount)
	if pooled, err := query.PredictReport(ranking, assumptions, roundCount); err != nil || getAUCMargin(pooled) > maxUsefulAUCMargin {
		return 0, err
	}
	return roundCount, nil
}

// getAUCMargin returns infinity for a report without an AUC.
func getAUCMargin(report *query.Report) float64 {
	for _, metric := range report.Metrics {
		if metric.Name == query.MetricAUC && metric.Estimate != nil {
			return metric.Margin
		}
	}
	return math.Inf(1)
}

func (f *evaluateFlags) ranksPredictions() bool {
	return f.onlyMetric == query.MetricAUC || f.onlyMetric == query.MetricMeanObserved
}

// selectMetric reduces evaluation to the mean that --only names.
func (f *evaluateFlags) selectMetric(evaluation *query.Evaluation) error {
	index := slices.IndexFunc(evaluation.Metrics, func(metric query.Metric) bool {
		return metric.Name == f.onlyMetric || metric.Name == query.MetricSquaredError && f.onlyMetric == "rmse"
	})
	switch {
	case f.onlyMetric == "" || f.ranksPredictions() && len(evaluation.Classes) == 2:
		return nil
	case index >= 0:
		evaluation.Metrics = evaluation.Metrics[index:][:1]
	case f.ranksPredictions():
		return fmt.Errorf("--only %s needs a classifier of 2 classes, and this has %d", f.onlyMetric, len(evaluation.Classes))
	case f.onlyMetric == query.MetricAccuracy && evaluation.Classes != nil:
		evaluation.Metrics = []query.Metric{{Name: query.MetricAccuracy, Range: query.Range{Max: 1}}}
	default:
		return fmt.Errorf("--only names %q, expected one of %q, or for a classifier accuracy, auc or mean_observed", f.onlyMetric,
			command.ConvertValues(evaluation.Metrics, func(metric query.Metric) string { return metric.Name }))
	}
	evaluation.Classes, evaluation.Edges = nil, nil
	return nil
}

// checkClassNames refuses a name that is the index of another class, because no device can tell which of the two a label means.
func checkClassNames(classes []string) error {
	for index, name := range classes {
		number, err := strconv.ParseFloat(strings.TrimSpace(name), 64)
		if err == nil && number >= 0 && number < float64(len(classes)) && number == float64(int(number)) && int(number) != index {
			return fmt.Errorf("--classes has the name %q at index %d, but devices return labels as indexes from 0, so the label %s is ambiguous: "+
				"make the devices' code return indexes, and use names such as class_%s", name, index, name, name)
		}
	}
	return nil
}

// planEvaluation expects the devices of the last round, which can be far fewer than the cohort.
func planEvaluation(head studyHead, classes []string) train.EvaluationPlan {
	round := head.study.GetLastRound()
	return train.EvaluationPlan{
		Spec: head.spec, Classes: classes, Charge: consent.GetPrivacy(head.study.GetTerms()).Charge,
		DeviceCount: cmp.Or(round.GetContributorEstimate().GetValue(), round.GetCounts().GetAccepted(), head.study.GetConfig().GetCohortSize()),
	}
}

// addMetric adds the value of a --metric flag to evaluation, or changes the range of a metric that it has.
func addMetric(evaluation *query.Evaluation, text string, isBuiltIn, clampsRange bool) error {
	name, rangeText, hasRange := strings.Cut(text, "=")
	bounds, isRange := parseRange(rangeText)
	index := slices.IndexFunc(evaluation.Metrics, func(metric query.Metric) bool { return metric.Name == name })
	switch {
	case name == "" || hasRange && !isRange:
		return fmt.Errorf("--metric is %q, expected a name, or a name and a range such as loss=0:2", text)
	case name == query.MetricAccuracy && evaluation.Classes != nil:
		return nil // It follows from the confusion matrix.
	case index < 0 && isBuiltIn:
		return fmt.Errorf("--metric names %q, which the built-in model does not compute", name)
	case index < 0:
		index = len(evaluation.Metrics)
		evaluation.Metrics = append(evaluation.Metrics, query.Metric{Name: name, Range: query.Range{Max: 1}})
	}
	if hasRange {
		evaluation.Metrics[index].Range, evaluation.Metrics[index].IsClamped = bounds, clampsRange
	}
	return nil
}
