package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const leaderPollInterval = 100 * time.Millisecond

func newMemberPreferLeaderCommand() *cobra.Command {
	var isCleared bool
	cmd := &cobra.Command{
		Use:   "prefer-leader {SITE_OR_NAME... | --none}",
		Short: "Move the leader to a site or a replica, and keep it there",
		Long: `Prefer sites or replicas for the leader, the most preferred first, and wait until the first one leads.
The preference replaces the earlier one and survives restarts. After a failure, the leadership
returns to a preferred voter once that has been healthy for 5 s, or longer if it failed repeatedly.
Among equally preferred voters, the one with the lowest write latency leads. Coordinators follow the leader.`,
		Example: "  fedfence member prefer-leader hanoi saigon\n  fedfence member prefer-leader ledger-2",
		Args:    command.RequireArguments(0, math.MaxInt),
		RunE: func(cmd *cobra.Command, targets []string) error {
			if isCleared == (len(targets) > 0) {
				return errors.New("expected either sites and replicas, or --none")
			}
			return command.RunWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
				if err := exchange.SetLeaderPreference(ctx, targets); err != nil {
					return err
				}
				leader, err := waitForPreferredLeader(ctx, exchange, targets)
				if err != nil {
					return fmt.Errorf("the preference is set, but the leadership has not moved yet, and 'fedfence status' shows the voters' health: %w", err)
				}
				result := struct {
					Leader command.UserText `json:"leader"`
				}{command.UserText(leader)}
				return command.PrintResult(cmd, result, func(writer io.Writer) { fmt.Fprintf(writer, "The leader is %s.\n", result.Leader) })
			})
		},
	}
	cmd.Flags().BoolVar(&isCleared, "none", false, "remove the preference, so that only write latency decides")
	return cmd
}

func waitForPreferredLeader(ctx context.Context, exchange *client.Client, targets []string) (leader string, err error) {
	for ; err == nil; err = timeutil.Sleep(ctx, leaderPollInterval) {
		status, err := exchange.GetClusterStatus(ctx)
		if err != nil {
			return "", err
		}
		if len(targets) == 0 || slices.ContainsFunc(status.GetMembers(), func(member *fedfencev1.Member) bool {
			return member.GetName() == status.GetLeader() && (member.GetName() == targets[0] || member.GetSite() == targets[0])
		}) {
			return status.GetLeader(), nil
		}
	}
	return "", err
}
