package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// NewNodeCommand returns the commands that recover from the theft of a node's directory.
func NewNodeCommand() *cobra.Command {
	cmd := command.NewGroupCommand("node", "Revoke a replica, gateway or aggregator, and rotate the secrets of nodes",
		newNodeRevokeCommand(), newNodeRotateSecretCommand())
	command.AddCredentialFlag(cmd, pki.RoleOperator)
	return command.AddRemoteFlags(cmd)
}

func newNodeRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke a node permanently, and rotate the secrets that it held",
		Long: `Make all nodes and clients refuse every certificate of NAME, remove it from the cluster,
and give the other nodes of its role a new secret. The cluster keeps serving, and no
mandate ends. It needs the cluster directory's ca.pem, and updates its cluster.json.
It cannot be undone: 'fedfence init add' creates a replacement, under a new name.
If the other replicas are no healthy majority, revoke a stolen voter with --accept-outage.`,
		Example: "  fedfence node revoke aggregator-1",
		Args:    command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			certificates, err := provision.ListCertificates(command.GetClusterDirectory(cmd))
			if err != nil {
				return err
			}
			index := slices.IndexFunc(certificates, func(c provision.Certificate) bool { return c.Name == arguments[0] && c.Role.GetServerName() != "" })
			if index < 0 {
				return fmt.Errorf("this cluster directory has issued no certificate to a node %q: 'fedfence status' shows the names", arguments[0])
			}
			return runRotation(cmd, certificates[index].Identity, fmt.Sprintf("Revoke %s permanently?", arguments[0]))
		},
	}
	command.AddYesFlag(cmd)
	addRemovalFlags(cmd)
	return cmd
}

func newNodeRotateSecretCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rotate-secret {ledger | aggregator}",
		Short: "Give all nodes of a role a new secret, without revoking one",
		Long: `Replace the secret from which the nodes of a role derive their keys. Gateways have the
role ledger. It needs the cluster directory's ca.pem. Whoever has a node's
credential can get the new secret too: after a theft, use 'fedfence node revoke'.`,
		ValidArgs: []string{string(pki.RoleLedger), string(pki.RoleAggregator)},
		Args:      cobra.MatchAll(command.RequireArguments(1, 1), cobra.OnlyValidArgs),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runRotation(cmd, pki.Identity{Role: pki.Role(arguments[0])}, fmt.Sprintf("Rotate the %s secret?", arguments[0]))
		},
	}
	command.AddYesFlag(cmd)
	return cmd
}

// loadRemainingCluster returns the cluster file without target, whose answers the command must not trust.
func loadRemainingCluster(cmd *cobra.Command, target pki.Identity) (*protocol.Cluster, error) {
	description, err := command.LoadCluster(cmd)
	if err != nil || target.Name == "" {
		return description, err
	}
	if description.RevokeNode(target.Name); len(description.Ledgers) == 0 || len(description.Aggregators) == 0 {
		return nil, fmt.Errorf("%s is the only %s: add another first, with 'fedfence init add'", target.Name, target.Role)
	}
	return description, nil
}

// runRotation rotates the secret of target's role, and revokes target if it has a name.
func runRotation(cmd *cobra.Command, target pki.Identity, question string) error {
	if _, err := loadRemainingCluster(cmd, target); err != nil {
		return err
	}
	if target.Role == pki.RoleLedger {
		question = "This cancels all unused enrollment codes. " + question
	}
	if err := command.ConfirmAction(cmd, question); err != nil {
		return err
	}
	unlock, err := provision.LockDirectory(cmd.Context(), command.GetClusterDirectory(cmd))
	if err != nil {
		return err
	}
	defer unlock()
	// Another command may have changed the file before the lock was free.
	description, err := loadRemainingCluster(cmd, target)
	if err != nil {
		return err
	}
	return command.RunWithCluster(cmd, description, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
		r := &rotation{cmd: cmd, exchange: exchange, directory: command.GetClusterDirectory(cmd), target: target}
		if err := r.commitRotation(ctx); err != nil {
			return err
		}
		record, err := r.awaitAdoption(ctx)
		if err != nil {
			return fmt.Errorf("the rotation is committed, but its adoption is unknown: %w", err)
		}
		return command.PrintResult(cmd, record, record.printText)
	})
}
