package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func newMemberRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a replica",
		Args:  requireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			name := arguments[0]
			if err := confirmAction(cmd, fmt.Sprintf("Fewer replicas tolerate fewer failures. Remove %s?", userText(name))); err != nil {
				return err
			}
			return runWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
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
	addYesFlag(cmd)
	return cmd
}
