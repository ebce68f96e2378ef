package serve

import (
	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/base/cpupriority"
	"github.com/vuong-health-commons/fedfence/internal/base/gctarget"
	"github.com/vuong-health-commons/fedfence/internal/cli/auditor"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func NewLedgerCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ledger --node DIRECTORY",
		Short: "Run one ledger replica, or export the ledger",
		Long: `Run one ledger replica: the Raft log, the consent state, the model store and the control API.

On SIGTERM or SIGINT it hands leadership to another replica, refuses new calls,
finishes those in progress, and exits.`,
		Example: "  fedfence ledger --node fedfence-cluster/nodes/ledger-0",
		Args:    cobra.NoArgs,
	}
	cmd.AddCommand(auditor.NewLedgerExportCommand(), auditor.NewLedgerCheckpointCommand())
	flags := node.AddFlags(cmd.Flags(), pki.RoleLedger)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := flags.LoadConfig()
		if err != nil {
			return err
		}
		if err := cpupriority.RequestShortSlices(); err != nil {
			config.Logger.Info("the replica keeps the default scheduler slice", "error", err)
		}
		cpupriority.CoalesceTimers()
		gctarget.StartAdjusting()
		return server.RunNode(cmd.Context(), config)
	}
	return cmd
}
