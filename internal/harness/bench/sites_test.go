package bench

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

func TestSitesDelayPatientsAndReportLinkBytes(t *testing.T) {
	t.Parallel()
	const roundTrip = 30 * time.Millisecond
	w, err := workload.LoadFile(tinyWorkload)
	require.NoError(t, err)
	w.Sites = []workload.Site{
		{Name: "north", LedgerReplicaCount: 2, AggregatorCount: 1},
		{Name: "south", LedgerReplicaCount: 1, AggregatorCount: 1, GatewayCount: 1, PatientFraction: 1},
	}
	w.SiteLinks = []workload.SiteLink{{Sites: []string{"north", "south"}, RoundTripMs: float64(roundTrip.Milliseconds()), MegabitsPerSecond: 100}}
	w.Faults = []workload.Fault{{Action: workload.FaultRollback, Target: "site:south", StartSeconds: 8, DurationSeconds: 0.5}}
	workloadPath, historyPath := filepath.Join(t.TempDir(), "workload.json"), filepath.Join(t.TempDir(), "history")
	require.NoError(t, jsonfile.WriteValue(workloadPath, w, 0o600))

	links := runForReport(t, workloadPath, "--history", historyPath)["site_links"].([]any)
	require.Len(t, links, 2)
	for i, link := range links {
		require.Equal(t, w.Sites[i].Name, link.(map[string]any)["from"])
		require.Positive(t, link.(map[string]any)["byte_count"])
	}
	h, err := history.OpenShards(historyPath)
	require.NoError(t, err)
	run, err := h.ReadRun()
	require.NoError(t, err)
	require.Equal(t, roundTrip, run.MaxSiteRoundTrip)
	require.Equal(t, "south", run.Faults[0].Site)
	require.Equal(t, [][]string{{"ledger-2", "gateway-0"}, {"aggregator-1"}}, [][]string{run.Faults[0].Ledgers, run.Faults[0].Aggregators})
	remoteAttemptCount := 0
	require.NoError(t, h.ScanEvents(history.DeviceSection, func(_ *history.Shard, event history.Event) {
		if attempt, ok := event.(history.Operation).GetRequest().FindAccepted(); ok && attempt.Server == "aggregator-0" {
			remoteAttemptCount++
			require.GreaterOrEqual(t, attempt.Received.Sub(attempt.Sent), roundTrip)
		}
	}))
	require.Positive(t, remoteAttemptCount)
}
