package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func newMemberRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a replica",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			name := arguments[0]
			if err := command.ConfirmAction(cmd, fmt.Sprintf("Fewer replicas tolerate fewer failures. Remove %s?", command.UserText(name))); err != nil {
				return err
			}
			return command.RunWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				// The ledger accepts the removal of a non-member, because a retry looks the same.
				status, err := exchange.GetClusterStatus(ctx)
				if err != nil {
					return err
				}
				if !slices.ContainsFunc(status.GetMembers(), func(member *fedfencev1.Member) bool { return member.GetName() == name }) {
					return fmt.Errorf("%q is not a member: 'fedfence member list' shows the names", name)
				}
				if err := exchange.RemoveMember(ctx, name); err != nil {
					return err
				}
				return printMembers(ctx, cmd, exchange)
			})
		},
	}
	command.AddYesFlag(cmd)
	return cmd
}
