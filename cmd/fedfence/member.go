package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/pki"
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

func printMembers(ctx context.Context, cmd *cobra.Command, exchange *client.Client) error {
	status, err := exchange.GetClusterStatus(ctx)
	if err != nil {
		return fmt.Errorf("list members: %w", err)
	}
	records := convertValues(status.GetMembers(), func(member *fedfencev1.Member) memberRecord {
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
