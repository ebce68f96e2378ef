package storage

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

const storeDirectory = "data/state/store-000001"

func listNamesContaining(t *testing.T, disk vfs.FS, directory, namePart string) []string {
	names, err := disk.List(directory)
	require.NoError(t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, namePart) })
}

// rewriteFile replaces the content of the file at path by the result of change.
func rewriteFile(t *testing.T, disk vfs.FS, path string, change func([]byte) []byte) {
	file, err := disk.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	file, err = disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(change(bytes.Clone(data)))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// createFlushedDisk has a ledger of two flushes, and returns the path and size of its MANIFEST.
func createFlushedDisk(t *testing.T, compactsLog bool) (disk *vfs.MemFS, manifestPath string, sizeBytes int) {
	disk = vfs.NewCrashableMem()
	s := openWithRecords(t, newOptions(disk))
	commitRevocation(t, s)
	if state := s.GetLedger().GetState(); compactsLog {
		require.NoError(t, s.RunWriteTask(&core.WriteTask{Record: &peerv1.LogRecord{Snapshot: &peerv1.EntryID{Term: state.AppliedTerm, Index: state.AppliedIndex}}}))
	}
	require.NoError(t, s.Close())
	manifestPath = storeDirectory + "/" + listNamesContaining(t, disk, storeDirectory, "MANIFEST-")[0]
	info, err := disk.Stat(manifestPath)
	require.NoError(t, err)
	return disk, manifestPath, int(info.Size())
}

func TestDamagedManifestDeletesNoTable(t *testing.T) {
	original, path, sizeBytes := createFlushedDisk(t, true)
	tables := listNamesContaining(t, original, storeDirectory, ".sst")
	for offset := 0; offset < sizeBytes; offset += 5 {
		for name, damage := range map[string]func([]byte) []byte{
			"flipped bit": func(data []byte) []byte { data[offset] ^= 1; return data },
			"truncation":  func(data []byte) []byte { return data[:offset] },
		} {
			options := newOptions(original.CrashClone(vfs.CrashCloneCfg{}))
			rewriteFile(t, options.FS, path, damage)
			options.HasPeers = false
			_, _, err := Open(options)
			require.ErrorIs(t, err, statemachine.ErrCorrupt, "%s at offset %d", name, offset)
			require.Equal(t, tables, listNamesContaining(t, options.FS, storeDirectory, ".sst"), "%s at offset %d", name, offset)
			options.HasPeers = true
			require.Zero(t, getPositionAfterRestart(t, options))
			require.Equal(t, tables, listNamesContaining(t, options.FS, "data/quarantine/1/state/store-000001", ".sst"), "%s at offset %d", name, offset)
		}
	}
}

// The log does not have the rows that list archived models, so it cannot replace every table.
func TestManifestWithAValidRecordAfterAnInvalidOneIsDamaged(t *testing.T) {
	original, path, sizeBytes := createFlushedDisk(t, false)
	newDamagedOptions := func(offset int) Options {
		options := newOptions(original.CrashClone(vfs.CrashCloneCfg{}))
		options.HasPeers = false
		rewriteFile(t, options.FS, path, func(data []byte) []byte { data[offset] ^= 1; return data })
		return options
	}
	require.EqualValues(t, recordCount+2, getPositionAfterRestart(t, newDamagedOptions(sizeBytes-1)), "the last record may be a torn write")

	options := newDamagedOptions(sizeBytes / 2)
	_, _, err := Open(options)
	require.ErrorContains(t, err, "has an invalid record")
	options.IgnoresWatermark = true
	require.EqualValues(t, recordCount+2, getPositionAfterRestart(t, options), "a restore salvages the records")
}
