package operator

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func NewMemberCommand() *cobra.Command {
	cmd := command.NewGroupCommand("member", "List, check, add and remove ledger replicas, and move the leader",
		newMemberListCommand(), newMemberSafeToStopCommand(), newMemberAddCommand(), newMemberRemoveCommand(), newMemberPreferLeaderCommand())
	command.AddCredentialFlag(cmd, pki.RoleOperator)
	return command.AddRemoteFlags(cmd)
}

// gatewayRole names a gateway in arguments and in output.
const gatewayRole = "gateway"

type MemberRecord struct {
	Name    command.UserText `json:"name"`
	Address command.UserText `json:"address"`
	// Role is leader or voter only for a replica that has just proved that it holds everything that is not lost.
	Role        string `json:"role"`
	RaftID      uint64 `json:"raft_id"`
	Incarnation uint64 `json:"incarnation"`
	// Detail is why the replica does not count toward a majority, or what history is lost.
	Detail command.UserText `json:"detail"`
	// The counts are those of fedfencev1.ReplicaStatus.
	SegmentCount         uint64 `json:"segment_count"`
	LocalSegmentCount    uint64 `json:"local_segment_count"`
	UploadedSegmentCount uint64 `json:"uploaded_segment_count"`
	MissingSegmentCount  uint64 `json:"missing_segment_count"`
	MissingModelCount    uint64 `json:"missing_model_count"`
	LostSegmentCount     uint64 `json:"lost_segment_count"`
	LostModelCount       uint64 `json:"lost_model_count"`
	disconnectedMembers  []string
	clockMismatchMembers []string
	hasAllHistory        bool
	isHealthy            bool
}

func (m MemberRecord) isHealthyVoter() bool {
	return m.isHealthy && (m.Role == "leader" || m.Role == "voter")
}

// listMemberRecords asks each member itself, because the membership still names a voter that has lost its disk.
// It retries no failed call, and ctx must not end because another member does not answer.
func listMemberRecords(ctx context.Context, exchange *client.Client, status *fedfencev1.GetClusterStatusResponse, check fileCheck) []MemberRecord {
	records := make([]MemberRecord, len(status.GetMembers()))
	var group sync.WaitGroup
	for i, member := range status.GetMembers() {
		group.Go(func() { records[i] = getMemberRecord(ctx, exchange, member, check) })
	}
	group.Wait()
	return records
}

func getMemberRecord(ctx context.Context, exchange *client.Client, member *fedfencev1.Member, check fileCheck) MemberRecord {
	confirmed, err := fetchConfirmedStatus(ctx, exchange, member.GetName(), check)
	status := confirmed.ReplicaStatus
	role, detail := "recovering", ""
	switch {
	case err != nil:
		role, detail = "unreachable", err.Error()
	case !status.GetServing() || status.GetMember().GetRaftId() != member.GetRaftId():
		detail = cmp.Or(status.GetRecoveryState(), "rejoining under a new Raft ID")
	case len(status.GetDivergedMembers()) > 0:
		role, detail = "diverged", "its records differ from those of "+strings.Join(status.GetDivergedMembers(), ", ")
	case status.GetStalled():
		detail = confirmed.describeFault()
	case !confirmed.isConfirmed:
		role, detail = "no_leader", confirmed.describeFault()
	case protocol.IsGateway(member.GetName()):
		role = gatewayRole
	case !archive.HasAllHistory(status):
		detail = confirmed.describeFault()
	case status.GetLeader() == member.GetName():
		role, detail = "leader", confirmed.describeFault()
	default:
		role, detail = "voter", confirmed.describeFault()
	}
	if !member.GetVoter() && !protocol.IsGateway(member.GetName()) {
		role, detail = "learner", cmp.Or(detail, "waiting for its promotion")
	}
	return MemberRecord{
		Name: command.UserText(member.GetName()), Address: command.UserText(member.GetAddress()), Role: role, RaftID: member.GetRaftId(),
		Incarnation: member.GetIncarnation(), Detail: command.UserText(detail), disconnectedMembers: status.GetDisconnectedMembers(),
		SegmentCount: status.GetSegmentCount(), LocalSegmentCount: status.GetLocalSegmentCount(), UploadedSegmentCount: status.GetUploadedSegmentCount(),
		MissingSegmentCount: status.GetMissingSegmentCount(), MissingModelCount: status.GetMissingModelCount(),
		LostSegmentCount: status.GetLostSegmentCount(), LostModelCount: status.GetLostModelCount(), hasAllHistory: confirmed.isConfirmed && archive.HasAllHistory(status),
		clockMismatchMembers: status.GetClockMismatchMembers(), isHealthy: confirmed.checkHealth() == nil,
	}
}

// completesRead reports whether the replica name reaches a majority and has applied every acknowledged write.
func completesRead(ctx context.Context, exchange *client.Client, name string) bool {
	_, err := exchange.GetClusterStatus(ctx, client.OnlyAt(name), client.MaxAttempts(1))
	return err == nil
}

func printMembers(ctx context.Context, cmd *cobra.Command, exchange *client.Client) error {
	status, err := exchange.GetClusterStatus(ctx)
	if err != nil {
		return fmt.Errorf("list members: %w", err)
	}
	records := listMemberRecords(cmd.Context(), exchange, status, fileCheck{})
	return command.PrintResult(cmd, records, func(writer io.Writer) {
		fmt.Fprintln(writer, "NAME\tADDRESS\tROLE\tRAFT ID\tINCARNATION\tDETAIL")
		for _, member := range records {
			fmt.Fprintf(writer, "%s\t%s\t%s\t%d\t%d\t%s\n", member.Name, member.Address, member.Role, member.RaftID, member.Incarnation, member.Detail)
		}
	})
}
