package compatibility

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// listModelPaths returns the files of a round's model on the replicas that match namePattern. Only one study has over 100 rounds.
func (f *fixture) listModelPaths(namePattern, round string) []string {
	return f.listPaths(f.clusterDirectory + "/nodes/" + namePattern + "/data/models/studies/*/*/*/" + round + "-*")
}

// deleteSegmentsIf deletes the segment files of all replicas whose content isSelected accepts, and returns their number.
func (f *fixture) deleteSegmentsIf(isSelected func(content []byte) bool) (deletedCount int) {
	for _, path := range f.listPaths("restored/nodes/*/data/state/segments/" + strings.Repeat("?", 64)) {
		if isSelected(f.readFile(path)) {
			require.NoError(f.t, os.Remove(path))
			deletedCount++
		}
	}
	return deletedCount
}

// replaceDisks wipes each replica in turn, and waits until status succeeds after each.
func (f *fixture) replaceDisks(cluster *localcluster.Cluster) {
	for _, name := range slices.Backward(cluster.ListNodes(pki.RoleLedger)) {
		f.waitForOutput(true, "It is safe", "member", "safe-to-stop", name)
		require.NoError(f.t, errors.Join(cluster.KillNode(name), cluster.WipeNode(name), cluster.RestartNode(name)))
		f.waitForOutput(true, "", "status")
	}
}

func TestModelsOutlastTheLossOfTheirVersionRowsAndManifests(t *testing.T) {
	requireModelOutlastsSegments(t, 2, func(table schema.Table) bool { return table == 0 || table == schema.VersionTable })
}

func TestModelsOutlastTheLossOfTheirVersionRowsManifestsAndRecords(t *testing.T) {
	requireModelOutlastsSegments(t, 3, func(table schema.Table) bool { return table != schema.RoundTable })
}

// requireModelOutlastsSegments deletes the segmentCount segments with a model's hash that isLost selects. It then replaces all disks and restores a backup.
func requireModelOutlastsSegments(t *testing.T, segmentCount int, isLost func(schema.Table) bool) {
	f := extractFixture(t, version2Archive)
	options := f.restoreCluster(3) // A restore writes each model to its own file.
	expected := f.readFile(f.listModelPaths("ledger-0", "700")[0])
	hash := sha256.Sum256(expected)
	require.Equal(t, segmentCount*3, f.deleteSegmentsIf(func(content []byte) bool {
		// The fourth byte of a segment's first key is its table, or 0 in a segment of manifests.
		_, index, _ := bytes.Cut(content, []byte("\n"))
		return bytes.Contains(content, hash[:]) && isLost(schema.Table(index[3]))
	}))
	cluster := clustertest.StartCluster(t, options)
	f.waitForOutput(false, fmt.Sprintf("0 models and %d segments are lost", segmentCount), "status")
	f.runCommand("backup", "accept-loss", "--yes")
	f.replaceDisks(cluster)
	require.Len(t, f.listModelPaths("*", "700"), 3)

	require.EqualValues(t, 0, f.runCommand("backup", "new-backup")["lost_model_count"])
	require.NoError(t, cluster.StopNodes())
	f.restoreAgain("new-backup")
	paths := f.listModelPaths("ledger-0", "700")
	require.Len(t, paths, 1)
	require.Equal(t, expected, f.readFile(paths[0]))
}

func TestRepairCoversTheLossesThatARepairedSegmentReveals(t *testing.T) {
	f := extractFixture(t, version2Archive)
	options := f.restoreCluster(1)
	path := f.listModelPaths("ledger-0", "700")[0]
	hash := sha256.Sum256(f.readFile(path))
	segmentCount := f.deleteSegmentsIf(func(content []byte) bool { return bytes.Contains(content, hash[:]) })
	require.NoError(t, os.Remove(path))
	cluster := clustertest.StartCluster(t, options)
	f.waitForMetric(cluster, "ledger-0", "fedfence_ledger_lost_segments", segmentCount)
	f.runCommand("backup", "accept-loss", "--yes")
	f.waitForOutput(true, "", "status")

	require.EqualValues(t, segmentCount+1, f.runCommand("backup", "repair", "backup")["repaired_count"])
	require.EqualValues(t, 0, f.runCommand("backup", "new-backup")["lost_model_count"])
}

func (f *fixture) waitForFileCount(expectedCount int) {
	f.t.Helper()
	require.Eventually(f.t, func() bool {
		return len(f.listModelPaths("*", "200")) == expectedCount && len(f.listModelPaths("*", "201")) == expectedCount
	}, 2*time.Minute, 50*time.Millisecond)
}

