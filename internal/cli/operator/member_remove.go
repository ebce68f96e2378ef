package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newMemberRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a replica",
		Long: `Remove a replica, if a majority of the other voters has checked that it holds every model
and record. If the replica is gone for good and may hold the last copies, pass --accept-loss.`,
		Args: command.RequireArguments(1, 1),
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
				if err := checkRemainingVoters(status, name); err != nil {
					return err
				}
				if err := removeMember(ctx, cmd, exchange, status, name); err != nil {
					return err
				}
				return printMembers(ctx, cmd, exchange)
			})
		},
	}
	command.AddYesFlag(cmd)
	addAcceptLossFlag(cmd)
	return cmd
}

const acceptLossFlag = "accept-loss"

func addAcceptLossFlag(cmd *cobra.Command) {
	cmd.Flags().Bool(acceptLossFlag, false, "remove a replica although it may hold the last copies of models or records")
}

// removeMember has the other voters check their files first. The ledger enforces the same condition, but waits only briefly.
func removeMember(ctx context.Context, cmd *cobra.Command, exchange *client.Client, status *fedfencev1.GetClusterStatusResponse, name string) error {
	others := slices.DeleteFunc(slices.Clone(status.GetMembers()), func(member *fedfencev1.Member) bool { return member.GetName() == name })
	if len(others) == len(status.GetMembers()) || protocol.IsGateway(name) {
		return exchange.RemoveMember(ctx, name)
	}
	if acceptsLoss, _ := cmd.Flags().GetBool(acceptLossFlag); acceptsLoss {
		return exchange.ForceRemoveMember(ctx, name)
	}
	check, err := newFileCheck(cmd)
	if err != nil {
		return err
	}
	records := listMemberRecords(cmd.Context(), exchange, &fedfencev1.GetClusterStatusResponse{Members: others}, check)
	if err := archive.CheckRemoval(others, name, func(index int) bool { return records[index].hasAllHistory }); err != nil {
		return fmt.Errorf("%w\n'fedfence member list' shows why. Repeat the command later, with a --timeout in which the replicas can read all their files, or pass --%s if %s cannot supply its files", err, acceptLossFlag, name)
	}
	return exchange.RemoveMember(ctx, name)
}
