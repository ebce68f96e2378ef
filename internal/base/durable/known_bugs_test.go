package durable

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugFileThatRootReplacesLosesItsOwner(t *testing.T) {
	const serviceUserID = 65534
	path := filepath.Join(t.TempDir(), "device.json")
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	if os.Geteuid() != 0 || os.Chown(path, serviceUserID, serviceUserID) != nil {
		t.Skip("the test needs root with the permission to change a file's owner")
	}
	require.NoError(t, WriteStream(path, 0o600, func(io.Writer) error { return nil }))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Zero(t, info.Sys().(*syscall.Stat_t).Uid, "if the file now keeps its owner, update root-command-locks-out-service-user.md")
}
