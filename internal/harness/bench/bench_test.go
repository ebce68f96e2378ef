package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// tinyWorkload has every consent action, and expectations that any speed meets.
const tinyWorkload = "testdata/tiny.json"

func runCommand(ctx context.Context, binary string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("fedfence %v: %w\n%s", arguments, err, output)
	}
	return nil
}

// runBench runs the commands concurrently, and returns the first failure with its output.
func runBench(t *testing.T, commands ...[]string) error {
	binary := clustertest.BuildBinary(t)
	group, ctx := errgroup.WithContext(t.Context())
	for _, arguments := range commands {
		group.Go(func() error { return runCommand(ctx, binary, append([]string{"bench"}, arguments...)...) })
	}
	return group.Wait()
}

func runForReport(t *testing.T, arguments ...string) map[string]any {
	result := runWithoutUsage(t, arguments...)
	require.Positive(t, result["server_cpu_seconds"])
	return result
}

// runWithoutUsage returns the report of a passing run that need not have measured its servers.
func runWithoutUsage(t *testing.T, arguments ...string) map[string]any {
	path := filepath.Join(t.TempDir(), "report.json")
	require.NoError(t, runBench(t, append(arguments, "--report", path)))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var result map[string]any
	require.NoError(t, json.Unmarshal(data, &result))
	require.Positive(t, result["published_update_count"])
	return result
}

func requireCorrectRun(t *testing.T, result map[string]any) {
	require.Equal(t, 0.0, result["violation_count"])
	require.Equal(t, 0.0, result["skipped_arrival_count"])
	// Three events make 8 patients each revoke, with at least one request per patient.
	require.GreaterOrEqual(t, result["acknowledged_revocation_count"], 24.0)
}

func TestLocalRunHasNoViolation(t *testing.T) {
	requireCorrectRun(t, runForReport(t, tinyWorkload, "--shard-count=2", "--train", "--key-algorithm=p256", "--connections=pooled"))
}

func TestSlowLinksOfflineDevicesAndContributionLimitsApply(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history")
	result := runForReport(t, "testdata/mobile.json", "--history", path)
	require.LessOrEqual(t, result["published_update_count"], 60.0, "each of 60 patients may contribute once")
	require.GreaterOrEqual(t, result["connections_per_update"], 1.0)
	h, err := history.OpenShards(path)
	require.NoError(t, err)
	onlineMandates := make(map[uint32]bool)
	require.NoError(t, h.ScanEvents(history.DeviceSection, func(_ *history.Shard, event history.Event) {
		if checkIn, ok := event.(*history.CheckIn); ok && checkIn.Round == 1 && !onlineMandates[checkIn.Mandate] {
			onlineMandates[checkIn.Mandate] = true
			first := checkIn.Attempts[0]
			require.GreaterOrEqual(t, first.Received.Sub(first.Sent), 150*time.Millisecond, "TCP, TLS and the request take a round trip each")
			require.Equal(t, 202_048*time.Microsecond, checkIn.LinkAllowance)
		}
	}))
	require.Less(t, len(onlineMandates), 50)
}

func TestFailedRunKeepsItsHistoryAndLogs(t *testing.T) {
	binary, directory := clustertest.BuildBinary(t), t.TempDir()
	t.Setenv("TMPDIR", directory)
	w, err := workload.LoadFile("testdata/mobile.json")
	require.NoError(t, err)
	// No round closes, even if a loaded machine delays the pause of the study after the timed phase.
	w.DurationSeconds, w.StudyGroups[0].RoundSeconds = 1, 600
	path := filepath.Join(directory, "workload.json")
	require.NoError(t, jsonfile.WriteValue(path, w, 0o600))
	failure := runCommand(t.Context(), binary, "bench", path)
	require.ErrorContains(t, failure, "published no version")
	histories, err := filepath.Glob(filepath.Join(directory, "*", "*.history"))
	require.NoError(t, err)
	require.Len(t, histories, 2, "%v", failure)
	require.ErrorContains(t, failure, filepath.Dir(histories[0]))
	require.FileExists(t, filepath.Join(filepath.Dir(histories[0]), "ledger-0.log"))
	require.ErrorContains(t, runBench(t, append([]string{"check"}, histories...)), "published no version")
}

