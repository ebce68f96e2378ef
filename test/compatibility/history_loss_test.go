package compatibility

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/test/compatibility/releasetest"
)

func TestAcceptedLossOutlastsAWipeAndHidesNoOtherLoss(t *testing.T) {
	f := extractFixture(t, version2Archive)
	bucket := f.startStoredBucket()
	var modelNames []string
	for name, object := range bucket.ReadObjects() {
		if bytes.Contains(object, f.readFile(f.getPath("models/long-1.safetensors"))) {
			bucket.DeleteObject(name)
		} else if !bytes.HasPrefix(object, []byte("fedfence/segment/")) {
			modelNames = append(modelNames, name)
		}
	}
	cluster := f.startAndEncryptBucket(bucket)
	f.waitForOutput(false, "0 models and 1 segments are lost", "status")
	f.waitForOutput(false, "not confirmed", "backup", "accept-loss")
	require.EqualValues(t, 1, f.runCommand("backup", "accept-loss", "--yes")["accepted_count"])
	f.waitForOutput(true, "the loss of 1 models and segments was accepted", "status")

	for _, name := range modelNames {
		bucket.DeleteObject(name)
	}
	f.waitForOutput(false, "2 models and 0 segments are lost", "status")
	require.EqualValues(t, 3, f.runCommand("backup", "accept-loss", "--yes")["accepted_count"])
	require.NoError(t, cluster.KillNode("ledger-1"))
	require.NoError(t, cluster.WipeNode("ledger-1"))
	require.NoError(t, cluster.RestartNode("ledger-1"))
	f.waitForOutput(true, "the loss of 3 models and segments was accepted", "status")
	f.waitForOutput(true, "It is safe", "member", "safe-to-stop", "ledger-0")
	f.waitForMetric(cluster, "ledger-1", "fedfence_ledger_lost_models", 0)

	require.EqualValues(t, 0, f.runCommand("backup", "repair", "backup")["remaining_count"])
	require.EqualValues(t, 0, f.runCommand("backup", "new-backup")["lost_model_count"])
}

func TestRevokedAuditorsBackupCannotDecryptLaterObjects(t *testing.T) {
	f := extractFixture(t, version2Archive)
	bucket, objectCount := f.startStoredBucket(), len(f.listPaths("bucket/*/*"))
	model := f.readFile(f.getPath("models/long-1.safetensors"))
	for name, object := range bucket.ReadObjects() {
		if bytes.Contains(object, model) {
			bucket.ErrorCodes.Store(name, "InvalidObjectState")
		}
	}
	releasetest.StartStoredCluster(t, f.directory)
	f.waitForEncryptedObjects(bucket, objectCount-1)
	f.runCommand("backup", "backup")
	f.runCommand("credential", "issue", "auditor", "former")
	getPosition := func() float64 {
		var status struct{ Position float64 }
		output, _ := f.newCommand("status", "--json").Output() // It also prints while history is being copied.
		_ = json.Unmarshal(output, &status)
		return status.Position
	}
	position := getPosition()
	require.Positive(t, position)
	f.decodeOutput([]string{"credential", "revoke", "auditor", "former", "--yes"})
	// The records of the revocation and of the new key.
	require.Eventually(t, func() bool { return getPosition() >= position+2 }, time.Minute, 100*time.Millisecond)
	bucket.ErrorCodes.Clear()
	f.waitForEncryptedObjects(bucket, objectCount)

	paths := f.listPaths("backup/models/*/*")
	require.NoError(t, os.Remove(paths[slices.IndexFunc(paths, func(path string) bool { return bytes.Equal(f.readFile(path), model) })]))
	require.NoError(t, jsonfile.WriteValue(f.getPath("object-store.json"), bucket.Settings, 0o600))
	f.restoreArguments = []string{"backup", "object-store.json", "--accept-damage"}
	f.restoreCluster(1)
	require.EqualValues(t, 1, f.restored["lost_model_count"])
}

// startClusterWithAcceptedLosses returns the paths of the lost model and segment, relative to a data directory.
func (f *fixture) startClusterWithAcceptedLosses(ledgerCount int) (*localcluster.Cluster, []string) {
	t, cluster := f.t, f.startRestoredCluster(ledgerCount)
	f.waitForOutput(true, "", "status")
	// Both are written by the restore, so every replica has them.
	modelPath := "models/initial/" + filepath.Base(f.listPaths("restored/nodes/ledger-0/data/models/initial/*")[0])
	segmentPath := "state/segments/" + filepath.Base(f.findSegment("ledger-0", []byte(privateStudy)))
	for _, name := range cluster.ListNodes(pki.RoleLedger) {
		dataDirectory := f.getPath("restored/nodes/" + name + "/data")
		require.NoError(t, errors.Join(cluster.TerminateNode(name), os.Remove(filepath.Join(dataDirectory, modelPath)), os.Remove(filepath.Join(dataDirectory, segmentPath))))
	}
	for _, name := range cluster.ListNodes(pki.RoleLedger) {
		require.NoError(t, cluster.RestartNode(name))
	}
	for _, name := range cluster.ListNodes(pki.RoleLedger) {
		waitUntilVoter(t, cluster, name)
		f.waitForMetric(cluster, name, "fedfence_ledger_lost_segments", 1)
		f.waitForMetric(cluster, name, "fedfence_ledger_lost_models", 1)
	}
	require.EqualValues(t, 2, f.runCommand("backup", "accept-loss", "--yes")["accepted_count"])
	return cluster, []string{modelPath, segmentPath}
}

func TestRepairedHistoryIsProtectedAgainAfterAnAcceptedLoss(t *testing.T) {
	f := extractFixture(t, version2Archive)
	cluster, paths := f.startClusterWithAcceptedLosses(3)
	require.EqualValues(t, 2, f.runCommand("backup", "repair", "backup")["repaired_count"])
	require.NoError(t, cluster.KillNode("ledger-2"))
	require.NoError(t, errors.Join(cluster.KillNode("ledger-0"), cluster.KillNode("ledger-1")))
	for _, name := range []string{"ledger-0", "ledger-1"} {
		for _, path := range paths {
			require.NoError(t, os.Remove(f.getPath("restored/nodes/"+name+"/data/"+path)))
		}
		require.NoError(t, cluster.RestartNode(name))
	}
	f.waitForOutput(false, "copying 1 models and 1 segments", "status")
	output, err := f.newCommand("member", "remove", "ledger-2", "--yes").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "pass --accept-loss")
}

func TestAcceptedLossBlocksNothingWhileAReplicaIsDown(t *testing.T) {
	f := extractFixture(t, version2Archive)
	cluster, _ := f.startClusterWithAcceptedLosses(5)
	require.NoError(t, errors.Join(cluster.KillNode("ledger-4"), cluster.KillNode("ledger-3"), cluster.WipeNode("ledger-3"), cluster.RestartNode("ledger-3")))
	waitUntilVoter(t, cluster, "ledger-3")
	f.waitForOutput(true, "It is safe", "member", "safe-to-stop", "ledger-2")
	backup := f.runCommand("backup", "new-backup")
	require.EqualValues(t, 1, backup["lost_segment_count"])
	require.EqualValues(t, 1, backup["lost_model_count"])
	f.decodeOutput([]string{"member", "remove", "ledger-4", "--yes"})

	// Unlike a dead replica, a paused one refuses no connection.
	require.NoError(t, cluster.PauseNode("ledger-3"))
	require.EqualValues(t, 1, f.runCommand("backup", "other-backup")["lost_model_count"])
}
