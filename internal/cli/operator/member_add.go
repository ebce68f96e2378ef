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

// exactIncarnationVersion is the first cluster version whose replicas maintain members.json.
const exactIncarnationVersion = 3

func newMemberAddCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "add NAME [ADDRESS]",
		Short: "Admit a replica",
		Long: `Admit the replica whose credential has the given NAME. Once started, it joins as a
learner, and votes when it has caught up. ADDRESS defaults to the cluster file's.

Repeat the command if the cluster's only voter starts from a copy of its directory
before NAME votes.`,
		Args: command.RequireArguments(1, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return command.RunWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				member, ledgers := protocol.Server{Name: arguments[0]}, exchange.Cluster().Ledgers
				if len(arguments) == 2 {
					member.Address = arguments[1]
				} else if index := slices.IndexFunc(ledgers, func(server protocol.Server) bool { return server.Name == member.Name }); index >= 0 {
					member = ledgers[index]
				} else {
					return fmt.Errorf("the cluster file has no ledger %q, so ADDRESS is required", member.Name)
				}
				if err := recordIncarnations(ctx, command.GetClusterDirectory(cmd), exchange, member); err != nil {
					return err
				}
				if err := exchange.AddMember(ctx, member.Name, member.Address); err != nil {
					return err
				}
				return printMembers(ctx, cmd, exchange)
			})
		},
	}
}

// recordIncarnations must precede the admission of added. It keeps the original of a moved voter, in directory, from leading alone.
func recordIncarnations(ctx context.Context, directory string, exchange *client.Client, added protocol.Server) error {
	status, err := exchange.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	if err := checkAddedAddress(status, added); err != nil {
		return err
	}
	info, err := exchange.GetClusterInfo(ctx)
	if err != nil {
		return err
	}
	for _, member := range status.GetMembers() {
		if !member.GetVoter() {
			continue
		}
		version := info.GetClusterVersion()
		if version < exactIncarnationVersion {
			replica, _ := exchange.GetReplicaStatus(ctx, member.GetName(), client.MaxAttempts(1)) // An unreachable voter may run any release.
			version = replica.GetMaxClusterVersion()
		}
		if err := provision.RecordAdmission(directory, exchange.Cluster(), member, added.Name, version < exactIncarnationVersion); err != nil {
			return fmt.Errorf("record the incarnation of %s in the cluster directory: %w", member.GetName(), err)
		}
	}
	return nil
}
