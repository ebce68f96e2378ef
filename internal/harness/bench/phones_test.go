package bench

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestPhonesWorkOnlyInTheirWindowsAndReadNewGrantsFromTheLedger(t *testing.T) {
	const enrolledCount, grantCount = 100, 20
	path := filepath.Join(t.TempDir(), "history")
	result := runForReport(t, "testdata/phones.json", "--history", path)
	require.Contains(t, result["fair_share_fractions"], "wake_patterns[0]")
	require.Greater(t, result["device_bytes_per_update"], 6.0*64, "a download has 4 bytes per parameter, and an update 2")
	require.GreaterOrEqual(t, result["device_ledger_call_count"], grantCount/2.0)

	h, err := history.OpenShards(path)
	require.NoError(t, err)
	run, err := h.ReadRun()
	require.NoError(t, err)
	type mandateKey struct{ study, index uint32 }
	patients := make(map[mandateKey]history.PatientKey)
	require.NoError(t, h.ScanEvents(history.LedgerSection, func(_ *history.Shard, event history.Event) {
		if record := event.(*history.LedgerRecord).Record; record.GetGranted() != nil {
			grant, err := protocol.ParsePayload(record.GetCommand().GetGrant().GetPayload())
			require.NoError(t, err)
			patients[mandateKey{record.GetGranted().GetStudyId(), record.GetGranted().GetIndex()}] = history.GetPatientKey(grant.GetHeader().Patient)
		}
	}))
	requireAwake := func(key mandateKey, scheduled history.Time) {
		const roundingError = time.Millisecond
		window, elapsed := history.DrawFirstWindow(h.Seed, patients[key], h.WakePatterns), scheduled.Sub(run.Phase.Start)
		window.AdvanceTo(elapsed - roundingError)
		require.LessOrEqual(t, window.Start, elapsed+roundingError)
	}
	newMemberUploadCount := 0
	require.NoError(t, h.ScanEvents(history.DeviceSection, func(_ *history.Shard, event history.Event) {
		switch event := event.(type) {
		case *history.CheckIn:
			requireAwake(mandateKey{event.Study, event.Mandate}, event.Scheduled)
		case *history.Upload:
			requireAwake(mandateKey{event.Study, event.Mandate}, event.Scheduled)
			if event.Mandate >= enrolledCount {
				newMemberUploadCount++
			}
		}
	}))
	require.Positive(t, newMemberUploadCount)
}
