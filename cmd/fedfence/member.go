package main

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newMemberCommand() *cobra.Command {
	cmd := newGroupCommand("member", "List, add and remove ledger replicas", newMemberListCommand(), newMemberAddCommand(), newMemberRemoveCommand())
	addCredentialFlag(cmd, pki.RoleOperator)
	return addRemoteFlags(cmd)
}

type memberRecord struct {
	Name        userText `json:"name"`
	Address     userText `json:"address"`
	Role        string   `json:"role"`
	RaftID      uint64   `json:"raft_id"`
	Incarnation uint64   `json:"incarnation"`
}

func newMemberListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the ledger's members",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				return printMembers(ctx, cmd, exchange)
			})
		},
	}
}

func newMemberAddCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "add NAME [ADDRESS]",
		Short: "Admit a replica",
		Long: `Admit the replica whose credential has the given NAME. Once started, it joins as a
learner, and votes when it has caught up. ADDRESS defaults to the cluster file's.`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			return runWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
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
				return printMembers(ctx, cmd, exchange)
			})
		},
	}
}

func newMemberRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a replica",
		Args:  cobra.ExactArgs(1),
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

func printMembers(ctx context.Context, cmd *cobra.Command, exchange *client.Client) error {
	status, err := exchange.GetClusterStatus(ctx)
	if err != nil {
		return fmt.Errorf("list members: %w", err)
	}
	records := convertAll(status.GetMembers(), func(member *fedfencev1.Member) memberRecord {
		role := "learner"
		if member.GetName() == status.GetLeader() && member.GetVoter() {
			role = "leader"
		} else if member.GetVoter() {
			role = "voter"
		}
		return memberRecord{userText(member.GetName()), userText(member.GetAddress()), role, member.GetRaftId(), member.GetIncarnation()}
	})
	return printResult(cmd, records, func(writer io.Writer) {
		fmt.Fprintln(writer, "NAME\tADDRESS\tROLE\tRAFT ID\tINCARNATION")
		for _, member := range records {
			fmt.Fprintf(writer, "%s\t%s\t%s\t%d\t%d\n", member.Name, member.Address, member.Role, member.RaftID, member.Incarnation)
		}
	})
}
