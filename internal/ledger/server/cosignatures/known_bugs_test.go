package cosignatures

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// A FIFO stands for the page cache: it accepts the write, and would fail an fsync.
func TestKnownBugPowerLossWithdrawsASavedConfirmation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, syscall.Mkfifo(path+".next", 0o600))
	fifo, err := os.OpenFile(path+".next", os.O_RDWR, 0)
	require.NoError(t, err)
	defer fifo.Close()
	require.Error(t, fifo.Sync())

	collector, checkpoint := OpenCollector(path), Checkpoint{Size: 10, Text: "text", Lines: "lines"}
	collector.saveCheckpoint(checkpoint)
	require.Equal(t, checkpoint, collector.saved, "if a save now needs an fsync, update restart-withdraws-confirmation.md")

	// A power loss can keep the rename and lose the content.
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.Zero(t, OpenCollector(path).GetCheckpoint().Size)
}
