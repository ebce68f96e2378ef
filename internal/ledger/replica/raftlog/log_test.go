package raftlog

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

func newMemoryOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: "data/raft", SegmentBytes: 10_000, GetFileID: func(string) (FileID, error) { return FileID{}, nil }}
}

func newEntryRecord(term, index uint64, sizeBytes int) *peerv1.LogRecord {
	return &peerv1.LogRecord{
		Entries:   []*peerv1.LogEntry{{Term: term, Index: index, Data: bytes.Repeat([]byte{byte(term)}, sizeBytes)}},
		HardState: &peerv1.HardState{Term: term},
	}
}

// isSuffix reports whether content is expected, apart from compacted entries.
func isSuffix(content *Content, expected []*peerv1.LogEntry) bool {
	return content.GetLastIndex() == uint64(len(expected)) &&
		slices.EqualFunc(content.Entries, expected[content.Base.GetIndex():], func(a, b *peerv1.LogEntry) bool { return proto.Equal(a, b) })
}

// The power fails before a random file operation, and a random part of the unsynced blocks survives.
func TestCrashLosesNoAcknowledgedRecord(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		disk := vfs.NewCrashableMem()
		var expected, unacknowledged []*peerv1.LogEntry
		var term, compactIndex uint64
		for range 5 {
			operationCount := rapid.IntRange(0, 120).Draw(t, "operationCount")
			log, content, err := Open(newMemoryOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				if operationCount--; operationCount < 0 {
					return errorfs.ErrInjected
				}
				return nil
			}))), "ledger-0")
			if err == nil {
				if isSuffix(content, unacknowledged) {
					expected = unacknowledged
				}
				require.True(t, isSuffix(content, expected))
				require.LessOrEqual(t, content.Base.GetIndex(), compactIndex)
			}
			for err == nil {
				term++
				keptCount := rapid.Uint64Range(max(compactIndex, uint64(max(len(expected)-2, 0))), uint64(len(expected))).Draw(t, "keptCount")
				record := newEntryRecord(term, keptCount+1, rapid.IntRange(0, 9000).Draw(t, "sizeBytes"))
				unacknowledged = append(slices.Clone(expected[:keptCount]), record.Entries...)
				if err = log.AppendRecord(record); err == nil {
					expected = unacknowledged
					compactIndex = rapid.Uint64Range(compactIndex, keptCount).Draw(t, "compactIndex")
					err = log.CompactSegments(compactIndex)
				}
			}
			require.ErrorIs(t, err, errorfs.ErrInjected)
			random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
			disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "percent"), RNG: random})
		}
	})
}

// createLog writes 30 entries to three segments on the real disk.
func createLog(t *testing.T) (options Options, segments []string, endOffset int) {
	options = Options{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "raft"), SegmentBytes: 10_000, GetFileID: GetSystemFileID}
	log, _, err := Open(options, "ledger-0")
	require.NoError(t, err)
	for index := range uint64(30) {
		require.NoError(t, log.AppendRecord(newEntryRecord(1, index+1, 900)))
	}
	require.NoError(t, log.Close())
	segments, err = filepath.Glob(filepath.Join(options.Directory, "*.log"))
	require.NoError(t, err)
	require.Len(t, segments, 3)
	return options, segments, log.offset
}

func flipByte(path string, offset int) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	data[offset] ^= 1
	return os.WriteFile(path, data, 0o600)
}

func TestDamageIsReported(t *testing.T) {
	for name, damage := range map[string]func(segments []string, endOffset int) error{
		"header":                 func(s []string, _ int) error { return flipByte(s[0], 20) },
		"record in old segment":  func(s []string, _ int) error { return flipByte(s[1], 5000) },
		"last record":            func(s []string, endOffset int) error { return flipByte(s[2], endOffset-1) },
		"truncated last segment": func(s []string, _ int) error { return os.Truncate(s[2], 3000) },
		"zeroed tail of old segment": func(s []string, _ int) error {
			return errors.Join(os.Truncate(s[0], 3000), os.Truncate(s[0], 20_000))
		},
		"missing middle segment": func(s []string, _ int) error { return os.Remove(s[1]) },
		"missing last segment":   func(s []string, _ int) error { return os.Remove(s[2]) },
	} {
		t.Run(name, func(t *testing.T) {
			options, segments, endOffset := createLog(t)
			require.NoError(t, damage(segments, endOffset))
			_, _, err := Open(options, "ledger-0")
			require.ErrorIs(t, err, ErrCorrupt)
		})
	}
}

func TestCopyIsSuspectedUntilCleared(t *testing.T) {
	options, _, _ := createLog(t)
	isSuspected := func(record *peerv1.LogRecord) bool {
		log, content, err := Open(options, "ledger-0")
		require.NoError(t, err)
		require.NoError(t, errors.Join(log.AppendRecord(record), log.Close()))
		return content.Identity.RollbackSuspected
	}
	original := options.Directory
	options.Directory += "-renamed"
	require.NoError(t, os.Rename(original, options.Directory))
	require.False(t, isSuspected(newEntryRecord(1, 31, 0)))

	require.NoError(t, os.CopyFS(original, os.DirFS(options.Directory)))
	options.Directory = original
	require.True(t, isSuspected(newEntryRecord(1, 32, 0)))
	require.True(t, isSuspected(&peerv1.LogRecord{Identity: &peerv1.Identity{Name: "ledger-0"}}))
	require.False(t, isSuspected(newEntryRecord(1, 33, 0)))
}

func FuzzDecodeSegment(f *testing.F) {
	frame, err := encodeFrame(nil, 1, 0, newEntryRecord(1, 1, 10))
	require.NoError(f, err)
	f.Add(frame)
	f.Add(append(frame[:len(frame)-1:len(frame)-1], frameMagic...))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, endOffset, err := decodeSegment(data, 1)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		again, _, err := decodeSegment(data[:endOffset], 1)
		require.NoError(t, err)
		require.Len(t, again, len(records))
	})
}

func TestNewerFormatIsNotDamage(t *testing.T) {
	header, err := encodeFrame(nil, 1, 0, &peerv1.LogRecord{Header: &peerv1.SegmentHeader{FormatVersion: formatVersion + 1}})
	require.NoError(t, err)
	data := slices.Concat(header, []byte("a frame of the newer format"))
	seal, err := encodeFrame(nil, 1, len(data), nil)
	require.NoError(t, err)
	_, _, err = decodeSegment(append(data, seal...), 1)
	require.ErrorContains(t, err, "format_version 2")
	require.NotErrorIs(t, err, ErrCorrupt)
}
