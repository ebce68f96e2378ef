// Package serve has the commands that run servers: ledger, aggregator, portal and up.
package serve

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func NewUpCommand() *cobra.Command {
	options := localcluster.Options{RestartOnExit: true, AllowsNonMembers: true}
	var startTimeout time.Duration
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster on this machine until interrupted",
		Long: `Run every node of the cluster directory as a child process, and restart any that
exits. A missing directory is initialized on free loopback ports. It also serves the
patient portal. Ctrl-C stops the nodes and keeps their data.`,
		Args: command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error { return runUp(cmd, options, startTimeout) },
	}
	command.AddNodeCountFlags(cmd, &options.LedgerCount, &options.AggregatorCount)
	cmd.Flags().IntVar(&options.GatewayCount, "gateways", 0, "minimum `count` of gateways; missing ones are added to the cluster directory")
	cmd.Flags().DurationVar(&startTimeout, "start-timeout", 2*time.Minute, "time limit for all nodes to become ready")
	return cmd
}

func runUp(cmd *cobra.Command, options localcluster.Options, startTimeout time.Duration) error {
	options.Directory = command.GetClusterDirectory(cmd)
	if err := checkNodeCounts(cmd, options); err != nil {
		return err
	}
	if err := provision.IssueMissingRoles(options.Directory); err != nil {
		return err
	}
	logArguments := []string{"--log-level", command.GetFlag(cmd, "log-level"), "--log-format", command.GetFlag(cmd, "log-format")}
	options.LedgerArguments, options.AggregatorArguments = logArguments, logArguments

	fmt.Fprintf(cmd.OutOrStdout(), "Starting the cluster in %s.\n", options.Directory)
	startCtx, cancel := context.WithTimeout(cmd.Context(), startTimeout)
	defer cancel()
	var ports freeport.Pool
	defer ports.ReleaseAddresses()
	command.ShareLocalPortalAddress(options.Directory, &ports)
	running, err := localcluster.StartNodes(startCtx, options)
	if err != nil {
		return fmt.Errorf("start cluster: %w", err)
	}
	err = serveLocalPortal(cmd, running, &ports)
	fmt.Fprintln(cmd.OutOrStdout(), "Stopping the cluster. Its data is kept.")
	return errors.Join(err, running.StopNodes())
}

// serveLocalPortal prints the cluster's addresses, and returns at an interrupt or when the cluster fails.
func serveLocalPortal(cmd *cobra.Command, running *localcluster.Cluster, ports *freeport.Pool) error {
	listener, err := command.ListenForLocalPortal(running.Directory, ports)
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := command.PrintResult(cmd, nil, func(writer io.Writer) { printRunningCluster(writer, cmd, running, listener.Addr()) }); err != nil {
		return err
	}
	ctx, cancel := running.CancelOnFailure(cmd.Context())
	defer cancel()
	return servePortal(ctx, running.Description, "", listener, nil)
}

// checkNodeCounts refuses count flags that an existing cluster would ignore.
func checkNodeCounts(cmd *cobra.Command, options localcluster.Options) error {
	description, _ := command.LoadCluster(cmd) // cluster.StartNodes initializes a missing cluster and reports a damaged one.
	if description == nil {
		return nil
	}
	ledgerCount, aggregatorCount := len(description.Ledgers), len(description.Aggregators)
	if cmd.Flags().Changed("ledgers") && options.LedgerCount != ledgerCount ||
		cmd.Flags().Changed("aggregators") && options.AggregatorCount != aggregatorCount {
		return fmt.Errorf("%s already has %d ledgers and %d aggregators: add a node with 'fedfence init add', or choose another directory with --cluster",
			options.Directory, ledgerCount, aggregatorCount)
	}
	return nil
}

func printRunningCluster(writer io.Writer, cmd *cobra.Command, running *localcluster.Cluster, portalAddress net.Addr) {
	fmt.Fprintln(writer, "\nNODE\tADDRESS\tMETRICS\tLOG")
	for _, server := range slices.Concat(running.Description.Ledgers, running.Description.Gateways, running.Description.Aggregators) {
		fmt.Fprintf(writer, "%s\t%s\thttp://%s/metrics\t%s\n", server.Name, server.Address, running.GetMetricsAddress(server.Name), running.GetLogPath(server.Name))
	}
	fmt.Fprintf(writer, "\nPatient portal: http://%s/ ('fedfence patient invite' prints a one-time code for it)\n", portalAddress)
	fmt.Fprint(writer, "\nThe cluster is ready. Press Ctrl-C to stop it. In another terminal, try:\n\n")
	if running.Directory != cmd.Flag(command.ClusterFlag).DefValue {
		fmt.Fprintf(writer, "  export %s=%s\n", command.ClusterVariable, command.QuoteArgument(running.Directory))
	}
	fmt.Fprint(writer, `  fedfence status
  fedfence study create examples/arrhythmia/study.yaml
  fedfence patient enroll patient.json
  fedfence patient grant patient.json rare-arrhythmia
  fedfence patient revoke patient.json rare-arrhythmia
  fedfence patient audit patient.json

`)
}
