package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

// The archive of cluster version 3 has the contents of version2Archive, and a backup with a snapshot.
const version3Archive = "1716145b.tar.xz"

func TestVersion3DocumentsVerifyOffline(t *testing.T) {
	checkDocumentsVerifyOffline(t, version3Archive)
}

func TestVersion3NodeDirectoriesAndBucketServeAndTrain(t *testing.T) {
	checkNodeDirectoriesAndBucketServeAndTrain(t, version3Archive)
}

func TestVersion3BackupRestores(t *testing.T) { checkBackupRestores(t, version3Archive) }

func TestVersion3BackupWithASnapshotRestoresAndTheBucketCompletesIt(t *testing.T) {
	f := extractFixture(t, version3Archive)
	f.startStoredBucket()
	f.restoreArguments = []string{"snapshot-backup", "cluster/nodes/ledger-0/object-store.json"}
	f.startRestoredCluster(1)
	require.EqualValues(t, 0, f.restored["lost_segment_count"])
	require.EqualValues(t, 0, f.restored["lost_model_count"])
	f.requireVersion2Studies()
}

func TestReplicasArchiveAndCopyManySkippedVersions(t *testing.T) {
	f := extractFixture(t, version3Archive)
	// The study's rounds last 2 s.
	f.restoreArguments = []string{"backup", "--max-gap", "10m"}
	cluster := f.startRestoredCluster(3)
	require.EqualValues(t, 316, f.runCommand("study", "show", fedAdamStudy)["head_version"])
	clustertest.RequireFailure(t, "a restore skipped the number", cluster.Directory, "model", "get", fedAdamStudy, "--version", "6", "-o", f.getPath("skipped"))
	clustertest.RequireFailure(t, "a restore skipped the number", cluster.Directory, "study", "rollback", fedAdamStudy, "6", "--yes")
	require.NoError(t, cluster.WipeNode("ledger-2"))
	require.NoError(t, cluster.RestartNode("ledger-2"))
	f.waitForOutput(true, "", "status")
	require.EqualValues(t, 0, f.runCommand("backup", "new-backup")["lost_model_count"])
	require.NoError(t, cluster.StopNodes())
	f.restoreAgain("new-backup")
	f.runCommand("model", "get", fedAdamStudy, "--optimizer-state", "-o", "head.safetensors")
	require.Equal(t, f.readFile(f.getPath(fedAdamHeadPath)), f.readFile(f.getPath("head.safetensors")))
}
