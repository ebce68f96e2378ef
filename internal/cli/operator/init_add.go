package operator

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func newInitAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add {ledger | gateway | aggregator} [HOST:PORT[,PEER_HOST:PEER_PORT]]",
		Short: "Add a node directory to an existing cluster directory",
		Long: `Add a node with an empty data directory, and list it in cluster.json. In a loopback
cluster its addresses default to free ports. An aggregator or a gateway joins when it
starts. A ledger joins once 'fedfence member add' admits it.

A gateway is a ledger replica that never votes. It takes patients' connections,
signature checks and audits off the voters.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: runInitAdd,
	}
	cmd.Flags().String("site", "", "`name` of the node's data center or city, which a cluster with sites requires")
	return cmd
}

func runInitAdd(cmd *cobra.Command, arguments []string) error {
	description, err := command.LoadCluster(cmd)
	if err != nil {
		return err
	}
	directory := command.GetClusterDirectory(cmd)
	var planned provision.Node
	role, isGateway := pki.Role(arguments[0]), arguments[0] == gatewayRole
	if isGateway {
		role = pki.RoleLedger
	}
	switch {
	case len(arguments) == 2:
		planned = parseNode(role, arguments[1])
	case !command.IsLoopbackCluster(description):
		return errors.New("HOST:PORT is required, because the cluster has nodes on other machines")
	default:
		var ports freeport.Pool
		defer ports.ReleaseAddresses()
		command.ShareLocalPortalAddress(directory, &ports)
		if planned, err = provision.PlanAddedNode(directory, description, role, ports.ReserveAddress); err != nil {
			return err
		}
	}
	site, _ := cmd.Flags().GetString("site")
	if site != "" && planned.Site != "" && site != planned.Site {
		return fmt.Errorf("--site is %q, but the address names the site %q", site, planned.Site)
	}
	planned.IsGateway, planned.Site = isGateway, cmp.Or(site, planned.Site)
	unlock, err := provision.LockDirectory(cmd.Context(), directory)
	if err != nil {
		return err
	}
	defer unlock()
	name, err := provision.AddNode(directory, planned)
	if err != nil {
		return err
	}
	added := describeProvisionedNode(directory, name, planned)
	return command.PrintResult(cmd, added, func(writer io.Writer) {
		printProvisionedNodes(writer, added)
		if added.Role == pki.RoleLedger && !isGateway {
			fmt.Fprintf(writer, "\nAdmit it with: fedfence member add %s --cluster %s\n", name, command.QuoteArgument(directory))
		}
		fmt.Fprintln(writer, "\nClients learn of it from the other servers once it runs.")
	})
}
