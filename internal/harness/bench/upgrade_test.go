package bench

import (
	"flag"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/report"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	upgradeWorkload   = "testdata/upgrade.json"
	upgradeShardCount = 4
)

var (
	releasedBinary = flag.String("released-binary", "", "absolute path of the fedfence binary from which TestRollingUpgradeUnderLoad upgrades")
	ignoresP99     = flag.Bool("ignore-p99", false, "omit the p99 latency limits of TestRollingUpgradeUnderLoad, which depend on the machine")
)

// The files are from "fedfence bench testdata/version2.json --scale 0.2" of release 116244a.
func TestFilesOfFormatVersion2StillOpen(t *testing.T) {
	h, err := history.OpenShards("testdata/version2.history")
	require.NoError(t, err)
	result, err := report.BuildFromHistory(h)
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	require.Equal(t, []int{8, 21}, []int{result.PublishedVersionCount, result.PublishedUpdateCount})

	run, err := (&config.Flags{Scale: 0.2, Connections: "pooled", KeyAlgorithm: "ed25519"}).LoadRun("testdata/version2.json")
	require.NoError(t, err)
	run.Cluster = &protocol.Cluster{ID: h.Cluster}
	mandateCount := 0
	require.NoError(t, setup.ReadState("testdata/version2.state", run, plan.New(run.Workload, plan.Shard{Count: 1}), 0,
		func(batch *setup.Batch) { mandateCount += len(batch.Mandates) }))
	require.Equal(t, 70, mandateCount)
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("requires -released-binary")
	}
	currentBinary := clustertest.BuildBinary(t)
	t.Run("released_clients", func(t *testing.T) { runRollingUpgrade(t, *releasedBinary) })
	t.Run("current_clients", func(t *testing.T) { runRollingUpgrade(t, currentBinary) })
}

func runRollingUpgrade(t *testing.T, clientBinary string) {
	servers := clustertest.StartCluster(t, localcluster.Options{Executable: *releasedBinary, AggregatorCount: 3})
	getPath := func(name string) string { return filepath.Join(servers.Directory, name) }
	runStep := func(binary, name string, arguments ...string) error {
		step := []string{"bench", name, upgradeWorkload, "--cluster", servers.Directory, "--shard-count", strconv.Itoa(upgradeShardCount)}
		return runCommand(t.Context(), binary, slices.Concat(step, arguments)...)
	}
	runShards := func(binary, name string, listArguments func(index string) []string) error {
		var shards errgroup.Group
		for i := range upgradeShardCount {
			index := strconv.Itoa(i)
			shards.Go(func() error {
				return runStep(binary, name, append(listArguments(index), "--shard-index", index, "--state", getPath(index+".state"))...)
			})
		}
		return shards.Wait()
	}
	require.NoError(t, runShards(*releasedBinary, "setup", func(string) []string { return nil }))
	patients := startReleasedDevices(t, servers) // Setup requires an empty ledger.
	start := "--start-time-ms=" + strconv.FormatInt(time.Now().Add(2*time.Second).UnixMilli(), 10)
	var load errgroup.Group
	load.Go(func() error {
		return runShards(clientBinary, "shard", func(index string) []string { return []string{start, "--history", getPath(index + ".history")} })
	})
	require.NoError(t, jsonfile.WriteValue(getPath("faults"), upgradeNodes(t, servers), 0o600))
	// A version that is published after this time is from a round that opened after the upgrade.
	upgradedTime := time.Now().Add(3 * time.Second)
	require.NoError(t, load.Wait())
	require.NoError(t, runStep(clientBinary, "collect", start, "--faults", getPath("faults"),
		"--noise-seeds", strings.Join(servers.ListNoiseSeedFiles(), ","), "--history", getPath("ledger.history")))

	historyPaths, err := filepath.Glob(getPath("*.history"))
	require.NoError(t, err)
	h, err := history.OpenShards(historyPaths...)
	require.NoError(t, err)
	versionCounts := make(map[uint32]int)
	require.NoError(t, h.ScanEvents(history.LedgerSection, func(_ *history.Shard, event history.Event) {
		if record := event.(*history.LedgerRecord).Record; record.GetCommand().GetPublish() != nil {
			versionCounts[record.GetFormatVersion()]++
		}
	}))
	t.Logf("published versions by cluster version: %v", versionCounts)
	result, err := report.BuildFromHistory(h)
	require.NoError(t, err)
	require.NoError(t, result.WriteSummary(t.Output()))
	require.Zero(t, result.ViolationCount)
	require.Empty(t, slices.DeleteFunc(result.MissedExpectations, func(message string) bool { return *ignoresP99 && strings.Contains(message, "_p99_ms ") }))
	require.Len(t, versionCounts, 2)
	requireContributionsAfter(t, patients, upgradedTime)
}

// upgradeNodes upgrades the replicas and then the aggregators, and returns the list for "bench collect --faults".
func upgradeNodes(t *testing.T, servers *localcluster.Cluster) (faults []map[string]any) {
	// Each mix of releases serves a whole round outside the recovery windows.
	const interval = 8 * time.Second
	for _, name := range servers.ListNodes("") {
		time.Sleep(interval)
		startMs := time.Now().UnixMilli()
		require.NoError(t, servers.UpgradeNode(name, clustertest.BuildBinary(t)))
		endMs := time.Now().UnixMilli()
		faults = append(faults, describeCrash(name, startMs, endMs))
		require.NoError(t, waitUntilReady(t.Context(), servers))
	}
	return faults
}
