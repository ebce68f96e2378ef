package study

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// ResultRecord is the output of a query's command, and an element of that of study results.
type ResultRecord struct {
	StudyID uint32 `json:"study_id"`
	Round   uint64 `json:"round"`
	// Version is the one that the round published. It has the tensors of its parent, which an evaluation scores.
	Version        uint64 `json:"version"`
	PinnedPosition uint64 `json:"pinned_position"`
	// ContributorEstimate is nil if ContributorCount is exact.
	ContributorEstimate *query.Estimate `json:"contributor_estimate"`
	train.QueryConditions
	query.Report
}

func newStudyResultsCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "results STUDY",
		Short: "Show the results of all queries of a study",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			records, err := command.FetchWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) ([]ResultRecord, error) {
				return listResultRecords(ctx, exchange, arguments[0])
			})
			if err != nil {
				return err
			}
			return command.PrintResult(cmd, records, func(writer io.Writer) {
				if len(records) == 0 {
					fmt.Fprintln(writer, "No results. 'study statistics' and 'study evaluate' compute some.")
				}
				for _, record := range records {
					record.printText(writer)
					fmt.Fprintln(writer)
				}
			})
		},
	}
}

func listResultRecords(ctx context.Context, exchange *client.Client, nameOrID string) ([]ResultRecord, error) {
	head, err := findStudyHead(ctx, exchange, nameOrID)
	if err != nil {
		return nil, err
	}
	rounds, err := exchange.ListRounds(ctx, head.study.GetId(), 1)
	if err != nil {
		return nil, err
	}
	records := []ResultRecord{}
	for _, round := range rounds {
		if round.GetQuery() == nil || round.GetState() != fedfencev1.RoundState_ROUND_STATE_PUBLISHED {
			continue
		}
		record, err := fetchResultRecord(ctx, exchange, round, head.spec)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

func fetchResultRecord(ctx context.Context, exchange *client.Client, round *fedfencev1.Round, spec *train.Spec) (ResultRecord, error) {
	report, err := exchange.GetReport(ctx, round.GetStudyId(), round.GetParentVersion()+1)
	if err != nil {
		return ResultRecord{}, fmt.Errorf("result of round %d: %w", round.GetNumber(), err)
	}
	return ResultRecord{
		StudyID: round.GetStudyId(), Round: round.GetNumber(), Version: round.GetParentVersion() + 1, PinnedPosition: round.GetEndPosition(),
		Report: *report, ContributorEstimate: convertCountEstimate(round.GetContributorEstimate()),
		QueryConditions: train.NewQueryConditions(round, report, spec),
	}, nil
}

func (r ResultRecord) printText(writer io.Writer) {
	fmt.Fprintf(writer, "Version %d: %s on %s devices, pinned at position %d.\n",
		r.Version, query.FormatKind(r.Kind), formatContributors(r.ContributorCount, r.ContributorEstimate), r.PinnedPosition)
	r.printFigures(writer)
}

func (r ResultRecord) printFigures(writer io.Writer) {
	for _, note := range r.ListResultNotes(&r.Report) {
		fmt.Fprintln(writer, note)
	}
	fmt.Fprintln(writer)
	for _, row := range r.ListRows() {
		fmt.Fprintf(writer, "%s\t%s\n", command.UserText(row[0]), row[1])
	}
}
