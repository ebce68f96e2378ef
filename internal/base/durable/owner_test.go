package durable

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const serviceUserID = 65534

func requireOwner(t *testing.T, expectedID int, path string) {
	t.Helper()
	info, err := os.Stat(path)
	require.NoError(t, err)
	userID, groupID := getOwner(info)
	require.Equal(t, []int{expectedID, expectedID}, []int{userID, groupID}, path)
}

func assignToServiceUser(t *testing.T, path string) {
	if os.Geteuid() != 0 || os.Chown(path, serviceUserID, serviceUserID) != nil {
		t.Skip("the test needs root with the permission to change a file's owner")
	}
}

func TestFilesThatRootCreatesBelongToTheOwnerOfTheirDirectory(t *testing.T) {
	directory := t.TempDir()
	assignToServiceUser(t, directory)
	require.NoError(t, MkdirAll(filepath.Join(directory, "a/b"), 0o700))
	require.NoError(t, WriteFile(filepath.Join(directory, "a/b/file"), nil, 0o600))
	PrepareFile(filepath.Join(directory, "file.lock"), 0o600)
	for _, name := range []string{"a", "a/b", "a/b/file", "file.lock"} {
		requireOwner(t, serviceUserID, filepath.Join(directory, name))
	}
}

func TestFileThatRootReplacesKeepsItsOwnerExceptInASharedDirectory(t *testing.T) {
	for mode, expectedID := range map[os.FileMode]int{0o770: serviceUserID, 0o777 | os.ModeSticky: 0} {
		directory := t.TempDir()
		path := filepath.Join(directory, "device.json")
		require.NoError(t, os.Chmod(directory, mode))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		assignToServiceUser(t, path)
		require.NoError(t, WriteFile(path, nil, 0o600))
		requireOwner(t, expectedID, path)
	}
}
