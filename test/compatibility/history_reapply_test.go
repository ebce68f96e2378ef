package compatibility

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// fillRecordSpan completes a span of records, which wakes the archiver.
func fillRecordSpan(t *testing.T, cluster *localcluster.Cluster) {
	enrollments := make([]*fedfencev1.Enroll, archive.SpanLength)
	for i := range enrollments {
		enrollments[i] = &fedfencev1.Enroll{PatientId: new(protocol.NewID())[:], PublicKey: protocol.GetDisabledKey()}
	}
	registrar := clustertest.NewRoleClient(t, cluster, pki.RoleRegistrar)
	for batch := range slices.Chunk(enrollments, 512) {
		_, err := registrar.EnrollPatients(t.Context(), batch)
		require.NoError(t, err)
	}
}

// loseRecentRecords deletes every segment, once the current span is complete, an hour old and archived.
func (f *fixture) loseRecentRecords(t *testing.T, cluster *localcluster.Cluster) {
	fillRecordSpan(t, cluster)
	require.NoError(t, errors.Join(cluster.TerminateNode("ledger-0"), cluster.RestartWithClockOffset("ledger-0", 2*time.Hour), cluster.WaitUntilReady(t.Context(), "ledger-0")))
	fillRecordSpan(t, cluster)
	f.waitForMetric(cluster, "ledger-0", "fedfence_ledger_segments", 37)
	f.deleteSegments("*", "0-9a-f")
}

func TestReapplyNeedsNoLostRecord(t *testing.T) {
	f := extractFixture(t, version2Archive)
	cluster := f.startRestoredCluster(1)
	id := f.runCommand("patient", "enroll", "first.json")["patient_id"].(string)
	f.runCommand("patient", "invite", "--patient", id)
	f.loseRecentRecords(t, cluster)
	intactID := f.runCommand("patient", "enroll", "intact.json")["patient_id"].(string)
	require.Positive(t, f.runCommand("backup", "new-backup")["lost_segment_count"])
	f.runCommand("patient", "invite", "--patient", id)
	f.runCommand("patient", "close", id, "--yes")
	f.runCommand("patient", "invite", "--patient", intactID)
	require.NoError(t, os.Rename(f.getPath("restored/account-changes.json"), f.getPath("changes.json")))
	require.NoError(t, cluster.StopNodes())

	f.restoreAgain("new-backup")
	require.Equal(t, map[string]any{"disabled": []any{id, intactID}, "closed": []any{id}}, f.runCommand("patient", "reapply", "changes.json"))
	generation := f.runCommand("patient", "rotate-key", id, "second.json")["key_generation"].(float64)
	require.Empty(t, f.runCommand("patient", "reapply", "changes.json")["disabled"])
	require.EqualValues(t, generation+1, f.runCommand("patient", "rotate-key", id, "third.json")["key_generation"], "a repetition must not disable the new key")
}

func TestRepeatedReapplyRecognizesReplacementsWhoseRecordsAreLost(t *testing.T) {
	f := extractFixture(t, version2Archive)
	cluster := f.startRestoredCluster(1)
	replacedID := f.runCommand("patient", "enroll", "first.json")["patient_id"].(string)
	disabledID := f.runCommand("patient", "enroll", "disabled.json")["patient_id"].(string)
	revokedID := f.runCommand("patient", "enroll", "stolen.json")["patient_id"].(string)
	f.runCommand("backup", "new-backup")
	f.runCommand("patient", "invite", "--patient", replacedID)
	f.runCommand("patient", "invite", "--patient", disabledID)
	require.NoError(t, os.Rename(f.getPath("restored/account-changes.json"), f.getPath("changes.json")))
	f.runCommand("patient", "invite", "--patient", revokedID)
	require.NoError(t, os.Rename(f.getPath("restored/account-changes.json"), f.getPath("later-changes.json")))
	require.NoError(t, cluster.StopNodes())

	cluster = f.restoreAgain("new-backup")
	require.Equal(t, []any{replacedID, disabledID}, f.runCommand("patient", "reapply", "changes.json")["disabled"])
	f.runCommand("patient", "rotate-key", replacedID, "second.json")
	f.runCommand("patient", "revoke", "stolen.json", "--all")
	f.loseRecentRecords(t, cluster)

	require.Empty(t, f.runCommand("patient", "reapply", "changes.json")["disabled"])
	require.Equal(t, []any{revokedID}, f.runCommand("patient", "reapply", "later-changes.json")["disabled"], "a revocation of all studies is no key replacement")
}
