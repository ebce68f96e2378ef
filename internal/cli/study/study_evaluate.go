package study

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// defaultMaxLoss bounds a device's mean loss in a private study. It is the cross-entropy of guessing among 55 classes.
const defaultMaxLoss = 4

func newStudyEvaluateCommand() *cobra.Command {
	var metrics []string
	cmd := &cobra.Command{
		Use:     "evaluate STUDY",
		Short:   "Score the latest version on the devices' held-out records",
		Example: "  fedfence study evaluate heart\n  fedfence study evaluate my-network --metric accuracy --metric loss=0:2",
	}
	cmd.Flags().StringArrayVar(&metrics, "metric", nil,
		"a mean that the devices' code returns, as `NAME`=MIN:MAX, or NAME for 0:1 (repeatable; loss=0:4 is always included)")
	return addQueryAction(cmd, func(_ *fedfencev1.Study, spec *train.Spec, limit query.RecordLimit) (*fedfencev1.Query, error) {
		evaluation := &query.Evaluation{Metrics: []query.Metric{{Name: query.MetricLoss, Range: query.Range{Max: defaultMaxLoss}}}}
		if spec != nil {
			evaluation = spec.NewEvaluation()
		}
		evaluation.RecordLimit = limit
		for _, text := range metrics {
			if err := addMetric(evaluation, text, spec != nil); err != nil {
				return nil, err
			}
		}
		return query.EncodeDefinition(evaluation)
	})
}

// addMetric adds the value of a --metric flag to evaluation, or changes the range of a metric that it has.
func addMetric(evaluation *query.Evaluation, text string, isBuiltIn bool) error {
	name, rangeText, hasRange := strings.Cut(text, "=")
	bounds, isRange := parseRange(rangeText)
	index := slices.IndexFunc(evaluation.Metrics, func(metric query.Metric) bool { return metric.Name == name })
	switch {
	case name == "" || hasRange && !isRange:
		return fmt.Errorf("--metric is %q, expected a name, or a name and a range such as loss=0:2", text)
	case index < 0 && isBuiltIn:
		return fmt.Errorf("--metric names %q, which the built-in model does not compute", name)
	case index < 0:
		index = len(evaluation.Metrics)
		evaluation.Metrics = append(evaluation.Metrics, query.Metric{Name: name, Range: query.Range{Max: 1}})
	}
	if hasRange {
		evaluation.Metrics[index].Range = bounds
	}
	return nil
}
