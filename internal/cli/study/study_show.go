package study

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/consent/diagnosis"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

type StudyHistoryRecord struct {
	StudyRecord
	Diagnostics []diagnosticRecord `json:"diagnostics"`
	// Rounds is absent without --rounds.
	Rounds []roundRecord `json:"rounds,omitzero"`
}

type diagnosticRecord struct {
	Code       string           `json:"code"`
	Message    command.UserText `json:"message"`
	IsBlocking bool             `json:"blocking"`
}

func newStudyShowCommand() *cobra.Command {
	var roundCount uint64
	cmd := &cobra.Command{
		Use:   "show STUDY",
		Short: "Show a study's terms and progress",
		Long: `Show a study's terms and progress, and why it publishes nothing. STUDY is a name or an ID.
Only its readers see a pending amendment, the last review, and the state of its patients and aggregators.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			record, err := fetchStudyHistory(cmd, arguments[0], roundCount)
			if err != nil {
				return err
			}
			return command.PrintResult(cmd, record, func(writer io.Writer) { record.printText(writer, display.GetLanguage(cmd)) })
		},
	}
	cmd.Flags().Uint64Var(&roundCount, "rounds", 0, "also list the last `N` rounds (needs the owner's, a reviewer's, an auditor's or an operator's credential)")
	display.AddLanguageFlag(cmd)
	return cmd
}

// fetchStudyHistory reads as a reader of the study if it can. Unless a flag needs that, it otherwise reads what is public.
func fetchStudyHistory(cmd *cobra.Command, nameOrID string, roundCount uint64) (StudyHistoryRecord, error) {
	fetchAsReader := func() (StudyHistoryRecord, error) {
		return command.FetchWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, reader *client.Client) (StudyHistoryRecord, error) {
			return getStudyHistory(ctx, reader, nameOrID, roundCount)
		})
	}
	if roundCount > 0 || cmd.Flags().Changed(command.CredentialFlag) {
		return fetchAsReader()
	}
	described, err := command.FetchWithClient(cmd, command.NoRole, func(ctx context.Context, public *client.Client) (*fedfencev1.GetStudyResponse, error) {
		return public.DescribeStudy(ctx, nameOrID)
	})
	isHidden := client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND)
	if (err == nil || isHidden) && findLocalCredential(cmd, pki.RoleResearcher) != "" {
		// The credential may be another researcher's, revoked or expired.
		if record, err := fetchAsReader(); err == nil {
			return record, nil
		}
	}
	if err != nil {
		return StudyHistoryRecord{}, err
	}
	return parseHistoryRecord(diagnosis.DiagnosePublicStudy(described))
}

func parseHistoryRecord(progress *fedfencev1.GetRoundProgressResponse) (record StudyHistoryRecord, err error) {
	record.Diagnostics = command.ConvertValues(progress.GetDiagnostics(), func(d *fedfencev1.Diagnostic) diagnosticRecord {
		return diagnosticRecord{d.GetCode(), command.UserText(d.GetMessage()), d.GetBlocking()}
	})
	record.StudyRecord, err = parseStudyRecord(progress.GetStudy())
	return record, err
}

func getStudyHistory(ctx context.Context, reader *client.Client, nameOrID string, roundCount uint64) (StudyHistoryRecord, error) {
	study, err := reader.FindStudy(ctx, nameOrID)
	if err != nil {
		return StudyHistoryRecord{}, err
	}
	progress, err := reader.GetRoundProgress(ctx, study.GetId())
	if err != nil {
		return StudyHistoryRecord{}, err
	}
	record, err := parseHistoryRecord(progress)
	if err != nil || roundCount == 0 {
		return record, err
	}
	lastNumber := progress.GetStudy().GetLastRound().GetNumber()
	rounds, err := reader.ListRounds(ctx, study.GetId(), lastNumber-min(roundCount, lastNumber)+1)
	// A round may have opened between the two reads.
	record.Rounds = command.ConvertValues(rounds[:min(uint64(len(rounds)), roundCount)], newRoundRecord)
	return record, err
}

func (s StudyHistoryRecord) printText(writer io.Writer, language string) {
	for _, diagnostic := range s.Diagnostics {
		label := "Note"
		if diagnostic.IsBlocking {
			label = "Not publishing"
		}
		fmt.Fprintf(writer, "%s:\t%s\n", label, diagnostic.Message)
	}
	s.StudyRecord.printText(writer, language)
	if s.Rounds == nil {
		return
	}
	countHeadings := "SELECTED\tACCEPTED\tEXCLUDED\tLOST\tALONE"
	if s.CountsWithheld {
		countHeadings = "CONTRIBUTORS"
	}
	fmt.Fprintf(writer, "\nROUND\tDEADLINE\t%s\tKIND\tCLIPPED\tRESULT\n", countHeadings)
	for _, round := range s.Rounds {
		counts := fmt.Sprintf("%d\t%d\t%d\t%s\t%d", round.SelectedCount, round.AcceptedCount, round.ExcludedCount, round.formatLoss(), round.AcceptedAloneCount)
		if s.CountsWithheld {
			counts = round.ContributorEstimate.String()
		} else if round.EndPosition == 0 {
			counts = "-\t-\t-\t-\t-"
		}
		fmt.Fprintf(writer, "%d\t%s\t%s\t%s\t%s\t%s\n",
			round.Number, command.FormatTime(round.CloseTimeMs), counts, round.Kind, formatShare(round.ClippedShare), round.formatState())
	}
}

func (r roundRecord) formatLoss() string {
	text := fmt.Sprint(r.LostCount)
	for _, name := range r.LostShares {
		text += " + share of " + name
	}
	return text
}
