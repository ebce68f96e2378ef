package compatibility

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestLostModelKeepsOnlyItsOwnBlockOutOfSegments(t *testing.T) {
	f := extractFixture(t, version2Archive)
	options := f.restoreCluster(3) // A restore writes each model to its own file.
	// Only one study has this many rounds. Both rounds are in its archivable blocks, and the first is in neither the first block nor the last.
	const lostRound, laterRound = 200, 700
	listRoundPaths := func(round int) []string {
		return f.listPaths(fmt.Sprintf("restored/nodes/*/data/models/studies/*/*/*/%d-*", round))
	}
	lostPaths := listRoundPaths(lostRound)
	require.Len(t, lostPaths, 3)
	require.Len(t, listRoundPaths(laterRound), 3)
	for _, path := range lostPaths {
		require.NoError(t, os.Remove(path))
	}
	cluster := clustertest.StartCluster(t, options)
	// waitForFileCount counts the files of rounds below 512 on each replica.
	waitForFileCount := func(expectedCount int) {
		t.Helper()
		studyName := filepath.Base(filepath.Join(lostPaths[0], "../../.."))
		require.EventuallyWithT(t, func(collector *assert.CollectT) {
			require.Empty(collector, listRoundPaths(laterRound))
			for _, name := range cluster.ListNodes(pki.RoleLedger) {
				require.Equal(collector, expectedCount, len(f.listPaths("restored/nodes/"+name+"/data/models/studies/"+studyName+"/0/[01]/*")), name)
			}
		}, 2*time.Minute, 200*time.Millisecond)
	}
	waitForFileCount(auditindex.BlockSize - 1)
	f.waitForOutput(false, "1 models and 0 segments are lost", "status")
	require.EqualValues(t, 1, f.runCommand("backup", "accept-loss", "--yes")["accepted_count"])

	// The wiped replica gets a snapshot with the gap, and the restarted one loads the gap from its disk.
	require.NoError(t, cluster.TerminateNode("ledger-0"))
	require.NoError(t, cluster.RestartNode("ledger-0"))
	require.NoError(t, cluster.KillNode("ledger-1"))
	require.NoError(t, cluster.WipeNode("ledger-1"))
	require.NoError(t, cluster.RestartNode("ledger-1"))
	f.waitForOutput(true, "the loss of 1 models and segments was accepted", "status")
	waitForFileCount(auditindex.BlockSize - 1)
	require.EqualValues(t, 1, f.runCommand("backup", "new-backup")["lost_model_count"])

	require.EqualValues(t, 0, f.runCommand("backup", "repair", "backup")["remaining_count"])
	waitForFileCount(0)
	f.waitForOutput(true, "", "status")
	require.EqualValues(t, 0, f.runCommand("backup", "repaired-backup")["lost_model_count"])
}

// findVersionSegment returns the path of the only segment of versions of the restored ledger-0.
func (f *fixture) findVersionSegment() string {
	// The key of a segment's first entry follows its format line, and has the table in its fourth byte.
	paths := slices.DeleteFunc(f.listPaths("restored/nodes/ledger-0/data/state/segments/"+strings.Repeat("?", 64)), func(path string) bool {
		_, index, _ := bytes.Cut(f.readFile(path), []byte("\n"))
		return !bytes.HasPrefix(index, []byte{0, 0, 0, byte(schema.VersionTable)})
	})
	require.Len(f.t, paths, 1)
	return paths[0]
}

