package study

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	queryPollInterval = 200 * time.Millisecond
	queryHelp         = `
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
}

// queryOptions are the flags that all queries have.
type queryOptions struct {
	query.RecordLimit
	isBasic bool
}

type queryBuilder func(studyHead, queryOptions) (*fedfencev1.Query, error)

// addQueryAction makes cmd request the query of build, wait for its round, and print the result.
func addQueryAction(cmd *cobra.Command, build queryBuilder) *cobra.Command {
	var options queryOptions
	cmd.Flags().BoolVar(&options.isBasic, "basic", false, "use version 1 of the query, which older devices answer too, and which has fewer figures")
	cmd.Flags().Uint32Var(&options.MaxRecordCount, "max-records", 0,
		"a device's records count as at most `N` (default: 1 in a private study, and otherwise no limit)")
	cmd.Long, cmd.Args = cmd.Short+".\n"+queryHelp, command.RequireArguments(1, 1)
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		return command.RunWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) error {
			head, err := findStudyHead(ctx, exchange, arguments[0])
			if err != nil {
				return err
			}
			if consent.GetPrivacy(head.study.GetTerms()).IsPrivate() {
				options.MaxRecordCount = max(options.MaxRecordCount, 1)
			}
			requested, err := build(head, options)
			if err != nil {
				return err
			}
			round, err := runQuery(ctx, cmd, exchange, head.study, requested)
			if err != nil {
				return err
			}
			record, err := fetchResultRecord(ctx, exchange, round, head.spec)
			if err != nil {
				return err
			}
			return command.PrintResult(cmd, record, record.printText)
		})
	}
	return cmd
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
	spec, err := train.ParseSpec(model)
	if errors.Is(err, train.ErrNoSpec) {
		err = nil
	}
	return studyHead{study, spec, model.Parameters, model.Metadata}, err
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
	if err := waitForQuery(ctx, exchange, study.GetName(), position); err != nil {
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

func waitForQuery(ctx context.Context, exchange *client.Client, studyName string, position uint64) error {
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
		if err := timeutil.Sleep(ctx, queryPollInterval); err != nil {
			return err
		}
	}
}

// parseRange parses MIN:MAX.
func parseRange(text string) (bounds query.Range, isRange bool) {
	minText, maxText, _ := strings.Cut(text, ":")
	var hasMin, hasMax bool
	bounds.Min, hasMin = protocol.ParseCellNumber(minText)
	bounds.Max, hasMax = protocol.ParseCellNumber(maxText)
	return bounds, hasMin && hasMax
}
