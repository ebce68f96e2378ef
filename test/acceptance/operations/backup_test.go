package operations

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func findFile(t *testing.T, pattern ...string) string {
	paths, err := filepath.Glob(filepath.Join(pattern...))
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	return paths[0]
}

func TestDamagedBackupIsRefusedAndRestoresNothing(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	intact := t.TempDir()
	require.Zero(t, e.createBackup(intact))
	e.createStudy(e.Researcher, "study")
	e.createBackup(intact)
	e.enrollPatients(1)
	position := e.createBackup(intact)
	require.NoError(t, e.StopNodes())
	require.Equal(t, position, clustertest.RequireJSON[struct{ Position uint64 }](t, e.Directory, "backup", "verify", intact).Position)

	flipBit := func(data []byte) []byte { return append(data[:len(data)-1:len(data)-1], data[len(data)-1]^1) }
	for _, test := range []struct {
		pattern string
		// change is nil to delete the file.
		change          func([]byte) []byte
		expectedMessage string
	}{
		{"*/records/*", flipBit, "does not match its checksum"},
		{"*/records/*", func(data []byte) []byte { return data[:len(data)/2] }, "does not match its checksum"},
		{"*/records/*", nil, "lacks the record at position 1,"},
		{"*/models/*/*", flipBit, "does not match its checksum"},
		{"*/models/*/*", nil, "is damaged"},
		{"*/backup.json", func(data []byte) []byte {
			return bytes.Replace(data, []byte(`"format_version": 1`), []byte(`"format_version": 2`), 1)
		}, "has format_version 2, expected 1"},
		{"*/backup.json", func(data []byte) []byte {
			return bytes.Replace(data, []byte(`"position": `), []byte(`"position": 1`), 1)
		}, "reached position 1"},
	} {
		damaged, target := t.TempDir(), t.TempDir()
		require.NoError(t, os.CopyFS(damaged, os.DirFS(intact)))
		path := findFile(t, damaged, test.pattern)
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		if test.change != nil {
			require.NoError(t, os.WriteFile(path, test.change(data), 0o600))
		}
		clustertest.RequireFailure(t, test.expectedMessage, target, "backup", "verify", damaged)
		clustertest.RequireFailure(t, test.expectedMessage, target, "restore", damaged, "--root", provision.GetRootPath(e.Directory))
		remaining, err := fs.Glob(os.DirFS(target), "*")
		require.NoError(t, err)
		require.Empty(t, remaining)
	}
	// A restore takes a lost description from the cluster directory that made the backup.
	for _, name := range []string{"cluster", "format"} {
		damaged := copyDirectory(t, intact)
		require.NoError(t, os.Remove(findFile(t, damaged, "*", name)))
		clustertest.RequireFailure(t, "absent", t.TempDir(), "backup", "verify", damaged)
		require.EqualValues(t, position, rehearseRestore(t, damaged)["position"])
	}
	clustertest.RequireFailure(t, "is not empty, and is never overwritten", e.Directory, "restore", intact)
	clustertest.RequireFailure(t, "is neither empty nor a backup", e.Directory, "backup", e.Directory)
}

func TestBackupReplacesCorruptAndDeletedFilesOfEarlierRuns(t *testing.T) {
	testprogram.RunInParallel(t)
	e, directory := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1}), t.TempDir()
	e.createStudy(e.Researcher, "study")
	e.createBackup(directory)
	requireRepair := func(expectedDamagedCount int) {
		e.enrollPatients(1)
		output := clustertest.RequireJSON[struct {
			DamagedCount int `json:"damaged_file_count"`
		}](t, e.Directory, "backup", directory)
		require.Equal(t, expectedDamagedCount, output.DamagedCount)
		clustertest.RequireOutput(t, e.Directory, "backup", "verify", directory, "--root", provision.GetRootPath(e.Directory))
	}
	requireRepair(0)
	modelPath := findFile(t, directory, "*/models/*/*")
	require.NoError(t, errors.Join(os.Truncate(modelPath, 50), os.Truncate(findFile(t, directory, "*/records/*"), 50), os.WriteFile(modelPath+".tmp-1", nil, 0o600)))
	requireRepair(2)
	require.NoFileExists(t, modelPath+".tmp-1")

	// Another model's object, as from an interrupted run, keeps the number of objects.
	require.NoError(t, os.Rename(modelPath, filepath.Join(filepath.Dir(modelPath), filepath.Base(modelPath)[:56]+"00000000")))
	clustertest.RequireFailure(t, "are not those of its last run", e.Directory, "backup", "verify", directory)
	requireRepair(0)
}

