package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type StatusRecord struct {
	ClusterID protocol.ClusterID `json:"cluster_id"`
	// HasMajority is false if the linearizable read failed. Leader, Position and TimeMs are then zero.
	HasMajority bool               `json:"has_majority"`
	Leader      command.UserText   `json:"leader"`
	Position    uint64             `json:"position"`
	TimeMs      int64              `json:"time_ms"`
	Ledgers     []replicaRecord    `json:"ledgers"`
	Aggregators []aggregatorRecord `json:"aggregators"`
	placementRecord
	// LogArchive is nil if no leader answered.
	LogArchive *archiveRecord `json:"log_archive"`
	// Witness is nil if the exchange has none.
	Witness *display.WitnessRecord `json:"witness"`
	// unrecoveredNames are members, other than gateways, that are not Recovered.
	unrecoveredNames []string
}

type replicaRecord struct {
	Name           command.UserText `json:"name"`
	Address        command.UserText `json:"address"`
	State          string           `json:"state"`
	Term           uint64           `json:"term"`
	Position       uint64           `json:"position"`
	ClockConfirmed bool             `json:"clock_confirmed"`
	// Recovered is set if the replica is a healthy voter or gateway, and has its copy of all history.
	Recovered         bool             `json:"recovered"`
	Detail            command.UserText `json:"detail"`
	ClusterVersion    uint32           `json:"cluster_version"`
	MaxClusterVersion uint32           `json:"max_cluster_version"`
	isStalled         bool
	isHealthy         bool
	// status is nil if the replica did not answer.
	status  *fedfencev1.ReplicaStatus
	archive *fedfencev1.LogArchiveStatus
}

type aggregatorRecord struct {
	Name           command.UserText `json:"name"`
	Address        command.UserText `json:"address"`
	State          string           `json:"state"`
	HeartbeatAgeMs *uint32          `json:"heartbeat_age_ms"`
	Detail         command.UserText `json:"detail"`
}

func NewStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the state of every ledger replica and aggregator",
		Long: `Show the state of every ledger replica and aggregator. The exit status is 0 only if a ledger
majority answers, and every replica confirms that it votes, has every acknowledged write, keeps ledger time, can store a model, has the same records, and has its copy of all history.
A log archive, if the cluster has one, must be attached. It also shows what the loss of each site would cost, and names each link above 500 ms as unsupported. A majority of its witness must be cosigning, and no replica of it halted.`,
		Args: command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return command.RunWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				record, err := getStatus(ctx, cmd.Context(), exchange)
				if _, unavailable := errors.AsType[*client.UnavailableError](err); err != nil && !unavailable {
					return err
				}
				switch {
				case err != nil:
					err = errors.New("no ledger majority answered, so consent cannot change and no version can be published")
				case slices.ContainsFunc(record.Ledgers, func(r replicaRecord) bool { return r.State == "diverged" }):
					err = errors.New("the records of the replicas differ: 'fedfence member list' names them")
				case slices.ContainsFunc(record.Ledgers, func(r replicaRecord) bool { return r.isStalled && !protocol.IsGateway(string(r.Name)) }):
					err = errors.New("a replica applies no writes, so stop no other")
				case len(record.unrecoveredNames) > 0:
					err = fmt.Errorf("a replica is unhealthy or history lacks its full number of copies, so replace no other disk. Not recovered: %s", command.UserText(strings.Join(record.unrecoveredNames, ", ")))
				case record.LogArchive != nil && record.LogArchive.State != archiveNone && record.LogArchive.State != archiveAttached:
					err = errors.New("the log archive is not attached, so acknowledged writes may be only on the replicas' disks")
				}
				return cmp.Or(command.PrintResult(cmd, record, record.printText), err, record.Witness.CheckReplicas(protocol.WitnessMajority))
			})
		},
	}
	command.AddCredentialFlag(cmd, pki.RoleOperator)
	return command.AddRemoteFlags(cmd)
}

