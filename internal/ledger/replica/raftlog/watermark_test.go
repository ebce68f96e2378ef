package raftlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

func overwriteBytes(t *testing.T, path string, offset int, data []byte) {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(data, int64(offset))
	require.NoError(t, errors.Join(err, file.Close()))
}

// reopenLog returns what the log held before it appends records.
func reopenLog(t *testing.T, options Options, records ...*peerv1.LogRecord) *Content {
	log, content, err := Open(options, "ledger-0")
	require.NoError(t, err)
	for _, record := range records {
		require.NoError(t, log.AppendRecord(record))
	}
	require.NoError(t, log.Close())
	return content
}

func TestDamagedLastBlockIsNoTornWrite(t *testing.T) {
	for _, value := range []byte{0, 0xa5} {
		options, segments, endOffset := createLog(t)
		damage := bytes.Repeat([]byte{value}, 4096)
		overwriteBytes(t, segments[2], endOffset, damage)
		content := reopenLog(t, options)
		require.EqualValues(t, 30, content.GetLastIndex())
		require.False(t, content.Identity.RollbackSuspected)

		overwriteBytes(t, segments[2], endOffset-100, damage)
		_, _, err := Open(options, "ledger-0")
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

// The replica acknowledges a record that it finds at its start without writing it again.
func TestRecordFoundAfterCrashIsProtected(t *testing.T) {
	options, segments, endOffset := createLog(t)
	frame, err := encodeFrame(nil, 3, endOffset, newEntryRecord(1, 31, 10))
	require.NoError(t, err)
	overwriteBytes(t, segments[2], endOffset, frame)
	require.EqualValues(t, 31, reopenLog(t, options).GetLastIndex())
	overwriteBytes(t, segments[2], endOffset, make([]byte, 4096))
	_, _, err = Open(options, "ledger-0")
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestDamagedWatermarkIsReported(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"flipped":   func(path string) error { return flipByte(path, 3) },
		"truncated": func(path string) error { return os.Truncate(path, 0) },
		"missing":   os.Remove,
	} {
		t.Run(name, func(t *testing.T) {
			options, _, _ := createLog(t)
			require.NoError(t, damage(filepath.Join(options.Directory, "watermark")))
			_, _, err := Open(options, "ledger-0")
			require.ErrorIs(t, err, ErrCorrupt)
			options.IgnoresWatermark = true
			require.EqualValues(t, 30, reopenLog(t, options).GetLastIndex())
		})
	}
}

func TestRestoreOfChangedFilesInPlaceIsSuspected(t *testing.T) {
	for _, keepsTimes := range []bool{false, true} {
		options, _, _ := createLog(t)
		paths, err := filepath.Glob(filepath.Join(options.Directory, "*"))
		require.NoError(t, err)
		contents, copyTime := map[string][]byte{}, time.Now()
		for _, path := range paths {
			contents[path], err = os.ReadFile(path)
			require.NoError(t, err)
		}
		time.Sleep(100 * time.Millisecond)
		require.False(t, reopenLog(t, options, newEntryRecord(1, 31, 10)).Identity.RollbackSuspected)
		for path, data := range contents {
			if current, err := os.ReadFile(path); err == nil && bytes.Equal(current, data) {
				continue
			}
			overwriteBytes(t, path, 0, data)
			if keepsTimes {
				require.NoError(t, os.Chtimes(path, copyTime, copyTime))
			}
		}
		for range 2 {
			require.True(t, reopenLog(t, options).Identity.RollbackSuspected)
		}
	}
}

func TestDelayedWriteIsNoOverwrite(t *testing.T) {
	options, _, _ := createLog(t)
	delayed := options
	delayed.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	}))
	reopenLog(t, delayed, newEntryRecord(1, 31, 10))
	require.False(t, reopenLog(t, options).Identity.RollbackSuspected)
}

