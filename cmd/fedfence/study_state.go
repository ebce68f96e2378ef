package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/pki"
)

func newStudyPauseCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "pause STUDY",
		Short: "Open no more rounds until the study is resumed",
		Long:  "Open no more rounds until the study is resumed. An open round finishes, and patients can still grant.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return setStudyState(cmd, arguments[0], fedfencev1.StudyState_STUDY_STATE_PAUSED, 0)
		},
	}
}

func newStudyResumeCommand() *cobra.Command {
	var startTime string
	cmd := &cobra.Command{
		Use:   "resume STUDY",
		Short: "Open rounds again",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			var startTimeMs int64
			if startTime != "" {
				parsed, err := parseTime("at", startTime, time.Now())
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

func newStudyCloseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "close STUDY",
		Short: "End a study permanently",
		Long:  "End a study permanently. An open round finishes. Versions and audits stay readable.",
		Args:  cobra.ExactArgs(1),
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

func setStudyState(cmd *cobra.Command, nameOrID string, state fedfencev1.StudyState, startTimeMs int64) error {
	return runWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) error {
		study, err := exchange.FindStudy(ctx, nameOrID)
		if err != nil {
			return err
		}
		if study, err = exchange.SetStudyState(ctx, study.GetId(), state, startTimeMs); err != nil {
			return err
		}
		record := newStudyRecord(study)
		return printResult(cmd, record, func(writer io.Writer) {
			fmt.Fprintf(writer, "Study %s is %s.\n", record.Name, record.State)
			if startTimeMs > 0 {
				fmt.Fprintf(writer, "No round opens before %s.\n", formatTime(startTimeMs))
			}
		})
	})
}
