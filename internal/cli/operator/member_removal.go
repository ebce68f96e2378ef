package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	acceptLossFlag   = "accept-loss"
	acceptOutageFlag = "accept-outage"
	// removalRetryTimeout outlasts a stall of a few seconds, during which healthy voters look unreachable.
	removalRetryTimeout = 10 * time.Second
)

func addRemovalFlags(cmd *cobra.Command) {
	cmd.Flags().Bool(acceptOutageFlag, false, "remove a replica although the clocks or disks of the others may then halt all training")
	cmd.Flags().Bool(acceptLossFlag, false, "remove a replica although it may hold the last copies of models or records (implies --"+acceptOutageFlag+")")
}

// removalRefusal is the result of a check that may pass later.
type removalRefusal struct{ error }

// removeMember repeats a refused removal for removalRetryTimeout, or for --timeout if that is shorter.
// It succeeds if name is no member afterwards, because the ledger refuses to remove a non-member, also in a retry.
func removeMember(ctx context.Context, cmd *cobra.Command, exchange *client.Client, name string) error {
	check, err := newFileCheck(cmd)
	if err != nil {
		return err
	}
	waitErr := pollUntilDone(ctx, min(removalRetryTimeout, check.deadline.Sub(check.startTime)), func() (bool, error) {
		if err = attemptRemoval(ctx, cmd, exchange, name, check); err != nil {
			if names, listErr := exchange.ListMemberNames(ctx); listErr == nil && !slices.Contains(names, name) {
				err = nil
			}
		}
		_, isRefused := errors.AsType[removalRefusal](err)
		return !isRefused && !client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT), nil
	})
	return errors.Join(err, waitErr)
}

// attemptRemoval has the other voters check their files first. The ledger also requires their history, but waits only briefly.
func attemptRemoval(ctx context.Context, cmd *cobra.Command, exchange *client.Client, name string, check fileCheck) error {
	if acceptsLoss, _ := cmd.Flags().GetBool(acceptLossFlag); acceptsLoss {
		return exchange.ForceRemoveMember(ctx, name)
	}
	status, err := exchange.GetClusterStatus(ctx)
	if err != nil {
		return err
	}
	members := slices.DeleteFunc(slices.Clone(status.GetMembers()), func(member *fedfencev1.Member) bool { return protocol.IsGateway(member.GetName()) })
	index := slices.IndexFunc(members, func(member *fedfencev1.Member) bool { return member.GetName() == name })
	if index < 0 {
		return exchange.RemoveMember(ctx, name)
	}
	others := slices.Delete(slices.Clone(members), index, index+1)
	records := listMemberRecords(cmd.Context(), exchange, &fedfencev1.GetClusterStatusResponse{Members: others}, check)
	if err := archive.CheckRemoval(others, name, func(index int) bool { return records[index].hasAllHistory }); err != nil {
		return removalRefusal{fmt.Errorf("%w\n'fedfence member list' shows why. Repeat the command later, with a --timeout in which the replicas can read all their files, or pass --%s if %s cannot supply its files", err, acceptLossFlag, name)}
	}
	if acceptsOutage, _ := cmd.Flags().GetBool(acceptOutageFlag); !acceptsOutage && members[index].GetVoter() {
		reasons := listRemovalBlockingReasons(records, func() MemberRecord { return getRemovedRecord(cmd.Context(), exchange, members[index]) })
		if len(reasons) > 0 {
			return removalRefusal{fmt.Errorf("removing %s could halt all training:\n%s\nRepair the other replicas first, or pass --%s, as for a stolen node", name, strings.Join(reasons, "\n"), acceptOutageFlag)}
		}
	}
	return exchange.RemoveMember(ctx, name)
}

// getRemovedRecord takes a node that is being revoked for healthy, because no answer of it can be trusted.
func getRemovedRecord(ctx context.Context, exchange *client.Client, member *fedfencev1.Member) MemberRecord {
	if slices.Contains(exchange.Cluster().RevokedNodes, member.GetName()) {
		return MemberRecord{Name: command.UserText(member.GetName()), Role: "voter", isHealthy: true}
	}
	return getMemberRecord(ctx, exchange, member, fileCheck{})
}

// listRemovalBlockingReasons applies the rule of 'member safe-to-stop' to the remaining members.
// It returns nil if the removed voter is unhealthy itself, because the others then gain nothing from it.
func listRemovalBlockingReasons(remaining []MemberRecord, getRemoved func() MemberRecord) []string {
	reasons := listMajorityBlockingReasons(remaining, len(remaining))
	// The leader refuses the removal of the only voter.
	if len(remaining) == 0 || len(reasons) == 0 || !getRemoved().isHealthyVoter() {
		return nil
	}
	return reasons
}
