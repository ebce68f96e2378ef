package study

import (
	"fmt"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

func newStudyCloseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "close STUDY",
		Short: "End a study permanently",
		Long:  "End a study permanently. An open round finishes. Versions and audits stay readable.",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if err := command.ConfirmAction(cmd, fmt.Sprintf("A closed study cannot be resumed. Close study %s?", command.UserText(arguments[0]))); err != nil {
				return err
			}
			return setStudyState(cmd, arguments[0], fedfencev1.StudyState_STUDY_STATE_CLOSED, 0)
		},
	}
	command.AddYesFlag(cmd)
	return cmd
}
