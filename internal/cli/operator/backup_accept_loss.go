package operator

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/backup"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func newBackupAcceptLossCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-loss",
		Short: "Record that no backup has the lost history (operator)",
		Long: `Record in the ledger that the segments and models that 'fedfence status' reports as lost
cannot be repaired. They then fail neither 'status' nor 'member safe-to-stop', and raise no
alert. Any other loss still does. Nothing is deleted, and 'backup repair' still works.`,
		Args: command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return command.RunWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				lost, err := backup.ListLostHistory(ctx, exchange)
				if err == nil && lost.CountItems() > 0 {
					err = command.ConfirmAction(cmd, fmt.Sprintf("Stop reporting %d lost segments and models?", lost.CountItems()))
				}
				if err == nil {
					err = lost.AcceptLoss(ctx)
				}
				if err != nil {
					return err
				}
				return command.PrintResult(cmd, map[string]int{"accepted_count": lost.CountItems()}, func(writer io.Writer) {
					fmt.Fprintf(writer, "Accepted the loss of %d segments and models.\n", lost.CountItems())
				})
			})
		},
	}
	addBackupFlags(cmd, pki.RoleOperator)
	command.AddYesFlag(cmd)
	return cmd
}
