package compatibility

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// deleteSegments deletes the segment files whose names begin with one of digits.
func (f *fixture) deleteSegments(nodePattern, digits string) {
	for _, path := range f.listPaths("restored/nodes/" + nodePattern + "/data/state/segments/[" + digits + "]" + strings.Repeat("?", 63)) {
		require.NoError(f.t, os.Remove(path))
	}
}

// findSegment returns the path of the first of a restored replica's segments that contains content.
func (f *fixture) findSegment(nodeName string, content []byte) string {
	paths := f.listPaths("restored/nodes/" + nodeName + "/data/state/segments/" + strings.Repeat("?", 64))
	return paths[slices.IndexFunc(paths, func(path string) bool { return bytes.Contains(f.readFile(path), content) })]
}

// restoreAgain replaces the backup and the stopped cluster by backupName and its restore.
func (f *fixture) restoreAgain(backupName string) {
	require.NoError(f.t, errors.Join(os.RemoveAll(f.getPath("restored")), os.RemoveAll(f.getPath("backup")), os.Rename(f.getPath(backupName), f.getPath("backup"))))
	f.startRestoredCluster(1)
}

func TestBackupContinuesAndRestoresAfterEverySegmentIsLost(t *testing.T) {
	f := extractFixture(t, version2Archive)
	cluster := f.startRestoredCluster(1)
	f.waitForMetric(cluster, "ledger-0", "fedfence_ledger_segments", 36)
	f.deleteSegments("*", "0-9a-f")
	require.Positive(t, f.runCommand("backup", "new-backup")["lost_segment_count"])
	enrollment := f.runCommand("patient", "enroll", "late.json")
	require.GreaterOrEqual(t, f.runCommand("backup", "new-backup")["position"], enrollment["position"])
	require.NoError(t, cluster.StopNodes())
	f.runCommand("backup", "extend", "new-backup", "restored/nodes/ledger-0")
	f.runCommand("backup", "verify", "new-backup")

	f.restoreAgain("new-backup")
	f.runCommand("patient", "audit", "--patient", enrollment["patient_id"].(string))
	f.waitForOutput(true, " leader ", "member", "list")
}

func TestSurvivorsThatLackDifferentSegmentsGiveACompleteBackup(t *testing.T) {
	f := extractFixture(t, version2Archive)
	cluster := f.startRestoredCluster(3)
	for _, name := range []string{"ledger-0", "ledger-1"} {
		f.waitForMetric(cluster, name, "fedfence_ledger_segments", 36)
	}
	require.NoError(t, cluster.StopNodes())
	f.deleteSegments("ledger-0", "0-7")
	f.deleteSegments("ledger-1", "89a-f")
	require.Positive(t, f.runCommand("backup", "extend", "new-backup", "restored/nodes/ledger-0")["lost_segment_count"])
	extended := f.runCommand("backup", "extend", "new-backup", "restored/nodes/ledger-1")
	require.EqualValues(t, 0, extended["lost_segment_count"])
	require.EqualValues(t, 0, extended["lost_model_count"])

	f.restoreAgain("new-backup")
	f.waitForOutput(true, "", "status")
	f.requireVersion2Studies()
}
