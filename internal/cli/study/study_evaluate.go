package study

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
)

func newStudyEvaluateCommand() *cobra.Command {
	var metrics, classes []string
	cmd := &cobra.Command{
		Use:     "evaluate STUDY",
		Short:   "Score the latest version on the devices' held-out records",
		Example: "  fedfence study evaluate heart\n  fedfence study evaluate my-network --metric accuracy --metric loss=0:2",
	}
	cmd.Flags().StringArrayVar(&metrics, "metric", nil,
		"a mean that the devices' code returns, as `NAME`=MIN:MAX, or NAME for 0:1 (repeatable; loss is always included)")
	cmd.Flags().StringSliceVar(&classes, "classes", nil,
		"the `NAMES` of your own model's classes, for AUC, calibration and a confusion matrix; the devices' code must return probabilities")
	return addQueryAction(cmd, func(head studyHead, options queryOptions) (*fedfencev1.Query, error) {
		if classes != nil && (head.spec != nil || options.isBasic) {
			return nil, errors.New("--classes excludes --basic, and a built-in model has its own")
		}
		evaluation := planEvaluation(head, classes).NewEvaluation(head.parameters)
		evaluation.RecordLimit = options.RecordLimit
		for _, text := range metrics {
			if err := addMetric(evaluation, text, head.spec != nil, !options.isBasic); err != nil {
				return nil, err
			}
		}
		// Without classes or clamping, version 2 of the query adds nothing.
		isClamped := options.MaxRecordCount > 0 || slices.ContainsFunc(evaluation.Metrics, func(metric query.Metric) bool { return metric.IsClamped })
		if options.isBasic || evaluation.Classes == nil && !isClamped {
			evaluation.IsDetailed, evaluation.Edges = false, nil
		}
		return query.EncodeDefinition(evaluation)
	})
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