func TestBackupRetriesUntilItsTimeout(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	require.NoError(t, e.StopNodes())
	clustertest.RequireFailure(t, "--timeout of 15s elapsed", e.Directory, "backup", t.TempDir(), "--timeout=15s")
}

func TestRepairTakesALostModelFromTheLogArchive(t *testing.T) {
	e := startArchivedExchange(t, 1)
	expected, err := e.Auditor.GetModel(e.Context, studyID, 0)
	require.NoError(t, errors.Join(err, e.TerminateNode("ledger-0")))
	require.NoError(t, errors.Join(os.Remove(findFile(t, e.GetDataDirectory("ledger-0"), "models", "initial", "*")), e.RestartNode("ledger-0")))
	e.waitForStatusText("backup repair", false)
	require.EqualValues(t, 1, clustertest.RequireJSON[map[string]any](t, e.Directory, "backup", "repair", provision.GetArchivePath(e.Directory))["repaired_count"])
	actual, err := e.Auditor.GetModel(e.Context, studyID, 0)
	require.NoError(t, err)
	require.Equal(t, expected.GetModel(), actual.GetModel())
}

func TestBackupRefusesOtherRolesAndALedgerThatWentBack(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	directory, oldData := t.TempDir(), t.TempDir()
	clustertest.RequireFailure(t, "requires a role in [auditor]", e.Directory, "backup", directory, "--credential", provision.GetCredentialPath(e.Directory, pki.RoleOperator))
	require.NoError(t, e.TerminateNode("aggregator-0"))
	require.NoError(t, e.CopyData("ledger-0", oldData))
	e.enrollPatients(2)
	e.createBackup(directory)
	require.NoError(t, e.RestoreData("ledger-0", oldData))
	require.NoError(t, e.RestartNode("ledger-0"))
	for range 2 {
		e.enrollPatients(1)
		clustertest.RequireFailure(t, "the ledger lacks the last record of the backup", e.Directory, "backup", directory)
	}
	clustertest.RequireJSON[any](t, e.Directory, "backup", "verify", directory)
}

func TestModelThatEveryReplicaLostDoesNotPreventABackup(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	e.createStudy(e.Researcher, "study")
	modelPath, movedPath := findFile(t, e.GetDataDirectory("ledger-0"), "models", "initial", "*"), filepath.Join(t.TempDir(), "model")
	require.NoError(t, os.Rename(modelPath, movedPath))
	directory := t.TempDir()
	require.EqualValues(t, 1, clustertest.RequireJSON[map[string]any](t, e.Directory, "backup", directory)["lost_model_count"])
	require.EqualValues(t, 1, rehearseRestore(t, directory)["lost_model_count"])

	// A replica that turns out to have the model supplies it.
	require.NoError(t, errors.Join(e.StopNodes(), os.Rename(movedPath, modelPath)))
	require.EqualValues(t, 0, rehearseRestore(t, directory, provision.GetNodePath(e.Directory, "ledger-0"))["lost_model_count"])
}

// rehearseRestore returns the summary of what the sources hold.
func rehearseRestore(t *testing.T, sources ...string) map[string]any {
	return clustertest.RequireJSON[restoreOutput](t, t.TempDir(), append([]string{"restore"}, sources...)...).Restored
}

