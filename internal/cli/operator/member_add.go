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

func newMemberAddCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "add NAME [ADDRESS]",
		Short: "Admit a replica",
		Long: `Admit the replica whose credential has the given NAME. Once started, it joins as a
learner, and votes when it has caught up. ADDRESS defaults to the cluster file's.`,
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
				if err := exchange.AddMember(ctx, member.Name, member.Address); err != nil {
					return err
				}
				if !protocol.IsGateway(member.Name) {
					if err := provision.RecordAdmittedLedger(command.GetClusterDirectory(cmd), exchange.Cluster(), member.Name); err != nil {
						return fmt.Errorf("%s is a member, but recording that in the cluster directory failed: %w", member.Name, err)
					}
				}
				return printMembers(ctx, cmd, exchange)
			})
		},
	}
}
