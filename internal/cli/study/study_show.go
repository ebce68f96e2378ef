package study

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

type StudyHistoryRecord struct {
	StudyRecord
	// Rounds is absent without --rounds.
	Rounds []roundRecord `json:"rounds,omitzero"`
}

func newStudyShowCommand() *cobra.Command {
	var roundCount uint64
	cmd := &cobra.Command{
		Use:   "show STUDY",
		Short: "Show a study's terms and progress",
		Long:  "Show a study's terms and progress. STUDY is a name or an ID.\nWith --credential, its readers also see pending terms and the last review.",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			role := command.NoRole
			if roundCount > 0 || cmd.Flags().Changed(command.CredentialFlag) {
				role = pki.RoleResearcher
			}
			return command.RunWithClient(cmd, role, func(ctx context.Context, exchange *client.Client) error {
				record, err := getStudyHistory(ctx, exchange, arguments[0], roundCount)
				if err != nil {
					return err
				}
				return command.PrintResult(cmd, record, func(writer io.Writer) { record.printText(writer, display.GetLanguage(cmd)) })
			})
		},
	}
	cmd.Flags().Uint64Var(&roundCount, "rounds", 0, "also list the last `N` rounds (needs the owner's, a reviewer's, an auditor's or an operator's credential)")
	display.AddLanguageFlag(cmd)
	return cmd
}

func getStudyHistory(ctx context.Context, exchange *client.Client, nameOrID string, roundCount uint64) (StudyHistoryRecord, error) {
	study, err := exchange.FindStudy(ctx, nameOrID)
	if err != nil {
		return StudyHistoryRecord{}, err
	}
	record, err := parseStudyRecord(study)
	if err != nil || roundCount == 0 {
		return StudyHistoryRecord{StudyRecord: record}, err
	}
	lastNumber := study.GetLastRound().GetNumber()
	rounds, err := exchange.ListRounds(ctx, study.GetId(), lastNumber-min(roundCount, lastNumber)+1)
	// A round may have opened between the two reads.
	rounds = rounds[:min(uint64(len(rounds)), roundCount)]
	return StudyHistoryRecord{StudyRecord: record, Rounds: command.ConvertValues(rounds, newRoundRecord)}, err
}

func (s StudyHistoryRecord) printText(writer io.Writer, language string) {
	s.StudyRecord.printText(writer, language)
	if s.Rounds == nil {
		return
	}
	fmt.Fprintln(writer, "\nROUND\tDEADLINE\tSELECTED\tACCEPTED\tEXCLUDED\tRESULT")
	for _, round := range s.Rounds {
		counts := fmt.Sprintf("%d\t%d\t%d", round.SelectedCount, round.AcceptedCount, round.ExcludedCount)
		if round.EndPosition == 0 {
			counts = "-\t-\t-"
		}
		fmt.Fprintf(writer, "%d\t%s\t%s\t%s\n", round.Number, command.FormatTime(round.CloseTimeMs), counts, round.formatState())
	}
}
