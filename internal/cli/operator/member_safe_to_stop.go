package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const stopCheckInterval = 500 * time.Millisecond

type stopCheckRecord struct {
	Safe    bool               `json:"safe"`
	Reasons []command.UserText `json:"reasons"`
}

func newMemberSafeToStopCommand() *cobra.Command {
	var waitTimeout time.Duration
	cmd := &cobra.Command{
		Use:   "safe-to-stop NAME_OR_SITE...",
		Short: "Check that the exchange keeps working without some nodes",
		Long: `Check that the named replicas and aggregators can be stopped together, and their disks replaced.
A site stands for all of its nodes.
The exit status is 0 only if the other replicas include a connected majority of the members, each
with every acknowledged write, every model and disk space for more, and with clocks that agree,
if no member is still copying history, and if another aggregator is ready to take over. Each member reads all its files first.
The check reserves nothing, so only one operator should stop nodes at a time.`,
		Example: "  fedfence member safe-to-stop ledger-1 aggregator-1 --wait 10m",
		Args:    command.RequireArguments(1, math.MaxInt),
		RunE: func(cmd *cobra.Command, names []string) error {
			timeout, err := command.GetRetryTimeout(cmd)
			if err != nil {
				return err
			}
			reasons, err := waitUntilSafe(cmd.Context(), waitTimeout, timeout, func(check fileCheck) ([]string, error) {
				// Each check has its own --timeout.
				return command.FetchWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) ([]string, error) {
					status, err := exchange.GetClusterStatus(ctx)
					if err != nil {
						return nil, err
					}
					nodeNames := expandSites(names, mapSites(exchange.Cluster(), status))
					return listStopBlockingReasons(listMemberRecords(cmd.Context(), exchange, status, check), listAggregatorRecords(exchange.Cluster(), status), nodeNames)
				})
			})
			if err != nil {
				return err
			}
			return printStopCheck(cmd, command.UserText(strings.Join(names, ", ")), reasons)
		},
	}
	cmd.Flags().DurationVar(&waitTimeout, "wait", 0, "repeat the check for up to this `duration`, until it succeeds")
	return cmd
}

// waitUntilSafe repeats listReasons for up to waitTimeout, until it returns none. Only a call that began a check
// of the files may end the wait. The others reuse the last check, so that polling makes no replica read its files.
func waitUntilSafe(ctx context.Context, waitTimeout, checkTimeout time.Duration, listReasons func(fileCheck) ([]string, error)) ([]string, error) {
	var check fileCheck
	var isCheckSlow bool
	for deadline, checksFiles := time.Now().Add(waitTimeout), true; ; {
		if checksFiles {
			check = fileCheck{time.Now(), time.Now().Add(checkTimeout)}
		}
		reasons, err := listReasons(check)
		if _, isUnavailable := errors.AsType[*client.UnavailableError](err); isUnavailable {
			reasons = strings.Split("no ledger majority answered: "+err.Error(), "\n")
		} else if err != nil || checksFiles && len(reasons) == 0 {
			return nil, err
		}
		if checksFiles && !time.Now().Before(check.deadline) {
			isCheckSlow = true
		}
		if isCheckSlow && len(reasons) == 0 {
			// Otherwise a slow check would never end within the call that began it.
			checkTimeout, isCheckSlow = 2*time.Since(check.startTime), false
		}
		if checksFiles = len(reasons) == 0; !checksFiles && (!time.Now().Before(deadline) || timeutil.Sleep(ctx, stopCheckInterval) != nil) {
			return reasons, nil //nolint:nilerr // An interrupted wait reports its last reasons.
		}
	}
}

