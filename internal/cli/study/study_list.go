package study

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func newStudyListCommand() *cobra.Command {
	var isPendingOnly bool
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the studies",
		Long:  "List the studies that patients see. With --credential, also list those of the holder that await approval.",
		Args:  command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			role := command.NoRole
			if isPendingOnly || cmd.Flags().Changed(command.CredentialFlag) {
				role = pki.RoleReviewer
			}
			return command.RunWithClient(cmd, role, func(ctx context.Context, exchange *client.Client) error {
				studies, err := exchange.ListStudies(ctx)
				if err != nil {
					return err
				}
				studies = slices.DeleteFunc(studies, func(study *fedfencev1.Study) bool { return isPendingOnly && computePendingHash(study) == "" })
				records, err := command.ParseValues(studies, parseStudyRecord)
				if err != nil {
					return err
				}
				return command.PrintResult(cmd, records, func(writer io.Writer) {
					fmt.Fprintln(writer, "ID\tNAME\tSTATE\tREVIEW\tEPSILON\tVERSION\tOWNER\tTITLE")
					for _, study := range records {
						fmt.Fprintf(writer, "%d\t%s\t%s\t%s\t%s\t%d\t%s\t%s\n",
							study.ID, study.Name, study.State, study.ReviewState, study.Terms.Privacy.FormatBudget(), study.HeadVersion, study.Owner, study.Title)
					}
					display.PrintBenchmarkNotice(writer, len(records) > 0 && records[0].BenchmarkCluster)
				})
			})
		},
	}
	cmd.Flags().BoolVar(&isPendingOnly, "pending", false, "list only studies that await review, or whose amendment does (reviewer)")
	return cmd
}
