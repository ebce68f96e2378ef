package compatibility

// These tests lose and repair history. They use the release's archive, because it has a segment of every kind.

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/test/compatibility/releasetest"
)

// evictedModelCount is that of 16 segments, and of two large models.
const evictedModelCount = 16*64 + 2

// waitForOutput repeats a command until it prints expectedText and has the expected result.
func (f *fixture) waitForOutput(expectsSuccess bool, expectedText string, arguments ...string) {
	f.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(50 * time.Millisecond) {
		output, err := f.newCommand(arguments...).CombinedOutput()
		if (err == nil) == expectsSuccess && strings.Contains(string(output), expectedText) {
			return
		}
		require.True(f.t, time.Now().Before(deadline), "%v: %v: %s", arguments, err, output)
	}
}

func (f *fixture) waitForMetric(cluster *localcluster.Cluster, nodeName, metricName string, expected int) {
	pattern := regexp.MustCompile("(?m)^" + metricName + " .*")
	require.EventuallyWithT(f.t, func(collector *assert.CollectT) {
		require.Equal(collector, fmt.Sprint(metricName, " ", expected), pattern.FindString(clustertest.ReadMetrics(f.t, cluster, nodeName)), nodeName)
	}, time.Minute, 200*time.Millisecond)
}

func (f *fixture) waitForEncryptedObjects(bucket *objectstoretest.Bucket, minCount int) {
	require.Eventually(f.t, func() bool {
		encryptedCount := 0
		for name, object := range bucket.ReadObjects() {
			plaintext, err := os.ReadFile(f.getPath("bucket/" + name))
			if err == nil && !bytes.Contains(object, plaintext[len(plaintext)/2:][:16]) {
				encryptedCount++
			}
		}
		return encryptedCount >= minCount
	}, 2*time.Minute, 500*time.Millisecond)
}

func waitUntilVoter(t *testing.T, cluster *localcluster.Cluster, name string) {
	operator := clustertest.NewRoleClient(t, cluster, pki.RoleOperator)
	require.Eventually(t, func() bool {
		status, _ := operator.GetReplicaStatus(t.Context(), name)
		return status.GetServing() && status.GetMember().GetVoter()
	}, time.Minute, 50*time.Millisecond)
}

// startAndEncryptBucket also waits for the deletion of each model file that a replica made to encrypt an object, because it would repair that object's loss.
func (f *fixture) startAndEncryptBucket(bucket *objectstoretest.Bucket) *localcluster.Cluster {
	listModelNames := func() (names []string) {
		for _, path := range append(f.listPaths("cluster/nodes/*/data/models/initial/*"), f.listPaths("cluster/nodes/*/data/models/studies/*/*/*/*")...) {
			names = append(names, filepath.Base(path))
		}
		return names
	}
	storedNames, objectCount := listModelNames(), len(bucket.ReadObjects())
	cluster := releasetest.StartStoredCluster(f.t, f.directory)
	f.waitForEncryptedObjects(bucket, objectCount)
	require.EventuallyWithT(f.t, func(collector *assert.CollectT) {
		require.Subset(collector, storedNames, listModelNames())
	}, time.Minute, 200*time.Millisecond)
	return cluster
}

func TestWipesThatWaitForStatusLoseNothing(t *testing.T) {
	f := extractFixture(t, version2Archive)
	cluster := f.startRestoredCluster(3)
	for index, name := range cluster.ListNodes(pki.RoleLedger) {
		require.NoError(t, cluster.KillNode(name))
		require.NoError(t, cluster.WipeNode(name))
		// A dangling link keeps the first replica from storing the initial models, but not from voting.
		blockedPath := f.getPath("restored/nodes/" + name + "/data/models/initial")
		if index == 0 {
			require.NoError(t, os.MkdirAll(filepath.Dir(blockedPath), 0o700))
			require.NoError(t, os.Symlink("missing", blockedPath))
		}
		require.NoError(t, cluster.RestartNode(name))
		if index == 0 {
			waitUntilVoter(t, cluster, name) // Until then, status fails whatever the replica stores.
			f.waitForOutput(false, "disk not yet recovered", "status")
			f.waitForOutput(true, "disk not yet recovered", "member", "list")
			require.NoError(t, os.Remove(blockedPath))
		}
		f.waitForOutput(true, "", "status")
	}
	require.EqualValues(t, 0, f.runCommand("backup", "new-backup")["lost_model_count"])
}