// The file is from "fedfence bench testdata/mobile.json" of release 1f132b5.
func TestHistoryOfFormatVersion3StillPasses(t *testing.T) {
	require.Equal(t, 49.0, runForReport(t, "check", "testdata/version3.history")["published_update_count"])
}

func TestFloorAccumulatesUpdates(t *testing.T) {
	require.Equal(t, true, runForReport(t, tinyWorkload, "--floor")["floor"])
}

func TestSeparateStepsHaveNoViolation(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("bench record reads /proc")
	}
	servers, directory := clustertest.StartCluster(t, localcluster.Options{}), t.TempDir()
	newStep := func(name string, arguments ...string) []string {
		return slices.Concat([]string{name, tinyWorkload, "--cluster", servers.Directory}, arguments)
	}
	getPath := func(name string) string { return filepath.Join(directory, name) }
	newShardStep := func(name, index string, arguments ...string) []string {
		return newStep(name, append(arguments, "--shard-count=2", "--shard-index="+index, "--state", getPath(index+".state"))...)
	}
	require.NoError(t, runBench(t, newShardStep("setup", "0"), newShardStep("setup", "1")))
	for _, index := range []string{"1", "0"} {
		require.NoError(t, runBench(t, newShardStep("setup", index)), "setup must be repeatable")
	}

	getStartFlag := func() string {
		return "--start-time-ms=" + strconv.FormatInt(time.Now().Add(3*time.Second).UnixMilli(), 10)
	}
	require.ErrorContains(t, runBench(t, newShardStep("shard", "0", getStartFlag(), "--history", getPath("unused"), "--scale=0.5")),
		"setup ran with another cluster, workload or flag")

	start := getStartFlag()
	record := newStep("record", start, "--history", getPath("usage"))
	for _, name := range servers.ListNodes("") {
		record = append(record, "--node", provision.GetNodePath(servers.Directory, name))
	}
	require.NoError(t, runBench(t, record,
		newShardStep("shard", "0", start, "--history", getPath("0")), newShardStep("shard", "1", start, "--history", getPath("1"))))
	require.NoError(t, runBench(t, newStep("collect", start, "--shard-count=2", "--usage", getPath("usage"),
		"--noise-seeds", strings.Join(servers.ListNoiseSeedFiles(), ","), "--history", getPath("2"))))

	result := runForReport(t, "check", getPath("0"), getPath("1"), getPath("2"))
	requireCorrectRun(t, result)
	require.Len(t, result["servers"], len(servers.ListNodes("")))
	require.ErrorContains(t, runBench(t, []string{"check", getPath("0"), getPath("2")}), "give each shard of the run once")
	require.ErrorContains(t, runBench(t, newShardStep("setup", "0")), "rounds of an earlier run")
}

func TestShardCountKeepsConnectionsBelowTheLimit(t *testing.T) {
	w := &workload.Workload{
		AggregatorCount: 3,
		Population:      workload.Population{PatientCount: 100_000},
		StudyGroups:     []workload.StudyGroup{{StudyCount: 4, CohortSize: 10_000}},
		DeviceBehavior:  workload.DeviceBehavior{AvailabilityFraction: 0.5},
	}
	require.Equal(t, 1, chooseShardCount(w, 120_000))
	require.Equal(t, 2, chooseShardCount(w, 119_999))
	require.Equal(t, 6, chooseShardCount(w, 100), "the aggregators keep no more connections")
	w.ConsentEvents = []workload.ConsentEvent{{DurationSeconds: 100, PatientCount: 100_000}}
	require.Equal(t, 1, chooseShardCount(w, 120_000))
	w.Faults = []workload.Fault{{Target: workload.TargetLedgerMajority, DurationSeconds: 50}}
	require.Equal(t, 3, chooseShardCount(w, 120_000), "50,000 waiting writes have three connections each")
}