func TestWipedReplicaFetchesTheModelsOfALostSegmentOfVersions(t *testing.T) {
	f := extractFixture(t, version2Archive)
	options := f.restoreCluster(3) // A restore writes each model to its own file.
	countModelFiles := func(directory, name string) int {
		return len(f.listPaths(directory + "/nodes/" + name + "/data/models/studies/*/*/*/*"))
	}
	expectedCount, segmentPath := countModelFiles("restored", "ledger-0"), f.findVersionSegment()
	for _, path := range f.listPaths("restored/nodes/*/data/state/segments/" + filepath.Base(segmentPath)) {
		require.NoError(t, os.Remove(path))
	}
	cluster := clustertest.StartCluster(t, options)
	f.waitForOutput(false, "0 models and 1 segments are lost", "status")
	f.runCommand("backup", "accept-loss", "--yes")
	f.waitForOutput(true, "", "status")
	require.NoError(t, cluster.KillNode("ledger-1"))
	require.NoError(t, cluster.WipeNode("ledger-1"))
	require.NoError(t, cluster.RestartNode("ledger-1"))
	f.waitForOutput(true, "", "status")
	// No model of the lost segment's versions moves to a segment, and the later ones are too recent.
	require.Equal(t, expectedCount, countModelFiles("restored", "ledger-1"))
	require.EqualValues(t, 0, f.runCommand("backup", "new-backup")["lost_model_count"])
}

func TestManifestsInAnArchiveTierDoNotBlockAPromotion(t *testing.T) {
	f := extractFixture(t, version2Archive)
	bucket, options := objectstoretest.StartSeaweedFS(t), f.restoreCluster(3)
	listSegments := func() []string {
		return f.listPaths("restored/nodes/*/data/state/segments/" + strings.Repeat("[0-9a-f]", 64))
	}
	lostName := filepath.Base(f.findVersionSegment())
	settings := bucket.Settings
	settings.LocalDays = new(uint16(36500))
	for _, directory := range f.listPaths("restored/nodes/ledger-*") {
		require.NoError(t, jsonfile.WriteValue(directory+"/object-store.json", settings, 0o600))
		require.NoError(t, os.Remove(directory+"/data/state/segments/"+lostName))
	}
	segmentCount := len(listSegments())
	cluster := clustertest.StartCluster(t, options)
	f.waitForOutput(false, "0 models and 1 segments are lost", "status")
	f.runCommand("backup", "accept-loss", "--yes")
	require.Eventually(t, func() bool {
		return len(f.listPaths("restored/nodes/*/data/state/segments/encrypted-*/*")) >= segmentCount
	}, 2*time.Minute, 50*time.Millisecond)
	for name := range bucket.ReadObjects() {
		bucket.ErrorCodes.Store(name, "InvalidObjectState")
	}
	require.NoError(t, cluster.KillNode("ledger-1"))
	for _, path := range listSegments() {
		require.NoError(t, os.RemoveAll(path))
	}
	require.NoError(t, cluster.WipeNode("ledger-1"))
	require.NoError(t, cluster.RestartNode("ledger-1"))
	waitUntilVoter(t, cluster, "ledger-1")
}

func TestRestoreKeepsTheModelsOfALostSegmentOfVersions(t *testing.T) {
	f := extractFixture(t, version2Archive)
	options := f.restoreCluster(1)
	const modelPattern = "/nodes/ledger-0/data/models/studies/*/*/*/700-*"
	expected := f.readFile(f.listPaths("restored" + modelPattern)[0])
	// The rows of versions 1 to 1024 and the records of the first block have this hash. Without those records, the backup needs a snapshot.
	hash := sha256.Sum256(f.readFile(f.getPath("models/long-1.safetensors")))
	for _, path := range f.listPaths("restored/nodes/ledger-0/data/state/segments/" + strings.Repeat("?", 64)) {
		if bytes.Contains(f.readFile(path), hash[:]) {
			require.NoError(t, os.Remove(path))
		}
	}
	cluster := clustertest.StartCluster(t, options)
	require.Positive(t, f.runCommand("backup", "new-backup")["lost_segment_count"])
	require.NoError(t, cluster.StopNodes())
	f.restoreAgain("new-backup")
	paths := f.listPaths(f.clusterDirectory + modelPattern)
	require.Len(t, paths, 1)
	require.Equal(t, expected, f.readFile(paths[0]))
}