func TestLogOfEarlierReleaseGetsWatermark(t *testing.T) {
	options := newMemoryOptions(vfs.NewMem())
	require.NoError(t, options.FS.MkdirAll(options.Directory, 0o700))
	earlier := &Log{options: options}
	fingerprint, err := earlier.computeFingerprint("")
	require.NoError(t, err)
	record := newEntryRecord(1, 1, 10)
	record.Header, record.Identity, record.FileFingerprint = &peerv1.SegmentHeader{FormatVersion: 1}, &peerv1.Identity{Name: "ledger-0"}, fingerprint
	file, err := options.FS.Create(earlier.getSegmentPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	size, err := earlier.writeFrame(file, 1, 0, record)
	require.NoError(t, err)

	content := reopenLog(t, options)
	require.Len(t, content.Entries, 1)
	require.False(t, content.Identity.RollbackSuspected)
	_, err = file.WriteAt(make([]byte, 4096), int64(size))
	require.NoError(t, errors.Join(err, file.Close()))
	_, _, err = Open(options, "ledger-0")
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestCrashAfterDelayedWatermarkWriteIsNoOverwrite(t *testing.T) {
	// The first write is that of Open.
	for _, delayedNumber := range []int{1, 2} {
		options, _, _ := createLog(t)
		failing, writeCount := options, 0
		failing.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if writeCount == delayedNumber {
				return errorfs.ErrInjected
			}
			if op.Kind == errorfs.OpFileWriteAt && filepath.Base(op.Path) == watermarkName {
				if writeCount++; writeCount == delayedNumber {
					time.Sleep(100 * time.Millisecond)
				}
			}
			return nil
		}))
		log, _, err := Open(failing, "ledger-0")
		if err == nil {
			err = errors.Join(log.AppendRecord(newEntryRecord(1, 31, 10)), log.Close())
		}
		require.ErrorIs(t, err, errorfs.ErrInjected)
		require.False(t, reopenLog(t, options).Identity.RollbackSuspected)
	}
}

// interruptAppend fails the first operation of kind on the watermark's file during an append, and returns the files' content afterwards.
func interruptAppend(t *testing.T, options Options, kind errorfs.OpKind) (contents map[string][]byte) {
	failing, isAppending := options, false
	failing.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isAppending && op.Kind == kind && filepath.Base(op.Path) == watermarkName {
			return errorfs.ErrInjected
		}
		return nil
	}))
	log, _, err := Open(failing, "ledger-0")
	require.NoError(t, err)
	time.Sleep(time.Second)
	isAppending = true
	require.ErrorIs(t, errors.Join(log.AppendRecord(newEntryRecord(1, 2, 10)), log.Close()), errorfs.ErrInjected)
	contents = map[string][]byte{}
	for _, path := range []string{log.getSegmentPath(log.getSegmentNumber()), log.getPath(watermarkName)} {
		contents[path], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	return contents
}

// newTimedOptions gives each file the time of its last write on the clock of package synctest.
func newTimedOptions(t *testing.T) (options Options, changeTimes map[string]time.Time) {
	options, changeTimes = newMemoryOptions(vfs.Default), map[string]time.Time{}
	options.Directory = t.TempDir()
	options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			changeTimes[op.Path] = time.Now()
		}
		return nil
	}))
	options.GetFileID = func(path string) (FileID, error) {
		if changeTimes[path].IsZero() {
			return FileID{}, nil
		}
		return FileID{ChangeTimeNs: changeTimes[path].UnixNano(), ModificationTimeNs: changeTimes[path].UnixNano()}, nil
	}
	return options, changeTimes
}

// A file system may journal the change time of a write whose data it then loses.
func TestPowerLossBeforeTheWatermarkIsSyncedIsNoOverwrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, changeTimes := newTimedOptions(t)
		reopenLog(t, options, newEntryRecord(1, 1, 10))
		interruptAppend(t, options, errorfs.OpFileWriteAt)
		time.Sleep(time.Second)
		changeTimes[filepath.Join(options.Directory, watermarkName)] = time.Now()
		require.False(t, reopenLog(t, options).Identity.RollbackSuspected)
	})
}

func TestRestoreOfACopyFromAnInterruptedAppendIsSuspected(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		synctest.Test(t, func(t *testing.T) {
			options, changeTimes := newTimedOptions(t)
			reopenLog(t, options, newEntryRecord(1, 1, 10))
			contents := interruptAppend(t, options, kind)
			require.False(t, reopenLog(t, options, newEntryRecord(1, 3, 10)).Identity.RollbackSuspected)
			time.Sleep(time.Second)
			for path, data := range contents {
				overwriteBytes(t, path, 0, data)
				changeTimes[path] = time.Now()
			}
			require.True(t, reopenLog(t, options).Identity.RollbackSuspected)
		})
	}
}
