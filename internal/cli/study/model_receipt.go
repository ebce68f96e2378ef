package study

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func newModelReceiptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "receipt STUDY",
		Short: "Save the proof that the ledger has a version, with its model hash and manifest",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return command.RunWithClient(cmd, pki.RoleResearcher, func(ctx context.Context, exchange *client.Client) error {
				study, err := exchange.FindStudy(ctx, arguments[0])
				if err != nil {
					return err
				}
				receipt, err := exchange.GetVersionReceipt(ctx, study.GetId(), getVersionNumber(cmd))
				if err != nil {
					return err
				}
				return display.SaveReceipt(cmd, receipt)
			})
		},
	}
	addVersionFlag(cmd)
	command.AddOutputFlags(cmd, "receipt-POSITION.tlog-proof")
	return cmd
}
