package cli

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func TestInitGivesNodesTheirSites(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	runCommand := func(arguments ...string) error {
		_, err := executeRootCommand(t, slices.Concat(arguments, []string{"--cluster", directory})...)
		return err
	}
	arguments := []string{
		"init", "--ledger-address=hanoi=a.example:7400", "--ledger-address=saigon=b.example:7400", "--ledger-address=danang=c.example:7400",
		"--aggregator-address=hanoi=a.example:7410", "--no-archive",
	}
	for argument, expectedError := range map[string]string{
		"--aggregator-address=b.example:7410":        "expected SITE=HOST:PORT for all nodes or for none",
		"--aggregator-address=Hà Nội=b.example:7410": "expected up to 32 ASCII letters",
		"--prefer-leader=hue":                        "the site of no ledger",
	} {
		require.ErrorContains(t, runCommand(append(slices.Clip(arguments), argument)...), expectedError)
	}
	require.NoError(t, runCommand(append(arguments, "--prefer-leader=saigon,hanoi")...))
	require.ErrorContains(t, runCommand("init", "add", "aggregator", "c.example:7410"), "such as --site hanoi")
	require.NoError(t, runCommand("init", "add", "aggregator", "c.example:7410", "--site=danang"))
	for name, expectedSite := range map[string]string{"ledger-1": "saigon", "aggregator-0": "hanoi", "aggregator-1": "danang"} {
		config, err := node.LoadConfig(provision.GetNodePath(directory, name))
		require.NoError(t, err)
		require.Equal(t, expectedSite, config.Site)
		require.Equal(t, "danang", config.Cluster.Ledgers[2].Site)
	}
	preference, err := node.LoadLeaderPreference(provision.GetNodePath(directory, "ledger-2"))
	require.NoError(t, err)
	require.Equal(t, []string{"saigon", "hanoi"}, preference.GetTargets())
}

// waitForStatusText waits until the output of status, with single spaces, has every one of texts.
func (c *remoteCLI) waitForStatusText(texts ...string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(collect *assert.CollectT) {
		stdout, _, _ := c.executeCommand("", "status", "--timeout=5s")
		for _, text := range texts {
			assert.Contains(collect, strings.Join(strings.Fields(stdout), " "), text)
		}
	}, 2*time.Minute, 200*time.Millisecond)
}

func TestOperatorSeesSitesAndMovesTheLeaderAcrossRestarts(t *testing.T) {
	t.Parallel()
	started := clustertest.StartCluster(t, localcluster.Options{Topology: workload.Topology{Sites: []workload.Site{
		{Name: "hanoi", LedgerReplicaCount: 2, AggregatorCount: 1}, {Name: "saigon", LedgerReplicaCount: 1, AggregatorCount: 1},
	}}})
	cli := &remoteCLI{t, started.Directory, t.TempDir()}
	cli.waitForStatusText("hanoi aggregator-0, ledger-0, ledger-1 no ledger majority remains", "saigon aggregator-1, ledger-2 the exchange continues",
		"Preferred for the leader: hanoi")
	cli.requireSuccess("member", "safe-to-stop", "saigon", "--wait=1m")
	cli.requireFailure("not safe to stop hanoi", "member", "safe-to-stop", "hanoi")
	cli.requireFailure("neither a voter nor the site of one", "member", "prefer-leader", "hue")
	cli.requireFailure("expected either", "member", "prefer-leader")

	cli.requireSuccess("member", "prefer-leader", "ledger-1", "--timeout=2m")
	cli.requireSuccess("member", "prefer-leader", "saigon", "--timeout=2m")
	ledgerNames := []string{"ledger-0", "ledger-1", "ledger-2"}
	for _, name := range ledgerNames {
		require.Eventually(t, func() bool {
			preference, _ := node.LoadLeaderPreference(provision.GetNodePath(started.Directory, name))
			return slices.Equal(preference.GetTargets(), []string{"saigon"})
		}, time.Minute, 50*time.Millisecond)
	}
	for _, name := range ledgerNames {
		require.NoError(t, started.KillNode(name))
	}
	for _, name := range ledgerNames {
		require.NoError(t, started.RestartNode(name))
	}
	cli.waitForStatusText("leader ledger-2,", "Preferred for the leader: saigon")
}

func TestStatusNamesUnsupportedLinksBetweenReplicasThatElectNoLeader(t *testing.T) {
	t.Parallel()
	started := clustertest.StartCluster(t, localcluster.Options{Proxies: true})
	require.NoError(t, started.SetDelay(1500*time.Millisecond))
	cli := &remoteCLI{t, started.Directory, t.TempDir()}
	cli.waitForStatusText("ms unsupported: the round trip is above 500 ms ledger-0, ledger-2")
}
