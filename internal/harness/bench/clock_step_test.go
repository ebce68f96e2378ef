package bench

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// The only replica restarts with its clock ahead. The steps reach it by a host name, so they measure its clock as on another machine.
func TestStepOfTheServersClockCausesNoViolation(t *testing.T) {
	servers, directory := clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1}), t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	description, err := os.ReadFile(provision.GetClusterPath(servers.Directory))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(provision.GetClusterPath(directory), []byte(strings.ReplaceAll(string(description), "127.0.0.1", "localhost")), 0o600))
	require.NoError(t, os.Symlink(filepath.Join(servers.Directory, "credentials"), getPath("credentials")))
	newStep := func(name string, arguments ...string) []string {
		return slices.Concat([]string{name, "testdata/clock_step.json", "--cluster", directory, "--shard-count=2"}, arguments)
	}
	runShards := func(name string, listArguments func(index string) []string) error {
		var commands [][]string
		for _, index := range []string{"0", "1"} {
			commands = append(commands, newStep(name, append(listArguments(index), "--shard-index", index, "--state", getPath(index+".state"))...))
		}
		return runBench(t, commands...)
	}
	require.NoError(t, runShards("setup", func(string) []string { return nil }))

	startTime := time.Now().Add(3 * time.Second)
	start := "--start-time-ms=" + strconv.FormatInt(startTime.UnixMilli(), 10)
	var load errgroup.Group
	load.Go(func() error {
		return runShards("shard", func(index string) []string { return []string{start, "--history", getPath(index)} })
	})
	time.Sleep(time.Until(startTime) + 3*time.Second)
	startMs := time.Now().UnixMilli()
	require.NoError(t, servers.RestartWithClockOffset("ledger-0", 5*time.Second))
	endMs := time.Now().UnixMilli()
	require.NoError(t, jsonfile.WriteValue(getPath("faults"), []any{describeCrash("ledger-0", startMs, endMs)}, 0o600))
	require.NoError(t, load.Wait())
	require.NoError(t, runBench(t, newStep("collect", start, "--faults", getPath("faults"),
		"--noise-seeds", strings.Join(servers.ListNoiseSeedFiles(), ","), "--history", getPath("2"))))

	result := runWithoutUsage(t, "check", getPath("0"), getPath("1"), getPath("2"))
	require.Regexp(t, `ledger time stepped by [45]`, result["generator_warnings"])
}

// describeCrash returns an element of the list for "bench collect --faults".
func describeCrash(server string, startMs, endMs int64) map[string]any {
	return map[string]any{"action": "crash", "servers": []string{server}, "start_ms": startMs, "applied_ms": endMs, "end_ms": endMs}
}
