package study

import (
	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

func newStudyPauseCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "pause STUDY",
		Short: "Open no more training rounds until the study is resumed",
		Long:  "Open no more training rounds until the study is resumed. An open round finishes, and patients can still grant.",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return setStudyState(cmd, arguments[0], fedfencev1.StudyState_STUDY_STATE_PAUSED, 0)
		},
	}
}
