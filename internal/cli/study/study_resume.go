package study

import (
	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

func newStudyResumeCommand() *cobra.Command {
	var startTime string
	cmd := &cobra.Command{
		Use:   "resume STUDY",
		Short: "Open rounds again",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			var startTimeMs int64
			if startTime != "" {
				parsed, err := command.ParseLedgerTime(cmd, "at")
				if err != nil {
					return err
				}
				startTimeMs = parsed.UnixMilli()
			}
			return setStudyState(cmd, arguments[0], fedfencev1.StudyState_STUDY_STATE_ACTIVE, startTimeMs)
		},
	}
	cmd.Flags().StringVar(&startTime, "at", "", "open no round before this `time`: a date, an RFC 3339 time, or a duration such as 12h")
	return cmd
}
