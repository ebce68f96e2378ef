package serve

import (
	"errors"
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/deviceapi"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/server"
	"github.com/vuong-health-commons/fedfence/internal/base/cpupriority"
	"github.com/vuong-health-commons/fedfence/internal/base/gctarget"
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

On SIGTERM it refuses devices, hands its studies and updates to other aggregators,
and exits within 10 s. If none can take the updates, it exits once their rounds have
ended. A second signal stops it at once.`,
		Args: command.RequireArguments(0, 0),
	}
	flags := node.AddFlags(cmd.Flags(), pki.RoleAggregator)
	memoryBudgetMiB := cmd.Flags().Uint32("memory-budget-mib", server.DefaultMemoryBudgetBytes>>20,
		"memory for updates in `MiB`; retained updates beyond it are encrypted and written to the data directory")
	hasPSKResumption := cmd.Flags().Bool("psk-resumption", deviceapi.IsPSKResumptionDefault,
		"resume devices' connections with TLS 1.3 psk_ke and early data; with false, every connection uses Go's crypto/tls")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		config, err := loadNodeConfig(cmd, flags)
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
		gctarget.StartAdjusting()
		options := server.Options{MemoryBudgetBytes: int64(*memoryBudgetMiB) << 20, HasPSKResumption: *hasPSKResumption}
		go config.FollowStatements(cmd.Context())
		return server.RunNode(cmd.Context(), config, options, deviceListener, peerListener)
	}
	return cmd
}
