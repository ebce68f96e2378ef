package main

import (
	"fmt"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func newStudyCloseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "close STUDY",
		Short: "End a study permanently",
		Long:  "End a study permanently. An open round finishes. Versions and audits stay readable.",
		Args:  requireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if err := confirmAction(cmd, fmt.Sprintf("A closed study cannot be resumed. Close study %s?", userText(arguments[0]))); err != nil {
				return err
			}
			return setStudyState(cmd, arguments[0], fedfencev1.StudyState_STUDY_STATE_CLOSED, 0)
		},
	}
	addYesFlag(cmd)
	return cmd
}
