package study

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/query"
)

const maxQueryRoundCount = 100

// queryOptions are the flags that several queries have.
type queryOptions struct {
	query.RecordLimit
	isBasic, isDryRun bool
	// roundCount is 0 for the plan's default.
	roundCount int
}

// queryPlan is one round of a query.
type queryPlan struct {
	definition        query.Definition
	assumptions       query.Assumptions
	isPersistent      bool
	defaultRoundCount int
	// isPrecise, unless nil, reports whether a result needs no further round.
	isPrecise func(*query.Report) bool
}

// predictReport returns that of the first round which is precise, or else of round roundCount.
func (p queryPlan) predictReport(roundCount int) (*query.Report, error) {
	for count := 1; p.isPrecise != nil && count < roundCount; count++ {
		if report, err := query.PredictReport(p.definition, p.assumptions, count); err != nil || p.isPrecise(report) {
			return report, err
		}
	}
	return query.PredictReport(p.definition, p.assumptions, roundCount)
}

type queryPlanner func(studyHead, queryOptions) (queryPlan, error)

// queryCommand runs on a cluster as a subcommand of study, and in a simulation as a value of --query.
type queryCommand struct {
	cmd       *cobra.Command
	options   *queryOptions
	planQuery queryPlanner
}

func listQueryCommands() []queryCommand {
	return []queryCommand{newStatisticsQuery(), newEvaluateQuery(), newCoefficientsQuery(), newSurvivalQuery()}
}

func newQueryCommand(cmd *cobra.Command, planQuery queryPlanner) queryCommand {
	c := queryCommand{cmd, new(queryOptions), planQuery}
	cmd.Flags().Uint32Var(&c.options.MaxRecordCount, "max-records", 0,
		"a device's records count as at most `N` (default: 1 in a private study, and otherwise no limit)")
	cmd.Flags().BoolVar(&c.options.isDryRun, "dry-run", false, "print the predicted margins, and spend nothing")
	return c
}

func (c queryCommand) addBasicFlag() queryCommand {
	c.cmd.Flags().BoolVar(&c.options.isBasic, "basic", false, "use version 1 of the query, which older devices answer too, and which has fewer figures")
	return c
}

func (c queryCommand) addRoundsFlag(usage string) queryCommand {
	c.cmd.Flags().IntVar(&c.options.roundCount, "rounds", 0, usage)
	return c
}

// queryTarget is a study on a cluster, or a simulated one.
type queryTarget interface {
	readHead() (studyHead, error)
	runQuery(head studyHead, requested *fedfencev1.Query) (ResultRecord, error)
}

// ForecastRecord is the output of a query's --dry-run.
type ForecastRecord struct {
	Kind string `json:"kind"`
	// RoundCount is the most rounds that the query takes. Each costs a contribution.
	RoundCount   int            `json:"round_count"`
	PatientCount float64        `json:"patient_count"`
	IsPrivate    bool           `json:"private"`
	Margins      []query.Margin `json:"margins"`
}

func (r ForecastRecord) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Predicted 95%% margins of the %s, for %.0f patients with one synthetic record each. Rounds: at most %d.\n",
		query.FormatKind(r.Kind), r.PatientCount, r.RoundCount)
	for _, margin := range r.Margins {
		fmt.Fprintf(writer, "%s\t%s\n", command.UserText(margin.Name), margin)
	}
}

func (c queryCommand) buildQuery(head studyHead) (plan queryPlan, requested *fedfencev1.Query, err error) {
	options := *c.options
	if options.roundCount < 0 || options.roundCount > maxQueryRoundCount {
		return plan, nil, fmt.Errorf("--rounds is %d, expected 1 to %d", options.roundCount, maxQueryRoundCount)
	}
	if consent.GetPrivacy(head.study.GetTerms()).IsPrivate() {
		options.MaxRecordCount = max(options.MaxRecordCount, 1)
	}
	terms, termsErr := client.ParseStudyTerms(head.study)
	if plan, err = c.planQuery(head, options); cmp.Or(termsErr, err) != nil {
		return plan, nil, cmp.Or(termsErr, err)
	}
	requested, err = query.EncodeDefinition(plan.definition)
	if err = cmp.Or(err, query.CheckSignedColumns(plan.definition, terms)); err != nil {
		return plan, nil, err
	}
	requested.Persistent = plan.isPersistent
	return plan, requested, nil
}

// runRounds passes the forecast to handleForecast before anything is spent. It returns the last round's result, or nil after a dry run.
func (c queryCommand) runRounds(target queryTarget, handleForecast func(ForecastRecord) error) (*ResultRecord, error) {
	var roundCount int
	for index := 0; ; index++ {
		head, err := target.readHead()
		if err != nil {
			return nil, err
		}
		plan, requested, err := c.buildQuery(head)
		if err != nil {
			return nil, err
		}
		if index == 0 {
			roundCount = cmp.Or(c.options.roundCount, plan.defaultRoundCount, 1)
			predicted, err := plan.predictReport(roundCount)
			if err != nil {
				return nil, fmt.Errorf("predict margins: %w", err)
			}
			forecast := ForecastRecord{requested.GetKind(), roundCount, plan.assumptions.PatientCount, plan.assumptions.NoiseDeviation > 0, predicted.ListMargins()}
			if err := handleForecast(forecast); err != nil || c.options.isDryRun {
				return nil, err
			}
		}
		record, err := target.runQuery(head, requested)
		if err != nil && index > 0 {
			err = fmt.Errorf("after %d of %d rounds, whose result is in version %d: %w", index, roundCount, head.study.GetHeadVersion(), err)
		}
		if err != nil || index+1 == roundCount || record.Fit != nil && record.Fit.HasConverged || plan.isPrecise != nil && plan.isPrecise(&record.Report) {
			return &record, err
		}
	}
}
