package compatibility

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/backup"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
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

// restoreAgain renames the stopped cluster's directory to "lost", and starts the restore of sources in its place.
func (f *fixture) restoreAgain(sources ...string) *localcluster.Cluster {
	require.NoError(f.t, os.Rename(f.getPath(f.clusterDirectory), f.getPath("lost")))
	f.restoreArguments = append([]string{"--previous-cluster", "lost"}, sources...)
	return f.startRestoredCluster(1)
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
	f.runCommand("backup", "verify", "new-backup")

	f.restoreAgain("new-backup", "lost/nodes/ledger-0")
	f.runCommand("patient", "audit", "--patient", enrollment["patient_id"].(string))
	f.waitForOutput(true, " leader ", "member", "list")
}

func TestSurvivorsThatLackDifferentSegmentsRestoreAllHistory(t *testing.T) {
	f := extractFixture(t, version2Archive)
	cluster := f.startRestoredCluster(3)
	for _, name := range []string{"ledger-0", "ledger-1"} {
		f.waitForMetric(cluster, name, "fedfence_ledger_segments", 36)
	}
	require.NoError(t, cluster.StopNodes())
	f.deleteSegments("ledger-0", "0-7")
	f.deleteSegments("ledger-1", "89a-f")
	f.restoreAgain("lost/nodes/ledger-0", "lost/nodes/ledger-1")
	require.EqualValues(t, 0, f.restored["lost_segment_count"])
	require.EqualValues(t, 0, f.restored["lost_model_count"])
	f.waitForOutput(true, "", "status")
	f.requireVersion2Studies()
}

// truncateBackup turns the release's backup into one that was made at position.
func (f *fixture) truncateBackup(position uint64) {
	manifest, err := backup.LoadManifest(f.getPath("backup"))
	require.NoError(f.t, err)
	path := f.listPaths("backup/records/*")[0]
	data, sizeBytes := f.readFile(path), 0
	for range position {
		_, recordBytes := protowire.ConsumeBytes(data[sizeBytes:])
		sizeBytes += recordBytes
	}
	manifest.Position, manifest.Segments = position, []backup.Segment{{FirstPosition: 1, Hash: fmt.Sprintf("%x", sha256.Sum256(data[:sizeBytes]))}}
	require.NoError(f.t, errors.Join(os.Truncate(path, int64(sizeBytes)), jsonfile.WriteValue(f.getPath("backup/manifest.json"), manifest, 0o600)))
}

func TestRestoreFromASnapshotKeepsTheHistoryBeforeTheGap(t *testing.T) {
	f := extractFixture(t, version2Archive)
	// The backup ends within the first segment of each kind, and the survivor has no segment.
	f.truncateBackup(100)
	require.NoError(t, os.RemoveAll(f.getPath("cluster/nodes/ledger-0/data/state/segments")))
	f.restoreArguments = []string{"cluster/nodes/ledger-0", "backup"}
	cluster := f.startRestoredCluster(1)
	require.Positive(t, f.restored["lost_segment_count"])
	f.requireRecordedOutputs("online/model-long-*", 3)

	f.runCommand("backup", "new-backup")
	require.NoError(t, cluster.StopNodes())
	f.restoreAgain("new-backup")
	f.requireRecordedOutputs("online/model-long-*", 3)
}

func TestSnapshotGetsEvictedSegmentsAndItsLostOneFromTheBucket(t *testing.T) {
	f := extractFixture(t, version2Archive)
	bucket, paths := f.startStoredBucket(), f.listPaths("bucket/*/*")
	manifestsPath := paths[slices.IndexFunc(paths, func(path string) bool {
		return len(f.listPaths("cluster/nodes/*/data/state/segments/"+filepath.Base(path))) == 0 && !bytes.Contains(f.readFile(path), []byte(`"dtype"`))
	})]
	objectName := strings.TrimPrefix(manifestsPath, f.getPath("bucket")+"/")
	bucket.DeleteObject(objectName)
	cluster := f.startAndEncryptBucket(bucket)
	require.EqualValues(t, 1, f.runCommand("backup", "new-backup")["lost_segment_count"])
	require.NoError(t, cluster.StopNodes())

	bucket.PutObject(objectName, f.readFile(manifestsPath))
	// Only the snapshot has the key of this model's object.
	modelHash := fmt.Sprintf("%x", sha256.Sum256(f.readFile(f.getPath("models/long-1.safetensors"))))
	require.NoError(t, errors.Join(os.Remove(f.listPaths("new-backup/models/*/" + modelHash)[0]), jsonfile.WriteValue(f.getPath("object-store.json"), bucket.Settings, 0o600)))
	f.restoreAgain("new-backup", "object-store.json")
	require.EqualValues(t, 0, f.restored["lost_segment_count"])
	require.EqualValues(t, 0, f.restored["lost_model_count"])
	f.waitForOutput(true, "", "status")
	f.requireVersion2Studies()
}

func TestBackupHasTheModelsOfALostSegmentOfVersions(t *testing.T) {
	f := extractFixture(t, version2Archive)
	f.waitForMetric(f.startRestoredCluster(1), "ledger-0", "fedfence_ledger_segments", 36)
	// The key of a segment's first entry follows its format line, and has the table in its fourth byte.
	paths := slices.DeleteFunc(f.listPaths("restored/nodes/ledger-0/data/state/segments/"+strings.Repeat("?", 64)), func(path string) bool {
		_, index, _ := bytes.Cut(f.readFile(path), []byte("\n"))
		return !bytes.HasPrefix(index, []byte{0, 0, 0, byte(schema.VersionTable)})
	})
	require.Len(t, paths, 1)
	require.NoError(t, os.Remove(paths[0]))
	require.EqualValues(t, 0, f.runCommand("backup", "new-backup")["lost_model_count"])
}
