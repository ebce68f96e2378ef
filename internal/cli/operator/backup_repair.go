package operator

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/backup"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func newBackupRepairCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "repair SOURCE...",
		Short: "Put lost history back into the running cluster (operator)",
		Long: `Rebuild the segments and models that 'fedfence status' reports as lost from the sources,
which are those of 'fedfence restore', and send them to the replicas. The cluster keeps
serving, and no mandate is suspended. $TMPDIR needs room for a copy of the ledger.`,
		Args: command.RequireArguments(1, maxSourceCount),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return command.RunWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				var progress command.StageProgress
				counts, err := backup.RepairCluster(ctx, backup.SourceOptions{
					Locations: arguments, ClusterDirectory: command.GetClusterDirectory(cmd), RootPath: command.GetFlag(cmd, command.RootFlag),
				}, exchange, progress.StartStage)
				if progress.FinishStage(); err == nil && counts.RemainingCount > 0 {
					err = fmt.Errorf("%d segments and models remain lost: the backup is older than they are, or lacks them too. "+
						"If no other backup has them, run 'fedfence backup accept-loss'", counts.RemainingCount)
				}
				return errors.Join(err, command.PrintResult(cmd, counts, func(writer io.Writer) {
					fmt.Fprintf(writer, "Repaired %d segments and models.\n", counts.RepairedCount)
				}))
			})
		},
	}
	addBackupFlags(cmd, pki.RoleOperator)
	command.AddRootFlag(cmd)
	return cmd
}
