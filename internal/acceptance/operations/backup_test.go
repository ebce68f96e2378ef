package operations

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cluster"
	"github.com/vuong-health-commons/fedfence/internal/pki"
	"github.com/vuong-health-commons/fedfence/internal/provision"
)

func findFile(t *testing.T, pattern ...string) string {
	paths, err := filepath.Glob(filepath.Join(pattern...))
	require.NoError(t, err)
	require.NotEmpty(t, paths, pattern)
	return paths[0]
}

func TestDamagedBackupIsRefusedAndRestoresNothing(t *testing.T) {
	e := startExchange(t, cluster.Options{LedgerCount: 1, AggregatorCount: 1})
	intact := t.TempDir()
	require.Zero(t, e.createBackup(intact))
	e.createStudy(e.researcher, "study")
	e.createBackup(intact)
	e.enrollPatients(1)
	position := e.createBackup(intact)
	require.NoError(t, e.StopNodes())
	require.Equal(t, position, requireSuccess[struct{ Position uint64 }](t, e.Directory, "backup", "verify", intact).Position)

	flipBit := func(data []byte) []byte { return append(data[:len(data)-1:len(data)-1], data[len(data)-1]^1) }
	replaceText := func(old, replacement string) func([]byte) []byte {
		return func(data []byte) []byte { return bytes.Replace(data, []byte(old), []byte(replacement), 1) }
	}
	for _, test := range []struct {
		pattern string
		// change is nil to delete the file.
		change          func([]byte) []byte
		expectedMessage string
	}{
		{"records/*", flipBit, "does not match its hash"},
		{"records/*", func(data []byte) []byte { return data[:len(data)/2] }, "does not match its hash"},
		{"records/*", nil, "backup lacks a segment"},
		{"models/*/*", flipBit, "the model of study 1, version 0, does not match its hash"},
		{"models/*/*", nil, "backup lacks the model of study 1, version 0"},
		{"manifest.json", nil, "holds no complete backup"},
		{"manifest.json", replaceText(`"format_version": 1`, `"format_version": 2`), "has format_version 2, expected 1"},
		{"manifest.json", replaceText(`"position": `, `"position": 1`), "its records end at position"},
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
		requireFailure(t, test.expectedMessage, target, "backup", "verify", damaged)
		requireFailure(t, test.expectedMessage, target, "restore", damaged)
		remaining, err := fs.Glob(os.DirFS(target), "*")
		require.NoError(t, err)
		require.Empty(t, remaining)
	}
	requireFailure(t, "is not empty, and is never overwritten", e.Directory, "restore", intact)
	requireFailure(t, "is neither empty nor a backup", e.Directory, "backup", e.Directory)
}

func TestBackupRefusesOtherRolesAndALedgerThatWentBack(t *testing.T) {
	e := startExchange(t, cluster.Options{LedgerCount: 1, AggregatorCount: 1})
	directory, oldData := t.TempDir(), t.TempDir()
	requireFailure(t, "requires a role in [auditor]", e.Directory, "backup", directory, "--credential", provision.GetCredentialPath(e.Directory, pki.RoleOperator))
	require.NoError(t, e.TerminateNode("aggregator-0"))
	require.NoError(t, e.CopyData("ledger-0", oldData))
	e.enrollPatients(2)
	e.createBackup(directory)
	require.NoError(t, e.RestoreData("ledger-0", oldData))
	require.NoError(t, e.RestartNode("ledger-0"))
	for range 2 {
		e.enrollPatients(1)
		requireFailure(t, "the ledger lacks the last record of the backup", e.Directory, "backup", directory)
	}
	requireSuccess[any](t, e.Directory, "backup", "verify", directory)
}

func TestModelThatEveryReplicaLostDoesNotPreventABackup(t *testing.T) {
	t.Parallel()
	e := startExchange(t, cluster.Options{LedgerCount: 1, AggregatorCount: 1})
	e.createStudy(e.researcher, "study")
	require.NoError(t, os.Remove(findFile(t, e.GetDataDirectory("ledger-0"), "models", "initial", "*")))
	directory := t.TempDir()
	require.EqualValues(t, 1, requireSuccess[map[string]any](t, e.Directory, "backup", directory)["lost_model_count"])
	requireSuccess[any](t, t.TempDir(), "restore", directory)
}
