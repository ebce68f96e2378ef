package study

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	queryPollInterval    = 200 * time.Millisecond
	capacityPollInterval = time.Second
	queryHelp            = `
It is the study's next round, which opens even if the study is paused or at its version limit.
Like any round, it publishes a version, pays its contributors, and costs each of them one
contribution of the privacy budget. After an interruption, 'study results' shows the result.`
)

// studyHead is a study with its head version.
type studyHead struct {
	study *fedfencev1.Study
	// spec is nil unless the model is built in.
	spec       *train.Spec
	parameters []float32
	metadata   map[string]string
	// isTraining means that a training round may open between two queries. It is false in a simulation.
	isTraining bool
}

// buildClusterCommand returns the subcommand that requests the query, waits for its rounds, and prints the result.
func (c queryCommand) buildClusterCommand() *cobra.Command {
	c.cmd.Long, c.cmd.Args = c.cmd.Short+".\n"+queryHelp, command.RequireArguments(1, 1)
	c.cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		return command.RunWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) error {
			record, err := c.runRounds(clusterTarget{ctx, cmd, exchange, arguments[0]}, func(forecast ForecastRecord) error {
				if c.options.isDryRun {
					return command.PrintResult(cmd, forecast, forecast.printText)
				}
				table := tabwriter.NewWriter(cmd.ErrOrStderr(), 0, 0, 2, ' ', 0)
				if forecast.IsPrivate {
					forecast.printText(table)
				}
				return table.Flush()
			})
			if err != nil || record == nil {
				return err
			}
			return command.PrintResult(cmd, record, record.printText)
		})
	}
	return c.cmd
}

type clusterTarget struct {
	ctx      context.Context
	cmd      *cobra.Command
	exchange *client.Client
	nameOrID string
}

func (t clusterTarget) readHead() (studyHead, error) {
	head, err := findStudyHead(t.ctx, t.exchange, t.nameOrID)
	head.isTraining = consent.CheckOpensRounds(head.study, head.study.GetLastRound().GetEndTimeMs()) == nil
	return head, err
}

func (t clusterTarget) runQuery(head studyHead, requested *fedfencev1.Query) (ResultRecord, error) {
	round, err := runQuery(t.ctx, t.cmd, t.exchange, head.study, requested)
	if err != nil {
		return ResultRecord{}, err
	}
	return fetchResultRecord(t.ctx, t.exchange, round, head.spec)
}

func findStudyHead(ctx context.Context, exchange *client.Client, nameOrID string) (studyHead, error) {
	study, err := exchange.FindStudy(ctx, nameOrID)
	if err != nil {
		return studyHead{}, err
	}
	model, err := fleet.ReadModel(ctx, exchange, study, study.GetHeadVersion())
	if err != nil {
		return studyHead{}, err
	}
	return newStudyHead(study, model)
}

func newStudyHead(study *fedfencev1.Study, model *tensor.Model) (studyHead, error) {
	spec, err := train.ParseSpec(model)
	if errors.Is(err, train.ErrNoSpec) {
		err = nil
	}
	return studyHead{study: study, spec: spec, parameters: model.Parameters, metadata: model.Metadata}, err
}

// runQuery returns the published round of a new query.
func runQuery(
	ctx context.Context, cmd *cobra.Command, exchange *client.Client, study *fedfencev1.Study, requested *fedfencev1.Query,
) (*fedfencev1.Round, error) {
	if requested.GetPersistent() {
		if err := checkUntrained(ctx, exchange, study); err != nil {
			return nil, err
		}
	}
	position, err := exchange.RequestQuery(ctx, study.GetId(), requested)
	if err != nil {
		return nil, err
	}
	duration := time.Duration(study.GetConfig().GetDurationMs()) * time.Millisecond
	cmd.PrintErrf("Waiting for the next round of study %s, which lasts %s.\n", study.GetName(), duration)
	if err := waitForQuery(ctx, cmd, exchange, study.GetName(), position); err != nil {
		return nil, err
	}
	rounds, err := exchange.ListRounds(ctx, study.GetId(), study.GetLastRound().GetNumber()+1)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(rounds, func(round *fedfencev1.Round) bool { return round.GetQuery().GetPosition() == position })
	if index < 0 {
		return nil, fmt.Errorf("a rollback cancelled the query at position %d, at no cost", position)
	} else if round := rounds[index]; round.GetState() != fedfencev1.RoundState_ROUND_STATE_PUBLISHED {
		return nil, fmt.Errorf("round %d was aborted, at no cost: %s", round.GetNumber(), round.GetAbortReason())
	}
	return rounds[index], nil
}

func waitForQuery(ctx context.Context, cmd *cobra.Command, exchange *client.Client, studyName string, position uint64) error {
	var reportedStartTimeMs int64
	var capacityCheckTime time.Time
	isOverloadReported := false
	for {
		described, err := exchange.DescribeStudy(ctx, studyName)
		study := described.GetStudy()
		if err != nil || study.GetPendingQuery().GetPosition() != position {
			return err
		}
		cause := consent.CheckOpensRounds(study, described.GetCluster().GetTimeMs())
		if cause != nil && study.GetLastRound().GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN {
			return fmt.Errorf("the query stays pending, because no round opens: %w", cause)
		}
		if startTimeMs := study.GetStartTimeMs(); startTimeMs > described.GetCluster().GetTimeMs() && startTimeMs != reportedStartTimeMs {
			reportedStartTimeMs = startTimeMs
			cmd.PrintErrf("No round opens before %s. 'study resume %s' opens one now.\n", command.FormatTime(startTimeMs), studyName)
		}
		if !isOverloadReported && study.GetLastRound().GetQuery().GetPosition() == position && time.Since(capacityCheckTime) >= capacityPollInterval {
			isOverloadReported, capacityCheckTime = reportOverload(ctx, cmd, exchange, study.GetId()), time.Now()
		}
		if err := timeutil.Sleep(ctx, queryPollInterval); err != nil {
			return err
		}
	}
}

// reportOverload prints a warning if the aggregators lack capacity for the study's cohort, and reports whether it did.
// A failed read must not end the wait for the query's result.
func reportOverload(ctx context.Context, cmd *cobra.Command, exchange *client.Client, studyID uint32) bool {
	progress, err := exchange.GetRoundProgress(ctx, studyID)
	if err != nil || progress.GetCohortCapacity() == 0 {
		return false
	}
	cmd.PrintErrf("Warning: the aggregators are overloaded, so this query may cover only about %d devices. The cohort size is %d.\n",
		progress.GetCohortCapacity(), progress.GetStudy().GetConfig().GetCohortSize())
	return true
}

// parseRange parses MIN:MAX.
func parseRange(text string) (bounds query.Range, isRange bool) {
	minText, maxText, _ := strings.Cut(text, ":")
	var hasMin, hasMax bool
	bounds.Min, hasMin = protocol.ParseCellNumber(minText)
	bounds.Max, hasMax = protocol.ParseCellNumber(maxText)
	return bounds, hasMin && hasMax
}
