package serve

import (
	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/base/cpupriority"
	"github.com/vuong-health-commons/fedfence/internal/base/gctarget"
	"github.com/vuong-health-commons/fedfence/internal/base/hugepage"
	"github.com/vuong-health-commons/fedfence/internal/cli/auditor"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// ledgerHugePageHeapBytes is about the heap of a replica with a million patients.
const ledgerHugePageHeapBytes = 512 << 20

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
	// It saves about a third of an idle replica's CPU time. It is off because on reference.json it gains nothing measurable, and raises the revocation p99.
	// Turn it on where replicas are mostly idle, and CPU time matters more than the tail. See journal/decisions/replica-loop.md.
	adjustsCores := cmd.Flags().Bool("adjust-cores", false, "use fewer cores while the load is light, which saves CPU time and lengthens the slowest calls")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := loadNodeConfig(cmd, flags)
		if err != nil {
			return err
		}
		if err := cpupriority.RequestShortSlices(); err != nil {
			config.Logger.Info("the replica keeps the default scheduler slice", "error", err)
		}
		cpupriority.CoalesceTimers()
		gctarget.StartAdjusting()
		go hugepage.AdviseExecutable()
		hugepage.AdviseHeap(ledgerHugePageHeapBytes)
		config.AdjustsCoreCount = *adjustsCores
		go config.FollowStatements(cmd.Context())
		return server.RunNode(cmd.Context(), config)
	}
	return cmd
}