func TestLostObjectsAreReportedAndRepairedFromABackup(t *testing.T) {
	f := extractFixture(t, version2Archive)
	bucket := f.startStoredBucket()
	bucket.DeniesListing.Store(true)
	cluster := f.startAndEncryptBucket(bucket)
	require.Eventually(t, func() bool { return len(f.listPaths("cluster/nodes/*/data/state/segments/encrypted-*/*")) == 3*36 }, time.Minute, 50*time.Millisecond)
	f.waitForOutput(true, "", "status")
	for _, name := range cluster.ListNodes(pki.RoleLedger) {
		require.NoError(t, cluster.PauseNode(name))
	}
	for name := range bucket.ReadObjects() {
		bucket.DeleteObject(name)
	}
	for _, path := range f.listPaths("cluster/nodes/*/data/state/segments/" + strings.Repeat("[0-9a-f]", 64)) {
		require.NoError(t, os.Remove(path))
	}
	for _, name := range cluster.ListNodes(pki.RoleLedger) {
		require.NoError(t, cluster.ResumeNode(name))
	}
	f.waitForOutput(false, "are lost: run 'fedfence backup repair'", "status")
	for _, name := range cluster.ListNodes(pki.RoleLedger) {
		f.waitForMetric(cluster, name, "fedfence_ledger_lost_segments", 36)
		f.waitForMetric(cluster, name, "fedfence_ledger_lost_models", 2)
	}

	require.EqualValues(t, 38, f.runCommand("backup", "repair", "backup")["repaired_count"])
	f.waitForOutput(true, "", "status")
	f.requireVersion2Studies()
	f.requireRecordedOutputs("online/audit-*", patientCount, "position", "notice")
	f.waitForEncryptedObjects(bucket, len(f.listPaths("bucket/*/*")))
	require.EqualValues(t, 0, f.runCommand("backup", "new-backup")["lost_model_count"])
}

func TestBackupContinuesWithoutALostSegmentOfModels(t *testing.T) {
	f := extractFixture(t, version2Archive)
	bucket := f.startStoredBucket()
	for name, object := range bucket.ReadObjects() {
		if bytes.Contains(object, f.readFile(f.getPath("models/long-1.safetensors"))) {
			bucket.DeleteObject(name)
		}
	}
	releasetest.StartStoredCluster(t, f.directory)
	// A rollback has its own copy of one of the segment's 64 models.
	require.EqualValues(t, 63, f.runCommand("backup", "new-backup")["lost_model_count"])
	f.waitForOutput(false, "1 segments and models remain lost", "backup", "repair", "new-backup")
	f.runCommand("backup", "repair", "backup")
	require.EqualValues(t, 0, f.runCommand("backup", "new-backup")["lost_model_count"])
}

func TestBucketEndsUpEncryptedAndABackupHasItsKeys(t *testing.T) {
	f := extractFixture(t, version2Archive)
	bucket, objectPaths := f.startStoredBucket(), f.listPaths("bucket/*/*")
	bucket.DeniesListing.Store(true)
	bucket.ErrorCodes.Store(strings.TrimPrefix(objectPaths[0], f.getPath("bucket")+"/"), "InvalidObjectState")
	cluster := releasetest.StartStoredCluster(t, f.directory)
	f.waitForEncryptedObjects(bucket, len(objectPaths)-1)
	f.waitForMetric(cluster, "ledger-0", "fedfence_ledger_object_store_failing", 1)
	// The last object gets another key.
	f.runCommand("node", "rotate-secret", "ledger", "--yes")
	bucket.ErrorCodes.Clear()
	f.waitForEncryptedObjects(bucket, len(objectPaths))

	f.runCommand("backup", "backup")
	require.NoError(t, cluster.StopNodes())
	require.NoError(t, os.RemoveAll(f.getPath("cluster")))
	var plaintexts []byte
	for _, path := range objectPaths {
		plaintexts = append(plaintexts, f.readFile(path)...)
	}
	deletedCount := 0
	for _, path := range f.listPaths("backup/models/*/*") {
		if bytes.Contains(plaintexts, f.readFile(path)) {
			require.NoError(t, os.Remove(path))
			deletedCount++
		}
	}
	require.Greater(t, deletedCount, evictedModelCount)
	require.NoError(t, jsonfile.WriteValue(f.getPath("object-store.json"), bucket.Settings, 0o600))
	f.restoreArguments = []string{"backup", "object-store.json"}
	f.startRestoredCluster(1)
	require.EqualValues(t, 0, f.restored["lost_model_count"])
	f.requireVersion2Studies()
}
