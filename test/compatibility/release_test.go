package compatibility

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/test/compatibility/releasetest"
)

// The archive of cluster version 1, and its contents.
const (
	version1Archive = "116244a.tar.gz"
	recordCount     = 48
	modelCount      = 8
	patientCount    = 6
	headVersion     = 5
	parameterCount  = 10
	fedAdamStudy    = "blood-pressure"
	fedAdamHeadPath = "models/blood-pressure-5.safetensors"
)

func TestReleasedDocumentsVerifyOffline(t *testing.T) {
	f := extractFixture(t, version1Archive)
	f.requireRecordedOutputs("offline/*", 13)
	f.verifyExport("documents/ledger.export")
}

// verifyExport replays an export, which must extend every stored receipt, checkpoint and export.
func (f *fixture) verifyExport(path string) {
	arguments := []string{"verify", path}
	for _, earlier := range f.listPaths("documents/*") {
		arguments = append(arguments, "--since", earlier)
	}
	f.runCommand(arguments...)
}

func TestReleasedNodeDirectoriesServeAndTrain(t *testing.T) {
	f := extractFixture(t, version1Archive)
	releasetest.StartStoredCluster(t, f.directory)
	require.Empty(t, f.listPaths("cluster/nodes/*/data/quarantine"))
	f.requireRecordedOutputs("online/model-*", modelCount)
	f.requireRecordedOutputs("online/study-*", 2)
	f.requireRecordedOutputs("online/audit-*", patientCount, "position", "notice")
	output, err := f.newCommand("ledger", "export", "--credential", "dismissed.pem").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "revoked")

	// The identity file holds a revocation that the release could not deliver.
	require.Len(t, f.runCommand("patient", "revoke", "pending.json", fedAdamStudy)["ended"], 1)
	f.trainNextVersion()
	require.EqualValues(t, 6, f.runCommand("patient", "grant", "rotated.json", fedAdamStudy, "--yes")["mandate_index"])
	f.amendStoredStudy()

	f.runCommand("ledger", "export", "-o", "later.export")
	f.verifyExport("later.export")
	require.Greater(t, f.runCommand("backup", "backup")["position"], float64(recordCount))
	f.clusterDirectory = "restored"
	f.runCommand("restore", "backup", "--ledgers", "1")
}

// trainNextVersion runs the stored device files under their stored mandates, from the stored FedAdam state.
func (f *fixture) trainNextVersion() {
	for _, name := range []string{"ed25519", "p256", "revoked"} {
		f.startDevice(name, "--data", "sample.csv")
	}
	f.runCommand("study", "resume", fedAdamStudy)
	require.Eventually(f.t, func() bool {
		return f.runCommand("study", "show", fedAdamStudy)["head_version"].(float64) > headVersion
	}, time.Minute, 200*time.Millisecond)
	version := f.runCommand("model", "get", fedAdamStudy, "--version", "6", "-o", "next.safetensors", "--credential", "cluster/credentials/auditor.pem")
	require.Equal(f.t, []any{0.0, 1.0}, version["manifest"])
	require.EqualValues(f.t, 100, version["total_weight"])

	// With beta1 = 0, the first moment is the round's mean update.
	const beta2 = 0.99
	_, storedSecond := f.readMoments(fedAdamHeadPath)
	first, second := f.readMoments("next.safetensors")
	for index := range parameterCount {
		require.Positive(f.t, storedSecond[index])
		require.InEpsilon(f.t, beta2*storedSecond[index]+(1-beta2)*first[index]*first[index], second[index], 1e-5)
	}
}

// amendStoredStudy follows the upgrade steps: it issues a reviewer's credential, and adds one line to the stored study file.
func (f *fixture) amendStoredStudy() {
	f.runCommand("credential", "issue", "reviewer", "board", "--output", "cluster/credentials/reviewer.pem")
	f.runCommand("study", "pause", fedAdamStudy)
	path := f.getPath(fedAdamStudy + ".yaml")
	for _, step := range []struct{ original, replacement, expectedCoverage string }{
		{"terms:\n", "terms:\n  privacy: none\n", "covering"},
		{"and sleep.", "and sleep, for insurers.", "signature_required"},
	} {
		require.NoError(f.t, os.WriteFile(path, bytes.Replace(f.readFile(path), []byte(step.original), []byte(step.replacement), 1), 0o600))
		require.Equal(f.t, true, f.runCommand("study", "amend", path, "--yes")["applied"])
		expected := []any{map[string]any{"terms_hash": "", "coverage": step.expectedCoverage}}
		requireSameValues(f.t, expected, f.runCommand("patient", "audit", "p256.json")["mandates"], "mandates")
	}
}

// readMoments decodes the FedAdam state, which is the last tensor of a model file.
func (f *fixture) readMoments(name string) (first, second []float64) {
	file := f.readFile(f.getPath(name))
	var moments []float64
	for offset := len(file) - 2*4*parameterCount; offset < len(file); offset += 4 {
		moments = append(moments, float64(math.Float32frombits(binary.LittleEndian.Uint32(file[offset:]))))
	}
	return moments[:parameterCount], moments[parameterCount:]
}

func TestReleasedBackupRestores(t *testing.T) {
	f := extractFixture(t, version1Archive)
	f.startRestoredCluster(1)

	f.requireRecordedOutputs("online/model-*", modelCount)
	f.requireRecordedOutputs("online/study-*", 2, keysChangedByRestore...)
	clustertest.ReopenRestoredCluster(t, f.getPath(f.clusterDirectory))
	expected := []any{map[string]any{"state": "suspended", "contribution_count": 5.0, "earned": 12.0}}
	requireSameValues(t, expected, f.runCommand("patient", "audit", "p256.json")["mandates"], "mandates")
	require.EqualValues(t, 6, f.runCommand("patient", "grant", "p256.json", fedAdamStudy, "--yes")["mandate_index"])
	f.runCommand("ledger", "export", "-o", "restored.export")
	expectedReplay := map[string]any{"signature_count": 11.0, "version_count": 6.0, "contribution_count": 17.0, "restore_count": 1.0}
	requireSameValues(t, expectedReplay, f.runCommand("verify", "restored.export")["replay"], "replay")
}
