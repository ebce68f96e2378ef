package benchmark

import (
	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/report"
)

func newBenchCheckCommand() *cobra.Command {
	var reportPath string
	cmd := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check the history files of a run, offline",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if err := command.CheckOutputPaths(reportPath); err != nil {
				return err
			}
			recorded, err := history.OpenShards(paths...)
			if err != nil {
				return err
			}
			result, err := report.BuildFromHistory(recorded)
			if err != nil {
				return err
			}
			return printBenchReport(cmd, result, reportPath)
		},
	}
	cmd.Flags().StringVar(&reportPath, "report", "", "write the report as JSON to `file`")
	return cmd
}
