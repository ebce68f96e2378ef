package acceptance

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

// runForReport runs a command with --report, and returns its output and the report.
func runForReport(t *testing.T, arguments ...string) (output string, report map[string]any) {
	path := filepath.Join(t.TempDir(), "report.json")
	combined, exitErr := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append(arguments, "--report", path)...).CombinedOutput()
	data, err := os.ReadFile(path)
	require.NoError(t, err, "%s", combined)
	require.NoError(t, json.Unmarshal(data, &report))
	require.Empty(t, report["violations"], "%s", combined)
	require.Positive(t, report["published_version_count"], "%s", combined)
	// Only an expectation that depends on the machine's speed may fail the command.
	missed, _ := report["missed_expectations"].([]any) // The demo has no expectations.
	for _, message := range missed {
		require.Regexp(t, `^(max_\w+_p99_ms|max_recovery_seconds|min_on_time_round_fraction) `, message, "%s", combined)
	}
	require.Equal(t, len(missed) > 0, exitErr != nil, "exit error %v\n%s", exitErr, combined)
	return string(combined), report
}

func TestBenchSurvivesEveryFaultActionAndIsCheckedAgainOffline(t *testing.T) {
	testprogram.SkipUnlessLong(t)
	history := filepath.Join(t.TempDir(), "run.history")
	output, report := runForReport(t, "bench", "testdata/faults.json", "--history", history, "--server-cores", "2")
	require.Positive(t, report["excluded_update_count"], output)
	require.Zero(t, report["unacknowledged_write_count"], output)
	require.Len(t, report["recovery_seconds_by_fault"], 7)
	_, repeated := runForReport(t, "bench", "check", history)
	require.Equal(t, report, repeated)
}

// Every round of faults.json overlaps a recovery window. Here, each study has a round before the faults and one after them.
func TestCohortsFillBeforeAndAfterCrashes(t *testing.T) {
	t.Parallel()
	output, report := runForReport(t, "bench", "testdata/cohorts.json", "--server-cores", "2")
	require.EqualValues(t, 4, report["checked_cohort_count"], output)
}

func TestDemoTrainsAndShowsARevokedAudit(t *testing.T) {
	output, report := runForReport(t, "demo", "--rounds", "4")
	require.Contains(t, output, "synthetic ECG beats")
	require.Contains(t, output, "killed the ledger leader")
	require.Contains(t, output, "It does not erase past versions")
	require.Contains(t, report["f1_by_class"], "V")
}
