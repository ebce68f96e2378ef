package operations

import (
	"encoding/json"
	"errors"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestStatusAndSafeToStopOutlastTheTimeoutWithoutAMajority(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 1})
	require.NoError(t, errors.Join(e.PauseNode("ledger-1"), e.PauseNode("ledger-2")))
	waiting := clustertest.NewCommand(t, e.Directory, "member", "safe-to-stop", "ledger-0", "--wait=3m", "--timeout=1s")
	waiting.Stdout, waiting.Stderr = t.Output(), t.Output()
	require.NoError(t, localcluster.StartChild(waiting))

	output, _, err := clustertest.RunCommand(t, e.Directory, "status", "--json", "--timeout=1s")
	require.Error(t, err)
	require.Contains(t, string(output), "ledger-0")
	require.NotContains(t, string(output), "in 0 attempts", "every replica must be asked")

	output, _, err = clustertest.RunCommand(t, e.Directory, "member", "safe-to-stop", "ledger-0", "--json", "--timeout=2s")
	require.Error(t, err)
	var result struct{ Reasons []string }
	require.NoError(t, json.Unmarshal(output, &result))
	require.Contains(t, result.Reasons[0], "no ledger majority answered")

	require.NoError(t, errors.Join(e.ResumeNode("ledger-1"), e.ResumeNode("ledger-2")))
	require.NoError(t, waiting.Wait())
}

func TestConcurrentCommandsKeepEachOthersChangesOfTheClusterDirectory(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{})
	unlock, err := provision.LockDirectory(t.Context(), e.Directory)
	require.NoError(t, err)
	var commands []*exec.Cmd
	for _, arguments := range [][]string{{"node", "revoke", "ledger-1", "--yes"}, {"node", "revoke", "aggregator-1", "--yes"}, {"init", "add", "aggregator"}} {
		command := clustertest.NewCommand(t, e.Directory, arguments...)
		command.Stderr, commands = t.Output(), append(commands, command)
		require.NoError(t, localcluster.StartChild(command))
	}
	loadDescription := func() *protocol.Cluster {
		description, err := protocol.LoadCluster(provision.GetClusterPath(e.Directory))
		require.NoError(t, err)
		return description
	}
	time.Sleep(time.Second) // Each command reads the cluster file before it asks for the lock.
	require.Equal(t, e.Description.Aggregators, loadDescription().Aggregators)
	unlock()
	for _, command := range commands {
		require.NoError(t, command.Wait())
	}
	description := loadDescription()
	require.ElementsMatch(t, []string{"ledger-1", "aggregator-1"}, description.RevokedNodes)
	require.Len(t, description.RetiredCheckpointKeys, 1)
	require.Len(t, description.Aggregators, 2)
}
