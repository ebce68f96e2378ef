// Package operator has the commands init, status, member, credential, backup and restore.
package operator

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type initOptions struct {
	archiveOptions
	ledgerCount, aggregatorCount         int
	basePort                             int
	ledgerAddresses, aggregatorAddresses []string
	preferredSites                       []string
}

// provisionedNode is a node that init has written.
type provisionedNode struct {
	Name        string   `json:"name"`
	Role        pki.Role `json:"role"`
	Address     string   `json:"address"`
	PeerAddress string   `json:"peer_address,omitempty"`
	Site        string   `json:"site,omitempty"`
	Directory   string   `json:"directory"`
}

func NewInitCommand() *cobra.Command {
	var options initOptions
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster directory with credentials and node directories",
		Long: `Create a cluster directory: the public cluster.json, a certificate authority, a
credential for each role, and one self-contained directory per node. Nodes use
loopback unless you give their addresses. An existing directory is never overwritten.
In a cluster across data centers or cities, begin each address with SITE=.`,
		Example: `  fedfence init
  fedfence init --ledger-address a.example:7400 --ledger-address b.example:7400 \
      --ledger-address c.example:7400 --aggregator-address a.example:7410 --archive bucket.json
  fedfence init --ledger-address hanoi=a.example:7400 --ledger-address saigon=b.example:7400 \
      --ledger-address danang=c.example:7400 --aggregator-address hanoi=a.example:7410 \
      --aggregator-address saigon=b.example:7410 --prefer-leader hanoi`,
		Args: command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error { return runInit(cmd, &options) },
	}
	options.addFlags(cmd)
	options.addArchiveFlags(cmd)
	cmd.Flags().StringSliceVar(&options.preferredSites, "prefer-leader", nil, "`SITES` for the leader, the most preferred first (default: the lowest write latency decides)")
	cmd.AddCommand(newInitAddCommand())
	return cmd
}

func (o *initOptions) addFlags(cmd *cobra.Command) {
	command.AddNodeCountFlags(cmd, &o.ledgerCount, &o.aggregatorCount)
	cmd.Flags().IntVar(&o.basePort, "base-port", 7400, "first of the consecutive loopback ports")
	cmd.Flags().StringArrayVar(&o.ledgerAddresses, "ledger-address", nil, "`[SITE=]HOST:PORT` of a ledger replica (repeatable)")
	cmd.Flags().StringArrayVar(&o.aggregatorAddresses, "aggregator-address", nil,
		"`[SITE=]HOST:PORT[,PEER_HOST:PEER_PORT]` of an aggregator; the peer address defaults to the next port (repeatable)")
	cmd.MarkFlagsRequiredTogether("ledger-address", "aggregator-address")
	for _, loopbackFlag := range []string{"ledgers", "aggregators", "base-port"} {
		cmd.MarkFlagsMutuallyExclusive("ledger-address", loopbackFlag)
	}
	command.AddJSONFlag(cmd)
}

func runInit(cmd *cobra.Command, options *initOptions) error {
	planned, err := options.planNodes()
	if err != nil {
		return err
	}
	for _, site := range options.preferredSites {
		if site == "" || !slices.ContainsFunc(planned, func(n provision.Node) bool { return n.Role == pki.RoleLedger && n.Site == site }) {
			return fmt.Errorf("--prefer-leader has %q, which is the site of no ledger", site)
		}
	}
	if err := options.resolveArchive(cmd.Context(), planned); err != nil {
		return err
	}
	description, err := provision.CreateCluster(command.GetClusterDirectory(cmd), planned, bootstrapLedger)
	if err == nil {
		err = errors.Join(options.saveArchive(command.GetClusterDirectory(cmd)),
			provision.SaveInitialPreference(command.GetClusterDirectory(cmd), description, options.preferredSites))
	}
	if err != nil {
		return err
	}
	return printNewCluster(cmd, description, planned)
}

func printNewCluster(cmd *cobra.Command, description *protocol.Cluster, planned []provision.Node) error {
	directory := command.GetClusterDirectory(cmd)
	result := struct {
		ID    protocol.ClusterID `json:"id"`
		Nodes []provisionedNode  `json:"nodes"`
	}{ID: description.ID}
	for index, server := range slices.Concat(description.Ledgers, description.Aggregators) {
		result.Nodes = append(result.Nodes, describeProvisionedNode(directory, server.Name, planned[index]))
	}
	return command.PrintResult(cmd, result, func(writer io.Writer) {
		fmt.Fprintf(writer, "Created cluster %s in %s.\n\n", description.ID, directory)
		printProvisionedNodes(writer, result.Nodes...)
		if command.IsLoopbackCluster(description) {
			fmt.Fprintf(writer, "\nStart all nodes with: fedfence up --cluster %s\n", command.QuoteArgument(directory))
		} else {
			fmt.Fprintln(writer, "\nCopy each node directory to its machine. Clients need only cluster.json and their credential.")
		}
		fmt.Fprintf(writer, "Keep %s secret: it can issue a credential for any role.\n", provision.GetAuthorityPath(directory))
		if _, err := os.Stat(provision.GetRootPath(directory)); err == nil {
			fmt.Fprintln(writer, formatRootAdvice(provision.GetRootPath(directory)))
		}
	})
}

// planNodes returns the ledgers, then the aggregators.
func (o *initOptions) planNodes() ([]provision.Node, error) {
	if len(o.ledgerAddresses) == 0 {
		port := o.basePort - 1
		return provision.PlanNodes(o.ledgerCount, o.aggregatorCount, func() (string, error) {
			port++
			return "127.0.0.1:" + strconv.Itoa(port), nil
		})
	}
	var nodes []provision.Node
	for _, address := range o.ledgerAddresses {
		nodes = append(nodes, parseNode(pki.RoleLedger, address))
	}
	for _, addresses := range o.aggregatorAddresses {
		nodes = append(nodes, parseNode(pki.RoleAggregator, addresses))
	}
	return nodes, nil
}

// parseNode splits the site from the addresses, and an aggregator's addresses. Package provision validates the result.
func parseNode(role pki.Role, addresses string) provision.Node {
	var site string
	if before, after, hasSite := strings.Cut(addresses, "="); hasSite {
		site, addresses = before, after
	}
	if role != pki.RoleAggregator {
		return provision.Node{Role: role, Address: addresses, Site: site}
	}
	address, peerAddress, hasPeerAddress := strings.Cut(addresses, ",")
	if !hasPeerAddress {
		host, port, _ := net.SplitHostPort(address)
		number, _ := strconv.Atoi(port)
		peerAddress = net.JoinHostPort(host, strconv.Itoa(number+1))
	}
	return provision.Node{Role: role, Address: address, PeerAddress: peerAddress, Site: site}
}

func bootstrapLedger(config *node.Config) error {
	return replica.BootstrapDirectory(durablevfs.GetSystemFS(config.DataDirectory), config.DataDirectory, config.Name, config.ListLedgerMembers())
}

func describeProvisionedNode(directory, name string, planned provision.Node) provisionedNode {
	return provisionedNode{name, planned.Role, planned.Address, planned.PeerAddress, planned.Site, provision.GetNodePath(directory, name)}
}

func printProvisionedNodes(writer io.Writer, nodes ...provisionedNode) {
	fmt.Fprintln(writer, "NODE\tADDRESS\tPEER ADDRESS\tCOMMAND")
	for _, entry := range nodes {
		fmt.Fprintf(writer, "%s\t%s\t%s\tfedfence %s --node %s\n", entry.Name, entry.Address, entry.PeerAddress, entry.Role, command.QuoteArgument(entry.Directory))
	}
}
