package cosignatures

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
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

	collector, checkpoint := OpenCollector(path, slog.Default()), Checkpoint{Size: 10, Text: "text", Lines: "lines"}
	collector.saveCheckpoint(checkpoint)
	require.Equal(t, checkpoint, collector.saved, "if a save now needs an fsync, update restart-withdraws-confirmation.md")

	// A power loss can keep the rename and lose the content.
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.Zero(t, OpenCollector(path, slog.Default()).GetCheckpoint().Size)
}

func TestKnownBugRestartAfterAFailedSaveWithdrawsAConfirmation(t *testing.T) {
	path, log := filepath.Join(t.TempDir(), "file"), new(strings.Builder)
	require.NoError(t, os.Mkdir(path+".next", 0o700))
	collector, checkpoint := OpenCollector(path, slog.New(slog.NewTextHandler(log, nil))), Checkpoint{Size: 10}
	collector.saveCheckpoint(checkpoint)
	collector.saveCheckpoint(checkpoint)
	require.Equal(t, 1, strings.Count(log.String(), "cannot save the cosigned checkpoint"))
	require.Zero(t, OpenCollector(path, slog.Default()).GetCheckpoint().Size)

	require.NoError(t, os.Remove(path+".next"))
	collector.saveCheckpoint(checkpoint)
	require.Equal(t, checkpoint, OpenCollector(path, slog.Default()).GetCheckpoint())
}
