package serve

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/server"
	"github.com/vuong-health-commons/fedfence/internal/base/cpupriority"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func NewAggregatorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "aggregator --node DIRECTORY",
		Short: "Run an aggregator",
		Long: `Run an aggregator: serve devices, and coordinate a share of the studies.

On SIGTERM it refuses devices, hands its studies to other aggregators, and exits
once the rounds that hold its updates have ended. A second signal stops it at once.`,
		Args: command.RequireArguments(0, 0),
	}
	flags := node.AddFlags(cmd.Flags(), pki.RoleAggregator)
	memoryBudgetMiB := cmd.Flags().Uint32("memory-budget-mib", server.DefaultMemoryBudgetBytes>>20,
		"memory for updates in `MiB`; retained updates beyond it are encrypted and written to the data directory")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := flags.LoadConfig()
		if err != nil {
			return err
		}
		deviceListener, err := netconn.ListenTCP(cmd.Context(), config.ListenAddress)
		if err != nil {
			return fmt.Errorf("open device port: %w", err)
		}
		peerListener, err := netconn.ListenTCP(cmd.Context(), config.PeerListenAddress)
		if err != nil {
			return errors.Join(fmt.Errorf("open peer port: %w", err), deviceListener.Close())
		}
		// Revocations at a replica on this machine go before devices. On loopback the devices would gain that priority too.
		if !deviceListener.Addr().(*net.TCPAddr).IP.IsLoopback() {
			if err := cpupriority.LowerPriority(); err != nil {
				config.Logger.Info("the aggregator keeps its CPU priority", "error", err)
			}
		}
		cpupriority.CoalesceTimers()
		options := server.Options{MemoryBudgetBytes: int64(*memoryBudgetMiB) << 20}
		return server.RunNode(cmd.Context(), config, options, deviceListener, peerListener)
	}
	return cmd
}
