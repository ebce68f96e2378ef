package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/operator"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

func TestSafeToStopFollowsTheStateOfTheOtherNodes(t *testing.T) {
	t.Parallel()
	started := clustertest.StartCluster(t, localcluster.Options{Proxies: true})
	cli := &remoteCLI{t, started.Directory, t.TempDir()}
	cli.requireSuccess("member", "safe-to-stop", "ledger-0", "aggregator-0", "--wait=1m")
	cli.requireFailure("not safe", "member", "safe-to-stop", "ledger-0", "ledger-1")
	cli.requireFailure("not safe", "member", "safe-to-stop", "aggregator-0", "aggregator-1")
	cli.requireFailure("neither a member nor an aggregator", "member", "safe-to-stop", "ledger-9")

	// ledger-0 now relays between the other two.
	heal, err := started.BlockTraffic([]string{"ledger-1"}, []string{"ledger-2"})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		stdout, _, err := cli.executeCommand("", "member", "safe-to-stop", "ledger-0")
		return err != nil && strings.Contains(stdout, "ledger-1 has no direct connection with ledger-2")
	}, time.Minute, 100*time.Millisecond)
	heal()

	require.NoError(t, started.KillNode("ledger-2"))
	require.NoError(t, started.WipeNode("ledger-2"))
	requireUnsafe := func(expectedRole string) {
		require.Eventually(t, func() bool {
			return decodeRemoteJSON[[]operator.MemberRecord](cli, "member", "list")[2].Role == expectedRole
		}, time.Minute, 100*time.Millisecond)
		cli.requireFailure("not safe to stop ledger-0", "member", "safe-to-stop", "ledger-0")
		cli.requireSuccess("member", "safe-to-stop", "ledger-2", "--wait=1m")
	}
	requireUnsafe("unreachable")
	heal, err = started.IsolateNodes("ledger-2")
	require.NoError(t, err)
	require.NoError(t, started.RestartNode("ledger-2"))
	requireUnsafe("recovering")
	heal()

	cli.requireSuccess("member", "safe-to-stop", "ledger-0", "--wait=1m")
	require.NoError(t, started.KillNode("ledger-0"))
	require.Equal(t, "unreachable", decodeRemoteJSON[[]operator.MemberRecord](cli, "member", "list")[0].Role)
}

func TestMissingHistoryBlocksAStop(t *testing.T) {
	members := []operator.MemberRecord{{Name: "ledger-0"}, {Name: "ledger-1", MissingModelCount: 7}, {Name: "ledger-2", MissingSegmentCount: 2}}
	expected := []string{"ledger-1 lacks its copy of 7 models and 0 segments", "ledger-2 lacks its copy of 0 models and 2 segments"}
	require.Equal(t, expected, operator.ListCopyBlockingReasons(members))
}

func TestStatusFailsBesideAnIsolatedReplica(t *testing.T) {
	t.Parallel()
	started := clustertest.StartCluster(t, localcluster.Options{Proxies: true, AggregatorCount: 1})
	cli := &remoteCLI{t, started.Directory, t.TempDir()}
	_, err := started.BlockTraffic([]string{"ledger-2"}, []string{"ledger-0", "ledger-1"})
	require.NoError(t, err)
	cli.requireSuccess("patient", "enroll", cli.getPath("patient.json"))
	cli.requireFailure("ledger-2", "status")
	require.Eventually(t, func() bool {
		stdout, _, err := cli.executeCommand("", "status")
		return err != nil && strings.HasSuffix(err.Error(), "Not recovered: ledger-2") && strings.Contains(stdout, "replica has no leader")
	}, time.Minute, 100*time.Millisecond)
}

// startWithWrongClock returns once ledger-2 serves with a clock that is 2 s ahead, and the other replicas are healthy.
func startWithWrongClock(t *testing.T) *remoteCLI {
	t.Parallel()
	cli, started := startRemoteCLI(t, 3)
	require.NoError(t, started.KillNode("ledger-2"))
	require.NoError(t, started.RestartWithClockOffset("ledger-2", 2*time.Second))
	require.NoError(t, started.WaitUntilReady(t.Context()))
	cli.requireSuccess("member", "safe-to-stop", "ledger-2", "--wait=1m")
	return cli
}

func TestRemovalOfAHealthyVoterRequiresRemainingClocksThatAgree(t *testing.T) {
	cli := startWithWrongClock(t)
	cli.requireFailure("the clock of ledger-2 does not confirm that of ledger-0", "member", "remove", "ledger-1", "--yes")
	cli.requireSuccess("member", "remove", "ledger-2", "--yes")
}

func TestStolenVoterCanBeRevokedBesideAWrongClock(t *testing.T) {
	cli := startWithWrongClock(t)
	cli.requireFailure("pass --accept-outage", "node", "revoke", "ledger-1", "--yes")
	cli.requireSuccess("node", "revoke", "ledger-1", "--yes", "--accept-outage")
}

func TestRemovalOutlastsAStallOfARemainingVoter(t *testing.T) {
	t.Parallel()
	started := clustertest.StartCluster(t, localcluster.Options{Proxies: true, AggregatorCount: 1})
	cli := &remoteCLI{t, started.Directory, t.TempDir()}
	heal, err := started.BlockTraffic([]string{"ledger-2"}, []string{"ledger-0", "ledger-1"})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		stdout, _, _ := cli.executeCommand("", "status")
		return strings.Contains(stdout, "replica has no leader")
	}, time.Minute, 100*time.Millisecond)
	defer time.AfterFunc(2*time.Second, heal).Stop()
	cli.requireSuccess("member", "remove", "ledger-1", "--yes")
}

func TestSafeToStopRequiresRemainingClocksThatAgree(t *testing.T) {
	cli := startWithWrongClock(t)
	require.Eventually(t, func() bool {
		stdout, _, err := cli.executeCommand("", "member", "safe-to-stop", "ledger-1")
		return assert.Error(t, err, stdout) && strings.Contains(stdout, "the clock of ledger-2 does not confirm that of ledger-0")
	}, time.Minute, 100*time.Millisecond)
	// This outlasts the validity of a clock sample.
	cli.requireFailure("not safe to stop ledger-1", "member", "safe-to-stop", "ledger-1", "--wait=6s")
}
