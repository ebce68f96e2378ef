package compatibility

import (
	"bytes"
	"crypto/sha256"
	"errors"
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
	f := extractFixture(t, version2Archive)
	options := f.restoreCluster(3) // A restore writes each model to its own file.
	expected := f.readFile(f.listModelPaths("ledger-0", "700")[0])
	hash := sha256.Sum256(expected)
	require.Equal(t, 2*3, f.deleteSegmentsIf(func(content []byte) bool {
		// The fourth byte of a segment's first key is its table, or 0 in a segment of manifests.
		_, index, _ := bytes.Cut(content, []byte("\n"))
		return bytes.Contains(content, hash[:]) && (index[3] == 0 || index[3] == byte(schema.VersionTable))
	}))
	cluster := clustertest.StartCluster(t, options)
	f.waitForOutput(false, "0 models and 2 segments are lost", "status")
	f.runCommand("backup", "accept-loss", "--yes")
	f.replaceDisks(cluster)
	require.Len(t, f.listModelPaths("*", "700"), 3)

	require.EqualValues(t, 0, f.runCommand("backup", "new-backup")["lost_model_count"])
	require.NoError(t, cluster.StopNodes())
	f.restoreAgain()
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

func TestReplicasCopyTheIntactModelsOfALostSegment(t *testing.T) {
	f := extractFixture(t, version2Archive)
	options := f.restoreCluster(3)
	lostPath := f.listModelPaths("ledger-2", "200")[0]
	lostModel := f.readFile(lostPath)
	require.NoError(t, os.Remove(lostPath))
	// A directory at lostPath prevents the repair of that model, so ledger-2 cannot archive its block.
	require.NoError(t, os.Mkdir(lostPath, 0o700))
	cluster := clustertest.StartCluster(t, options)
	waitForFileCount := func(expectedCount int) {
		t.Helper()
		require.Eventually(t, func() bool {
			return len(f.listModelPaths("*", "200")) == expectedCount && len(f.listModelPaths("*", "201")) == expectedCount
		}, 2*time.Minute, 50*time.Millisecond)
	}
	waitForFileCount(1)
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

	// A check of the files also covers the copies.
	require.NoError(t, os.Remove(f.listModelPaths("ledger-0", "201")[0]))
	f.waitForOutput(true, "It is safe", "member", "safe-to-stop", "ledger-2")
	require.Len(t, f.listModelPaths("*", "201"), 3)

	f.runCommand("backup", "accept-loss", "--yes")
	f.replaceDisks(cluster)
	require.Len(t, f.listModelPaths("*", "201"), 3)
	require.EqualValues(t, 1, f.runCommand("backup", "new-backup")["lost_model_count"])

	require.EqualValues(t, 0, f.runCommand("backup", "repair", "backup")["remaining_count"])
	waitForFileCount(0)
}

// This is an expected failure: it passes while journal/bugs/unlisted-models-are-not-copied.md is open.
func TestKnownBugWipedReplicaOmitsModelsThatNoSegmentLists(t *testing.T) {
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
	require.Len(t, f.listModelPaths("*", "700"), 2, "if ledger-1 now has the model, update unlisted-models-are-not-copied.md")
}
