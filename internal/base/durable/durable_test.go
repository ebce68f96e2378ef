package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireOnlyFile(t *testing.T, path, expected string) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(data))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestWriteFileReplacesContentAndMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, WriteFile(path, []byte("first and longer"), 0o600))
	require.NoError(t, WriteFile(path, []byte("second"), 0o644))
	requireOnlyFile(t, path, "second")
	information, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o644), information.Mode().Perm())
}

func TestFailedWriteChangesNothing(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	require.NoError(t, WriteFile(path, []byte("original"), 0o600))
	errSource := errors.New("source failed")
	err := WriteStream(path, 0o600, func(writer io.Writer) error {
		_, err := io.WriteString(writer, "partial")
		require.NoError(t, err)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Len(t, entries, 2)
		require.False(t, IsTemporary(entries[0].Name()))
		require.True(t, IsTemporary(entries[1].Name()))
		return errSource
	})
	require.ErrorIs(t, err, errSource)
	requireOnlyFile(t, path, "original")
}

func TestWriteFileRemovesTemporaryFileIfRenameFails(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "subdirectory")
	require.NoError(t, os.Mkdir(path, 0o700))
	require.ErrorContains(t, WriteFile(path, nil, 0o600), path)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestMkdirAllAndRenameAcrossDirectories(t *testing.T) {
	root := t.TempDir()
	source, destination := filepath.Join(root, "file"), filepath.Join(root, "a", "b", "file")
	require.NoError(t, WriteFile(source, []byte("content"), 0o600))
	require.Error(t, MkdirAll(source, 0o700))
	require.Error(t, MkdirAll(filepath.Join(source, "child"), 0o700))
	for range 2 {
		require.NoError(t, MkdirAll(filepath.Dir(destination), 0o700))
	}
	require.NoError(t, RenameFile(source, destination))
	requireOnlyFile(t, destination, "content")
	require.NoFileExists(t, source)
}
