package retention

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestLogsReturnWhatWasAppendedWithinTheBudget(t *testing.T) {
	directory := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		budgetBytes := int64(rapid.IntRange(0, 6).Draw(t, "budget_blocks")) * BlockSize
		store, err := NewStore(budgetBytes, directory)
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		random := rand.NewChaCha8([32]byte{rapid.Byte().Draw(t, "seed")})
		logs := []*Log{store.NewLog(), store.NewLog()}
		expected := []map[int64][]byte{{}, {}}
		stable := []map[int64][]byte{{}, {}}
		for range rapid.IntRange(1, 12).Draw(t, "step_count") {
			i := rapid.IntRange(0, 1).Draw(t, "log")
			if rapid.IntRange(0, 5).Draw(t, "action") == 5 {
				logs[i].ReleaseBlocks()
				clear(expected[i])
				clear(stable[i])
			}
			data := make([]byte, rapid.SampledFrom([]int{1, 8192, BlockSize - 1, BlockSize, 2*BlockSize + 7}).Draw(t, "size"))
			_, _ = random.Read(data)
			offset, err := logs[i].appendBytes(data)
			require.NoError(t, err)
			expected[i][offset] = data
			if parts, isFound := logs[i].FindStableParts(Entry{offset: offset, size: len(data)}); isFound {
				stable[i][offset] = parts[0]
			}
			require.LessOrEqual(t, store.GetUsedBytes(), budgetBytes)
		}
		for i, log := range logs {
			for offset, data := range expected[i] {
				buffer := make([]byte, len(data))
				require.NoError(t, log.readAt(buffer, offset))
				require.True(t, bytes.Equal(data, buffer), "log %d differs at offset %d", i, offset)
			}
			for offset, part := range stable[i] {
				require.True(t, bytes.Equal(expected[i][offset], part), "the stable part of log %d at offset %d has changed", i, offset)
			}
			log.ReleaseBlocks()
		}
		require.Zero(t, store.GetUsedBytes())
	})
}

func TestSpilledBlocksAreUnlinkedEncryptedAndAuthenticated(t *testing.T) {
	directory := t.TempDir()
	store, err := NewStore(0, directory)
	require.NoError(t, err)
	log := store.NewLog()
	defer log.ReleaseBlocks()
	plaintext := []byte("a patient's update")
	_, err = log.appendBytes(bytes.Repeat(plaintext, BlockSize/8))
	require.NoError(t, err)

	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	stored := make([]byte, BlockSize)
	_, err = log.spill.file.ReadAt(stored, 0)
	require.NoError(t, err)
	require.False(t, bytes.Contains(stored, plaintext))

	_, err = log.spill.file.WriteAt([]byte{^stored[100]}, 100)
	require.NoError(t, err)
	require.ErrorContains(t, log.readAt(make([]byte, 10), 0), "authentication failed")
}

func TestFailedAppendKeepsEarlierData(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "missing")
	store, err := NewStore(0, directory)
	require.NoError(t, err)
	log := store.NewLog()
	defer log.ReleaseBlocks()
	firstOffset, err := log.appendBytes([]byte("first"))
	require.NoError(t, err)
	_, err = log.appendBytes(make([]byte, BlockSize))
	require.ErrorIs(t, err, os.ErrNotExist)

	require.NoError(t, os.Mkdir(directory, 0o700))
	otherOffset, err := log.appendBytes([]byte("other"))
	require.NoError(t, err)
	for offset, expected := range map[int64]string{firstOffset: "first", otherOffset: "other"} {
		buffer := make([]byte, len(expected))
		require.NoError(t, log.readAt(buffer, offset))
		require.Equal(t, expected, string(buffer))
	}
}
