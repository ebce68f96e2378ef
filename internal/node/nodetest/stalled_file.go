package nodetest

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// StallFile replaces path with a FIFO, so that opening it blocks as on a stalled disk, until the test ends.
func StallFile(t testing.TB, path string) {
	t.Helper()
	require.NoError(t, syscall.Mkfifo(path+".fifo", 0o600))
	require.NoError(t, os.Rename(path+".fifo", path))
	t.Cleanup(func() {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		require.NoError(t, file.Close())
	})
}