// startSalvagedCluster returns a cluster that has lost the model of round 200 and its segment. Each replica has the segment's other models as files.
func startSalvagedCluster(t *testing.T) (*fixture, *localcluster.Cluster) {
	f := extractFixture(t, version2Archive)
	options := f.restoreCluster(3)
	lostPath := f.listModelPaths("ledger-2", "200")[0]
	lostModel := f.readFile(lostPath)
	require.NoError(t, os.Remove(lostPath))
	// A directory at lostPath prevents the repair of that model, so ledger-2 cannot archive its block.
	require.NoError(t, os.Mkdir(lostPath, 0o700))
	cluster := clustertest.StartCluster(t, options)
	f.waitForFileCount(1)
	names := cluster.ListNodes(pki.RoleLedger)
	for _, name := range names {
		require.NoError(t, cluster.TerminateNode(name))
	}
	require.NoError(t, os.Remove(lostPath))
	require.Equal(t, 2, f.deleteSegmentsIf(func(content []byte) bool { return bytes.Contains(content, lostModel) }))
	for _, name := range names {
		require.NoError(t, cluster.RestartNode(name))
	}
	f.waitForOutput(true, "It is safe", "member", "safe-to-stop", "ledger-2")
	require.Len(t, f.listModelPaths("*", "201"), 3)
	return f, cluster
}

func TestReplicasCopyTheIntactModelsOfALostSegment(t *testing.T) {
	f, cluster := startSalvagedCluster(t)
	// A check of the files also covers the copies.
	require.NoError(t, os.Remove(f.listModelPaths("ledger-0", "201")[0]))
	f.waitForOutput(true, "It is safe", "member", "safe-to-stop", "ledger-2")
	require.Len(t, f.listModelPaths("*", "201"), 3)

	f.runCommand("backup", "accept-loss", "--yes")
	f.replaceDisks(cluster)
	require.Len(t, f.listModelPaths("*", "201"), 3)
	require.EqualValues(t, 1, f.runCommand("backup", "new-backup")["lost_model_count"])

	require.EqualValues(t, 0, f.runCommand("backup", "repair", "backup")["remaining_count"])
	f.waitForFileCount(0)
}

func TestScrubRepairsACopiedModelOfALostSegment(t *testing.T) {
	f, _ := startSalvagedCluster(t)
	// Unlike ledger-2, ledger-0 has completed its check of the files for safe-to-stop.
	require.NoError(t, os.Remove(f.listModelPaths("ledger-0", "201")[0]))
	require.Eventually(t, func() bool { return len(f.listModelPaths("*", "201")) == 3 }, 2*time.Minute, 50*time.Millisecond)
}

func TestBackupCountsTheModelsThatNoSegmentLists(t *testing.T) {
	f := extractFixture(t, version2Archive)
	options := f.restoreCluster(1)
	hash := sha256.Sum256(f.readFile(f.listModelPaths("ledger-0", "700")[0]))
	segmentCount := f.deleteSegmentsIf(func(content []byte) bool { return bytes.Contains(content, hash[:]) })
	f.waitForMetric(clustertest.StartCluster(t, options), "ledger-0", "fedfence_ledger_lost_segments", segmentCount)
	lostCount := f.runCommand("backup", "new-backup")["lost_model_count"]
	expectedCount := len(f.listPaths("backup/models/*/*")) - len(f.listPaths("new-backup/*/models/*/*"))
	require.Positive(t, expectedCount)
	require.EqualValues(t, expectedCount, lostCount)
	require.EqualValues(t, expectedCount, f.runCommand("backup", "new-backup")["lost_model_count"])
	require.EqualValues(t, expectedCount, f.runCommand("backup", "verify", "new-backup")["lost_model_count"])

	f.runCommand("backup", "repair", "backup")
	require.EqualValues(t, 0, f.runCommand("backup", "new-backup")["lost_model_count"])
}

func TestWipedReplicaCopiesModelsThatNoSegmentLists(t *testing.T) {
	f := extractFixture(t, version2Archive)
	options := f.restoreCluster(3)
	hash := sha256.Sum256(f.readFile(f.listModelPaths("ledger-0", "700")[0]))
	segmentCount := f.deleteSegmentsIf(func(content []byte) bool { return bytes.Contains(content, hash[:]) }) / 3
	cluster := clustertest.StartCluster(t, options)
	f.waitForMetric(cluster, "ledger-0", "fedfence_ledger_lost_segments", segmentCount)
	f.runCommand("backup", "accept-loss", "--yes")
	f.waitForOutput(true, "", "status")
	require.NoError(t, errors.Join(cluster.KillNode("ledger-1"), cluster.WipeNode("ledger-1"), cluster.RestartNode("ledger-1")))
	f.waitForOutput(true, "", "status")
	require.Len(t, f.listModelPaths("*", "700"), 3)
}