// getStatus returns what the replicas say about themselves, also with an error from the linearizable read.
// That read can use up --timeout, which ends readCtx.
func getStatus(readCtx, ctx context.Context, exchange *client.Client) (StatusRecord, error) {
	description := exchange.Cluster()
	// The reply updates the client's server list.
	status, err := exchange.GetClusterStatus(readCtx, client.MaxAttempts(len(description.Ledgers)+1))
	servers := slices.Concat(exchange.ListServers().Ledgers, description.ListServers().Ledgers)
	slices.SortStableFunc(servers, func(a, b protocol.Server) int { return cmp.Compare(a.Name, b.Name) })
	servers = slices.CompactFunc(servers, func(a, b protocol.Server) bool { return a.Name == b.Name })
	replicas := make([]replicaRecord, len(servers))
	var group sync.WaitGroup
	for i, server := range servers {
		group.Go(func() { replicas[i] = getReplicaRecord(ctx, exchange, server, status.GetMembers()) })
	}
	group.Wait()
	var unrecoveredNames []string
	for _, member := range status.GetMembers() {
		isRecovered := slices.ContainsFunc(replicas, func(r replicaRecord) bool { return r.Recovered && string(r.Name) == member.GetName() })
		if !isRecovered && !protocol.IsGateway(member.GetName()) {
			unrecoveredNames = append(unrecoveredNames, member.GetName())
		}
	}
	return StatusRecord{
		ClusterID: description.ID, HasMajority: err == nil, Leader: command.UserText(status.GetLeader()), Position: status.GetPosition(),
		TimeMs: status.GetTimeMs(), Ledgers: replicas, Aggregators: listAggregatorRecords(description, status), unrecoveredNames: unrecoveredNames,
		LogArchive: newArchiveRecord(replicas), placementRecord: newPlacementRecord(description, status, replicas), Witness: getWitnessRecord(ctx, exchange),
	}, err
}

// getReplicaStatus makes one attempt, and returns that attempt's own error.
func getReplicaStatus(ctx context.Context, exchange *client.Client, name string) (*fedfencev1.ReplicaStatus, error) {
	var attemptErr error
	status, err := exchange.GetReplicaStatus(ctx, name, client.MaxAttempts(1), client.Observe(func(attempt client.Attempt) { attemptErr = attempt.Err }))
	return status, cmp.Or(attemptErr, err)
}

func getReplicaRecord(ctx context.Context, exchange *client.Client, server protocol.Server, members []*fedfencev1.Member) replicaRecord {
	confirmed, err := fetchConfirmedStatus(ctx, exchange, server.Name, fileCheck{})
	status := confirmed.ReplicaStatus
	record := replicaRecord{
		Name: command.UserText(server.Name), Address: command.UserText(server.Address), Term: status.GetTerm(), Position: status.GetPosition(),
		ClockConfirmed: status.GetClockConfirmed(), Detail: command.UserText(status.GetRecoveryState()), isStalled: status.GetStalled(), status: status, archive: status.GetLogArchive(),
	}
	if err == nil {
		record.ClusterVersion, record.MaxClusterVersion = max(status.GetClusterVersion(), 1), max(status.GetMaxClusterVersion(), 1)
	}
	if status.GetServing() {
		record.Detail = cmp.Or(record.Detail, command.UserText(confirmed.describeFault()), command.UserText(describeClock(status)))
		record.isHealthy = confirmed.checkHealth() == nil
		record.Recovered = record.isHealthy && !status.GetModelsMissing() && slices.ContainsFunc(members, func(member *fedfencev1.Member) bool {
			return member.GetRaftId() == status.GetMember().GetRaftId() && (member.GetVoter() || protocol.IsGateway(server.Name))
		})
	}
	switch {
	case err != nil:
		record.State, record.Detail = "unreachable", command.UserText(err.Error())
	case !status.GetServing():
		record.State = "recovering"
	case len(status.GetDivergedMembers()) > 0:
		record.State = "diverged"
	case status.GetLeader() == server.Name:
		record.State = "leader"
	case status.GetLeader() == "":
		record.State = "no_leader"
	case protocol.IsGateway(server.Name):
		record.State = gatewayRole
	case !status.GetMember().GetVoter():
		record.State = "learner"
	default:
		record.State = "follower"
	}
	return record
}

