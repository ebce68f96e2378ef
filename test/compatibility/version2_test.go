package compatibility

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/test/compatibility/releasetest"
)

// The archive of cluster version 2, and its contents.
const (
	version2Archive    = "1f132b5.tar.xz"
	version2StudyCount = 4
	version2ModelCount = 12
	privateStudy       = "rare-arrhythmia"
)

func TestVersion2DocumentsVerifyOffline(t *testing.T) {
	checkDocumentsVerifyOffline(t, version2Archive)
}

func checkDocumentsVerifyOffline(t *testing.T, archiveName string) {
	f := extractFixture(t, archiveName)
	f.requireRecordedOutputs("offline/*", 13)
	f.verifyExport("documents/ledger.export")
}

// startStoredBucket serves the stored objects. A replica names its markers of uploads
// after the endpoint, so they are renamed too.
func (f *fixture) startStoredBucket() *objectstoretest.Bucket {
	bucket := objectstoretest.StartSeaweedFS(f.t)
	settings, prefix := bucket.Settings, filepath.Base(f.listPaths("bucket/*")[0])+"/"
	for _, path := range f.listPaths("bucket/*/*") {
		bucket.PutObject(prefix+filepath.Base(path), f.readFile(path))
	}
	getStoreID := func(endpoint string) string {
		return fmt.Sprintf("%.8x", sha256.Sum256([]byte(endpoint+" "+settings.Bucket+" "+prefix)))
	}
	storedID, id := getStoreID("http://127.0.0.1:17410"), getStoreID(settings.Endpoint)
	for _, directory := range f.listPaths("cluster/nodes/ledger-*") {
		require.NoError(f.t, jsonfile.WriteValue(directory+"/object-store.json", settings, 0o600))
		markerPrefix, progressPath := directory+"/data/state/segments/uploaded-", directory+"/data/models/progress.json"
		require.NoError(f.t, os.Rename(markerPrefix+storedID, markerPrefix+id))
		require.NoError(f.t, os.WriteFile(progressPath, bytes.ReplaceAll(f.readFile(progressPath), []byte(storedID), []byte(id)), 0o600))
	}
	return bucket
}

func (f *fixture) requireVersion2Studies() {
	f.requireRecordedOutputs("online/model-*", version2ModelCount)
	ignoredKeys := []string{"diagnostics"}
	if f.restored != nil {
		ignoredKeys = append(ignoredKeys, keysChangedByRestore...)
	}
	f.requireRecordedOutputs("online/study-*", version2StudyCount, ignoredKeys...)
	f.requireRecordedOutputs("online/results.json", 1)
}

func TestVersion2NodeDirectoriesAndBucketServeAndTrain(t *testing.T) {
	checkNodeDirectoriesAndBucketServeAndTrain(t, version2Archive)
}

func checkNodeDirectoriesAndBucketServeAndTrain(t *testing.T, archiveName string) {
	f := extractFixture(t, archiveName)
	f.startStoredBucket()
	cluster := releasetest.StartStoredCluster(t, f.directory)
	require.Empty(t, f.listPaths("cluster/nodes/*/data/quarantine"))
	f.requireRecordedOutputs("online/access-log.json", 1)
	f.requireVersion2Studies()
	f.requireRecordedOutputs("online/audit-*", patientCount, "position", "notice")

	for _, name := range []string{"p256", "python/patient"} {
		code := strings.TrimSpace(string(f.readFile(f.getPath(name + ".recovery-code"))))
		f.runCommand("patient", "recover", name+"-recovered.json", code)
		mandates := f.runCommand("patient", "audit", name+"-recovered.json")["mandates"]
		require.Len(t, mandates, 2)
		require.Equal(t, f.runCommand("patient", "audit", name+".json")["mandates"], mandates)
	}
	require.Len(t, f.runCommand("patient", "revoke", "pending.json", fedAdamStudy)["ended"], 1)
	require.EqualValues(t, 2, f.runCommand("patient", "invite-all", "patients.csv", "--id-column", "mrn", "--portal-url", "https://consent.example.org")["earlier_count"])
	f.trainPrivateVersion()
	require.NotContains(t, string(f.readFile(cluster.GetLogPath("aggregator-0"))), "saved schedules not restored")
	require.Len(t, f.runCommand("device", "revoke", "python/linked-device.json", "--all")["receipts"], 1)

	f.runCommand("ledger", "export", "--extend", "documents/ledger.export", "-o", "later.export")
	f.verifyExport("later.export")
	require.Equal(t, f.runCommand("verify", "later.export")["replay"], f.runCommand("verify", "later.export", "--state", "replay.state")["replay"])
	// A new backup reads every record and every model, and checks their hashes.
	for _, directory := range []string{"backup", "new-backup"} {
		require.EqualValues(t, 0, f.runCommand("backup", directory)["lost_model_count"])
		f.runCommand("backup", "verify", directory)
	}
}

// trainPrivateVersion runs stored devices, which must continue their stored counts of the privacy budget.
func (f *fixture) trainPrivateVersion() {
	countContributions := func() int { return len(f.runCommand("patient", "audit", "p256.json")["contributions"].([]any)) }
	storedCount := countContributions()
	f.startDevice("ed25519", "--synthetic")
	f.startDevice("p256", "--synthetic")
	f.runCommand("study", "resume", privateStudy)
	require.Eventually(f.t, func() bool { return countContributions() > storedCount }, time.Minute, 200*time.Millisecond)
}

func TestVersion2BackupRestores(t *testing.T) { checkBackupRestores(t, version2Archive) }

func checkBackupRestores(t *testing.T, archiveName string) {
	f := extractFixture(t, archiveName)
	f.startRestoredCluster(1)
	f.requireVersion2Studies()
	clustertest.ReopenRestoredCluster(t, f.getPath(f.clusterDirectory))
	f.runCommand("patient", "grant", "p256.json", privateStudy, "--yes")
	f.runCommand("ledger", "export", "-o", "restored.export")
	f.runCommand("verify", "restored.export")
}
