// Package serve has the commands that run servers: ledger, aggregator, portal and up.
package serve

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func NewUpCommand() *cobra.Command {
	options := localcluster.Options{RestartOnExit: true, AllowsNonMembers: true, ConfigureDirectory: provision.ConfigureDefaultArchive}
	var startTimeout time.Duration
	portRange := freeport.DefaultRange
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a cluster on this machine until interrupted",
		Long: `Run every node of the cluster directory as a child process, and restart any that
exits. A missing directory is initialized on free loopback ports. It also serves the
patient portal. Ctrl-C stops the nodes and keeps their data.

--ports sets the range of every port: nodes, metrics, the portal and site links. The
directory stores the addresses of the nodes and the portal, and they never change, so
--ports refuses a directory with an address outside the range.

--sites emulates the delay and the bit rate of links between sites, for connections
between nodes. FILE is a workload, such as workloads/three_sites.json, or has only its
keys "sites" and "site_links". The sites are not stored: pass the flag at each start.`,
		Args: command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			options.Ports = new(freeport.Pool)
			defer options.Ports.ReleaseAddresses()
			if cmd.Flags().Changed("ports") {
				options.Ports.Range = portRange
			}
			err := runUp(cmd, options, startTimeout)
			if errors.Is(err, freeport.ErrExhausted) {
				return fmt.Errorf("%w; widen --ports: a ledger, gateway or witness replica needs 2 ports, an aggregator 3, the portal 1, and site links 2 for each pair of nodes", err)
			}
			return err
		},
	}
	command.AddNodeCountFlags(cmd, &options.LedgerCount, &options.AggregatorCount)
	cmd.Flags().IntVar(&options.GatewayCount, "gateways", 0, "minimum `count` of gateways; missing ones are added to the cluster directory")
	cmd.Flags().BoolVar(&options.Witness, "witness", false, "add a witness to the cluster directory, whose three replicas then run at every start")
	cmd.Flags().DurationVar(&startTimeout, "start-timeout", 2*time.Minute, "time limit for all nodes to become ready")
	cmd.Flags().Var(&portRange, "ports", "range of the loopback ports")
	cmd.Flags().String("sites", "", "JSON `FILE` with the sites and the links between them")
	for _, countFlag := range []string{"ledgers", "aggregators", "gateways"} {
		cmd.MarkFlagsMutuallyExclusive("sites", countFlag)
	}
	return cmd
}

func runUp(cmd *cobra.Command, options localcluster.Options, startTimeout time.Duration) (err error) {
	options.Directory = command.GetClusterDirectory(cmd)
	if cmd.Flags().Changed("sites") {
		if options.Topology, err = workload.LoadTopology(command.GetFlag(cmd, "sites")); err != nil {
			return err
		}
		totals := options.Topology.SumSites()
		options.LedgerCount, options.AggregatorCount, options.GatewayCount = totals.LedgerReplicaCount, totals.AggregatorCount, totals.GatewayCount
	}
	if address, err := command.ReadLocalPortalAddress(options.Directory); err == nil {
		if err := options.Ports.Range.CheckAddress(address); err != nil {
			return fmt.Errorf("portal: stored %w", err)
		}
	}
	if err := checkNodeCounts(cmd, options); err != nil {
		return err
	}
	if err := provision.UpgradeDirectory(cmd.Context(), options.Directory); err != nil {
		return err
	}
	logArguments := []string{"--log-level", command.GetFlag(cmd, "log-level"), "--log-format", command.GetFlag(cmd, "log-format")}
	options.LedgerArguments, options.AggregatorArguments, options.WitnessArguments = logArguments, logArguments, logArguments

	fmt.Fprintf(cmd.OutOrStdout(), "Starting the cluster in %s.\n", options.Directory)
	startCtx, cancel := context.WithTimeout(cmd.Context(), startTimeout)
	defer cancel()
	command.ShareLocalPortalAddress(options.Directory, options.Ports)
	running, err := localcluster.StartNodes(startCtx, options)
	if err != nil {
		return fmt.Errorf("start cluster: %w", err)
	}
	awaitWitness(cmd, running)
	err = serveLocalPortal(cmd, running, options.Ports)
	fmt.Fprintln(cmd.OutOrStdout(), "Stopping the cluster. Its data is kept.")
	return errors.Join(err, running.StopNodes())
}

// awaitWitness only warns, because the exchange must run although its witness does not.
func awaitWitness(cmd *cobra.Command, running *localcluster.Cluster) {
	ctx, cancel := context.WithTimeout(cmd.Context(), 10*time.Second)
	defer cancel()
	if names := running.ListNodes(pki.RoleWitness); len(names) > 0 {
		if err := running.WaitUntilReady(ctx, names...); err != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "warning:", command.EscapeText(err.Error(), "\n"))
		}
	}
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
	hasSites := cmd.Flags().Changed("sites")
	if (hasSites || cmd.Flags().Changed("ledgers")) && options.LedgerCount != ledgerCount ||
		(hasSites || cmd.Flags().Changed("aggregators")) && options.AggregatorCount != aggregatorCount {
		return fmt.Errorf("%s already has %d ledgers and %d aggregators: add a node with 'fedfence init add', or choose another directory with --cluster",
			options.Directory, ledgerCount, aggregatorCount)
	}
	return nil
}

func printRunningCluster(writer io.Writer, cmd *cobra.Command, running *localcluster.Cluster, portalAddress net.Addr) {
	fmt.Fprintln(writer, "\nNODE\tADDRESS\tMETRICS\tLOG")
	for _, server := range running.ListServers() {
		label := server.Name
		if siteName := running.GetSiteName(server.Name); siteName != "" {
			label += fmt.Sprintf(" at %q", siteName)
		}
		fmt.Fprintf(writer, "%s\t%s\thttp://%s/metrics\t%s\n", label, server.Address, running.GetMetricsAddress(server.Name), running.GetLogPath(server.Name))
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