func hashFiles(t *testing.T, directory string) map[string][sha256.Size]byte {
	hashes := make(map[string][sha256.Size]byte)
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(data)
		return err
	}))
	return hashes
}

// Only two replicas run, so both have every acknowledged entry. Neither has stored that the last one is committed.
func TestRestoreFromASurvivorKeepsAcknowledgedWrites(t *testing.T) {
	testprogram.RunInParallel(t)
	lost := startExchange(t, localcluster.Options{AggregatorCount: 1})
	lost.createStudy(lost.Researcher, "study")
	patients, earlierBackup := lost.enrollPatients(2), t.TempDir()
	require.NoError(t, lost.TerminateNode("ledger-2"))
	stopLoad := lost.startLoad(new(eventLog), patients, nil)
	lost.waitForNewVersion()
	lost.createBackup(earlierBackup)
	lost.waitForNewVersion()
	lost.waitForNewVersion()
	stopLoad()
	clustertest.RequireFailure(t, "stop the replica first", t.TempDir(), "restore", earlierBackup, provision.GetNodePath(lost.Directory, "ledger-0"))
	require.NoError(t, lost.TerminateNode("aggregator-0"))
	expectedAudit, err := patients[0].GetAudit(lost.Context)
	require.NoError(t, err)
	expectedModel, err := lost.Auditor.GetModel(lost.Context, studyID, client.HeadVersion)
	require.NoError(t, err)
	receipt, err := patients[0].Revoke(lost.Context, studyID)
	require.NoError(t, errors.Join(err, lost.KillNode("ledger-0"), lost.KillNode("ledger-1")))

	// A survivor that ends before the backup changes nothing.
	require.Equal(t, clustertest.RequireJSON[any](t, lost.Directory, "backup", "verify", earlierBackup),
		rehearseRestore(t, earlierBackup, provision.GetNodePath(lost.Directory, "ledger-2")))
	clustertest.RequireFailure(t, "has no Raft log", t.TempDir(), "restore", provision.GetNodePath(lost.Directory, "aggregator-0"))
	for survivor, otherSources := range map[string][]string{"ledger-0": {earlierBackup}, "ledger-1": nil} {
		expectedFiles, nodeDirectory := hashFiles(t, lost.GetDataDirectory(survivor)), provision.GetNodePath(lost.Directory, survivor)
		require.EqualValues(t, receipt.GetPosition(), rehearseRestore(t, append(otherSources, nodeDirectory)...)["position"])
		require.Equal(t, expectedFiles, hashFiles(t, lost.GetDataDirectory(survivor)))

		e := startRestoredCluster(t, nodeDirectory, 1, otherSources...)
		audit, err := e.Auditor.GetPatientAudit(e.Context, patients[0].id)
		require.NoError(t, err)
		require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_REVOKED, audit.GetMandates()[0].GetState())
		require.Equal(t, expectedAudit.GetMandates()[0].GetEarned(), audit.GetMandates()[0].GetEarned())
		audit, err = e.Auditor.GetPatientAudit(e.Context, patients[1].id)
		require.NoError(t, err)
		require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_SUSPENDED, audit.GetMandates()[0].GetState())
		model, err := e.Auditor.GetModel(e.Context, studyID, client.HeadVersion)
		require.NoError(t, err)
		require.Equal(t, expectedModel.GetModel(), model.GetModel())
	}
}

func TestNewVolumesAreAccepted(t *testing.T) {
	testprogram.RunInParallel(t)
	createVolume := func() string {
		directory := t.TempDir()
		require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0))
		return directory
	}
	clustertest.RequireOutput(t, createVolume(), "init")
	e, backup := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1}), createVolume()
	e.createBackup(backup)
	clustertest.RequireOutput(t, createVolume(), "restore", backup)
}
