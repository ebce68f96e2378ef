package study

import (
	"context"
	"fmt"
	"io"
	"math"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

type exclusionRecord struct {
	StudyID        uint32   `json:"study_id"`
	MandateIndexes []uint32 `json:"mandate_indexes"`
	Position       uint64   `json:"position"`
}

func newStudyExcludeCommand() *cobra.Command {
	var reason string
	cmd := &cobra.Command{
		Use:   "exclude STUDY MANDATE_INDEX... --reason TEXT",
		Short: "Permanently exclude the patients of misbehaving mandates (reviewer)",
		Long: `Exclude the patients of up to 1,000 mandates from the study. No later version includes them,
not even that of the open round, and a new grant does not change that. They keep what they
earned, and their audits show the exclusion. With the reviewer's credential,
'fedfence statement --study' and 'fedfence model get --json' list mandate indexes.`,
		Args: command.RequireArguments(2, math.MaxInt),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			indexes, err := command.ParseValues(arguments[1:], parseMandateIndex)
			if err != nil {
				return err
			}
			question := fmt.Sprintf("An exclusion cannot be undone. Exclude these mandates from study %s?", command.UserText(arguments[0]))
			if err := command.ConfirmAction(cmd, question); err != nil {
				return err
			}
			return excludeMandates(cmd, arguments[0], indexes, reason)
		},
	}
	cmd.Flags().StringVar(&reason, "reason", "", "`text` for the auditors")
	_ = cmd.MarkFlagRequired("reason") // The flag exists.
	command.AddCredentialFlag(cmd, pki.RoleReviewer)
	command.AddYesFlag(cmd)
	return cmd
}

func parseMandateIndex(text string) (uint32, error) {
	index, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("MANDATE_INDEX is %q, expected a whole number from 0 to %d", text, uint32(math.MaxUint32))
	}
	return uint32(index), nil
}

func excludeMandates(cmd *cobra.Command, nameOrID string, indexes []uint32, reason string) error {
	return command.RunWithClient(cmd, pki.RoleReviewer, func(ctx context.Context, reviewer *client.Client) error {
		study, err := reviewer.FindStudy(ctx, nameOrID)
		if err != nil {
			return err
		}
		position, err := reviewer.ExcludeMandates(ctx, study.GetId(), indexes, reason)
		if err != nil {
			return err
		}
		return command.PrintResult(cmd, exclusionRecord{study.GetId(), indexes, position}, func(writer io.Writer) {
			fmt.Fprintf(writer, "Excluded. No version after position %d includes these patients.\n", position)
		})
	})
}
