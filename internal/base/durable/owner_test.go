package durable

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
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
	for mode, expectedID := range map[os.FileMode]int{0o755: serviceUserID, 0o770: 0, 0o777 | os.ModeSticky: 0} {
		directory := t.TempDir()
		path := filepath.Join(directory, "device.json")
		require.NoError(t, os.Chmod(directory, mode))
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		assignToServiceUser(t, path)
		require.NoError(t, WriteFile(path, nil, 0o600))
		requireOwner(t, expectedID, path)
	}
}

func TestPlantedDirectoryOrLinkGivesItsOwnerNoFile(t *testing.T) {
	for mode, expectedID := range map[os.FileMode]int{0o755: serviceUserID, 0o770: 0, 0o777 | os.ModeSticky: 0} {
		parent, home := t.TempDir(), t.TempDir()
		t.Chdir(parent)
		require.NoError(t, errors.Join(os.Chmod(parent, mode), os.MkdirAll("directory/nested", 0o700)))
		for _, path := range []string{home, "directory", "directory/nested"} {
			assignToServiceUser(t, path)
		}
		require.NoError(t, errors.Join(os.Symlink(home, "link"), os.Lchown("link", serviceUserID, serviceUserID), os.Symlink("directory", "root-link")))
		for index, directory := range []string{"directory", "directory/nested", "link", "root-link"} {
			path := filepath.Join(directory, strconv.Itoa(index), "root.pem")
			if directory == "link" && mode&os.ModeSticky != 0 {
				continue // The kernel may refuse to follow it.
			}
			require.NoError(t, errors.Join(MkdirAll(filepath.Dir(path), 0o700), WriteFile(path, nil, 0o600)))
			requireOwner(t, expectedID, path)
		}
	}
}