func describeClock(status *fedfencev1.ReplicaStatus) string {
	switch {
	case status.GetTimeAheadMs() > 0:
		return fmt.Sprintf("ledger time is %v ahead of the clocks, and advances more slowly until they catch up", time.Duration(status.GetTimeAheadMs())*time.Millisecond)
	case len(status.GetClockMismatchMembers()) > 0:
		return "its clock is not confirmed by " + strings.Join(status.GetClockMismatchMembers(), ", ")
	}
	return ""
}

// listAggregatorRecords lists the cluster file's aggregators, then any others that the leader heard from.
func listAggregatorRecords(description *protocol.Cluster, status *fedfencev1.GetClusterStatusResponse) []aggregatorRecord {
	absentState := "silent"
	if status == nil {
		absentState = "unknown"
	}
	records := command.ConvertValues(description.Aggregators, func(server protocol.Server) aggregatorRecord {
		return aggregatorRecord{Name: command.UserText(server.Name), Address: command.UserText(server.Address), State: absentState}
	})
	for _, presence := range status.GetAggregators() {
		record := aggregatorRecord{
			Name: command.UserText(presence.GetName()), Address: command.UserText(presence.GetDeviceAddress()), State: "ready", HeartbeatAgeMs: new(presence.GetAgeMs()),
		}
		if time.Duration(presence.GetAgeMs())*time.Millisecond > view.FreshnessBound {
			record.State = "silent"
		} else if presence.GetDeclinesCoordination() {
			record.State = "not_coordinating"
		}
		if names := presence.GetUnreachablePeers(); len(names) > 0 {
			record.Detail = command.UserText("cannot reach the peer port of " + strings.Join(names, ", "))
		} else if names := presence.GetSlowPeers(); len(names) > 0 {
			record.Detail = command.UserText("recently failed to collect the sums of " + strings.Join(names, ", "))
		} else if studyIDs := presence.GetDeclinedStudyIds(); len(studyIDs) > 0 {
			record.Detail = command.UserText(fmt.Sprint("recently failed to publish the studies ", studyIDs))
		}
		if index := slices.IndexFunc(records, func(other aggregatorRecord) bool { return other.Name == record.Name }); index >= 0 {
			records[index] = record
		} else {
			records = append(records, record)
		}
	}
	return records
}

func (s StatusRecord) printText(writer io.Writer) {
	if s.HasMajority {
		fmt.Fprintf(writer, "Cluster %s: leader %s, position %d, ledger time %s\n", s.ClusterID, s.Leader, s.Position, command.FormatTime(s.TimeMs))
	} else {
		fmt.Fprintf(writer, "Cluster %s: no ledger majority\n", s.ClusterID)
	}
	s.LogArchive.printText(writer)
	command.PrintSection(writer, "Ledger replicas", "NAME\tADDRESS\tSTATE\tTERM\tPOSITION\tCLUSTER VERSION\tDETAIL", s.Ledgers, func(r replicaRecord) string {
		if r.State == "unreachable" {
			return fmt.Sprintf("%s\t%s\t%s\t-\t-\t-\t%s", r.Name, r.Address, r.State, r.Detail)
		}
		return fmt.Sprintf("%s\t%s\t%s\t%d\t%d\t%d of %d\t%s", r.Name, r.Address, r.State, r.Term, r.Position, r.ClusterVersion, r.MaxClusterVersion, r.Detail)
	})
	command.PrintSection(writer, "Aggregators", "NAME\tADDRESS\tSTATE\tLAST HEARTBEAT\tDETAIL", s.Aggregators, func(a aggregatorRecord) string {
		age := "-"
		if a.HeartbeatAgeMs != nil {
			age = fmt.Sprintf("%d ms ago", *a.HeartbeatAgeMs)
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%s", a.Name, a.Address, a.State, age, a.Detail)
	})
	s.printPlacement(writer)
	s.Witness.PrintText(writer)
}