func printStopCheck(cmd *cobra.Command, names command.UserText, reasons []string) error {
	record := stopCheckRecord{Safe: len(reasons) == 0, Reasons: command.ConvertValues(reasons, func(reason string) command.UserText { return command.UserText(reason) })}
	err := command.PrintResult(cmd, record, func(writer io.Writer) {
		if record.Safe {
			fmt.Fprintf(writer, "It is safe to stop %s.\n", names)
		}
		for _, reason := range record.Reasons {
			fmt.Fprintln(writer, reason)
		}
	})
	if err != nil || record.Safe {
		return err
	}
	return fmt.Errorf("it is not safe to stop %s", names)
}

func listStopBlockingReasons(members []MemberRecord, aggregators []aggregatorRecord, names []string) (reasons []string, err error) {
	isGateway := func(member MemberRecord) bool { return protocol.IsGateway(string(member.Name)) }
	votingMembers := slices.DeleteFunc(slices.Clone(members), isGateway)
	memberCount, aggregatorCount := len(votingMembers), len(aggregators)
	copyBlockingReasons := ListCopyBlockingReasons(votingMembers)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		nodeCount := len(members) + len(aggregators)
		members = slices.DeleteFunc(members, func(member MemberRecord) bool { return member.Name == command.UserText(name) })
		aggregators = slices.DeleteFunc(aggregators, func(aggregator aggregatorRecord) bool { return aggregator.Name == command.UserText(name) })
		if len(members)+len(aggregators) == nodeCount {
			return nil, fmt.Errorf("%q is neither a member nor an aggregator, nor the site of one: 'fedfence status' shows the names", name)
		}
	}
	if members = slices.DeleteFunc(members, isGateway); len(members) < memberCount {
		reasons = append(listMajorityBlockingReasons(members, memberCount), copyBlockingReasons...)
	}
	if len(aggregators) < aggregatorCount && !slices.ContainsFunc(aggregators, func(aggregator aggregatorRecord) bool { return aggregator.State == "ready" }) {
		reasons = append(reasons, "no other aggregator is ready, so rounds would stop")
	}
	return reasons, nil
}

// ListCopyBlockingReasons names each member that lacks history which is not lost: a replica that stops may hold the only copy of it.
func ListCopyBlockingReasons(members []MemberRecord) (reasons []string) {
	for _, member := range members {
		if member.MissingModelCount > member.LostModelCount || member.MissingSegmentCount > member.LostSegmentCount {
			reasons = append(reasons, fmt.Sprintf("%s lacks its copy of %d models and %d segments", member.Name, member.MissingModelCount, member.MissingSegmentCount))
		}
	}
	return reasons
}

// listMajorityBlockingReasons returns nil if one of the remaining voters could lead a majority of memberCount members.
func listMajorityBlockingReasons(remaining []MemberRecord, memberCount int) (reasons []string) {
	var voters []MemberRecord
	for _, member := range remaining {
		if member.isHealthyVoter() {
			voters = append(voters, member)
		} else {
			reasons = append(reasons, fmt.Sprintf("%s (%s): %s", member.Name, member.Role, member.Detail))
		}
	}
	maxConnectedCount := 0
	for _, voter := range voters {
		connectedCount := len(voters)
		for _, other := range voters {
			if slices.Contains(voter.disconnectedMembers, string(other.Name)) {
				connectedCount--
				reasons = append(reasons, fmt.Sprintf("%s has no direct connection with %s", voter.Name, other.Name))
			} else if slices.Contains(voter.clockMismatchMembers, string(other.Name)) || slices.Contains(other.clockMismatchMembers, string(voter.Name)) {
				// A replica of an earlier release reports no mismatch, so the report of either suffices.
				connectedCount--
				reasons = append(reasons, fmt.Sprintf("the clock of %s does not confirm that of %s, so ledger time could stop", other.Name, voter.Name))
			}
		}
		maxConnectedCount = max(maxConnectedCount, connectedCount)
	}
	if 2*maxConnectedCount > memberCount {
		return nil
	}
	return append(reasons, fmt.Sprintf("%d of %d members would remain as connected, complete voters whose clocks agree, expected a majority", maxConnectedCount, memberCount))
}
