package study

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// runAsOwner calls run with the researcher's client and the named study.
func runAsOwner(cmd *cobra.Command, nameOrID string, run func(context.Context, *client.Client, *fedfencev1.Study) error) error {
	return command.RunWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) error {
		study, err := exchange.FindStudy(ctx, nameOrID)
		if err != nil {
			return err
		}
		return run(ctx, exchange, study)
	})
}

func setStudyState(cmd *cobra.Command, nameOrID string, state fedfencev1.StudyState, startTimeMs int64) error {
	return runAsOwner(cmd, nameOrID, func(ctx context.Context, owner *client.Client, study *fedfencev1.Study) (err error) {
		if study, err = owner.SetStudyState(ctx, study.GetId(), state, startTimeMs); err != nil {
			return err
		}
		return printStudy(cmd, study, func(writer io.Writer, record StudyRecord) {
			fmt.Fprintf(writer, "Study %s is %s.\n", record.Name, record.State)
			if err := consent.CheckOpensRounds(study, 0); err != nil && state == fedfencev1.StudyState_STUDY_STATE_ACTIVE {
				fmt.Fprintf(writer, "No round opens: %v.\n", err)
			} else if startTimeMs > 0 {
				fmt.Fprintf(writer, "No round opens before %s.\n", command.FormatTime(startTimeMs))
			}
		})
	})
}
