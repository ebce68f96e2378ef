package statemachine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// SegmentDirectoryName names the subdirectory that a new ledger keeps from a damaged one.
const SegmentDirectoryName = segmentDirectoryName

// The ledger's directory holds a lock file, the segments, one subdirectory per store, and a
// marker file that names the current store. Moving the marker is the commit
// point of RestoreCheckpoint; any other store is garbage.
const (
	lockFileName         = "LOCK"
	segmentDirectoryName = "segments"
	markerName           = "store"
	storeNamePrefix      = "store-"
)

func (l *Ledger) getPath(name string) string { return l.options.FS.PathJoin(l.options.Directory, name) }

func (l *Ledger) getNextStoreName() string {
	return fmt.Sprintf("%s%06d", storeNamePrefix, l.marker.NextIter())
}

func (l *Ledger) openDirectory() error {
	fileSystem, directory := l.options.FS, l.options.Directory
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := durablevfs.SyncDirectory(fileSystem, fileSystem.PathDir(directory)); err != nil {
		return err
	}
	lock, err := fileSystem.Lock(l.getPath(lockFileName))
	if err != nil {
		return fmt.Errorf("lock directory: %w", err)
	}
	l.directoryLock = lock
	if l.segments, err = segment.OpenStore(fileSystem, l.getPath(segmentDirectoryName), l.options.CheckDiskSpace); err != nil {
		return err
	}
	var name string
	if l.marker, name, err = atomicfs.LocateMarker(fileSystem, directory, markerName); err != nil {
		return err
	}
	isNew := name == ""
	if isNew {
		name = l.getNextStoreName()
	}
	if err := l.removeOtherStores(name, isNew); err != nil {
		return err
	}
	s, err := openStore(l.options, l.segments, l.getPath(name), !isNew)
	if err != nil {
		return err
	}
	if isNew {
		if err := l.marker.Move(name); err != nil {
			return errors.Join(err, s.closeDatabase())
		}
	}
	l.storeName = name
	l.current.Store(s)
	return nil
}

// MoveSegments moves the segments of a damaged ledger, if it has any, to the directory of a new one.
// Every read verifies them, so they need not be fetched again.
func MoveSegments(fileSystem vfs.FS, source, destination string) error {
	sourcePath := fileSystem.PathJoin(source, segmentDirectoryName)
	if _, err := fileSystem.Stat(sourcePath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := durablevfs.CreateDirectory(fileSystem, destination); err != nil {
		return err
	}
	return errors.Join(fileSystem.Rename(sourcePath, fileSystem.PathJoin(destination, segmentDirectoryName)),
		durablevfs.SyncDirectory(fileSystem, destination), durablevfs.SyncDirectory(fileSystem, source))
}

// removeOtherStores deletes what an interrupted RestoreCheckpoint left behind.
func (l *Ledger) removeOtherStores(currentName string, isNew bool) error {
	names, err := l.options.FS.List(l.options.Directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, storeNamePrefix) || name == currentName {
			continue
		}
		if isNew {
			return fmt.Errorf("%w: %s exists, but the marker file is missing", schema.ErrCorrupt, name)
		}
		if err := l.options.FS.RemoveAll(l.getPath(name)); err != nil {
			return err
		}
	}
	return l.marker.RemoveObsolete()
}

func (l *Ledger) closeDirectory() error {
	var markerErr, lockErr error
	if l.marker != nil {
		markerErr = l.marker.Close()
	}
	if l.directoryLock != nil {
		lockErr = l.directoryLock.Close()
	}
	l.marker, l.directoryLock = nil, nil
	return errors.Join(markerErr, lockErr)
}

// classifyOpenError marks an error of pebble.Open that shows damaged or missing files.
// Pebble leaves some damage unmarked, such as a truncated table, so every error
// counts except one from the operating system.
func classifyOpenError(err error) error {
	// Pebble has no sentinel for this error.
	if strings.Contains(err.Error(), "unknown format major version") {
		return fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	if _, isSystemError := errors.AsType[syscall.Errno](err); !isSystemError || errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", schema.ErrCorrupt, err)
	}
	return err
}

// FlushEntries makes the applied entries durable, and returns an index through which
// the Raft log is no longer needed for a restart. ApplyEntry continues meanwhile.
func (l *Ledger) FlushEntries(ctx context.Context) (uint64, error) {
	return readStore(l, func(s *store) (uint64, error) {
		appliedIndex := s.head.Load().AppliedIndex
		if err := s.flushBatches(ctx); err != nil {
			return 0, err
		}
		return appliedIndex, nil
	})
}

// CreateCheckpoint creates directory with a synced copy of the ledger, made of
// regular files and without the segments, and returns the state of that copy.
// It includes every entry
// applied before the call. ApplyEntry continues meanwhile.
func (l *Ledger) CreateCheckpoint(ctx context.Context, directory string) (State, error) {
	return readStore(l, func(s *store) (State, error) {
		if err := s.flushBatches(ctx); err != nil {
			return State{}, err
		}
		if err := s.db.Checkpoint(directory); err != nil {
			return State{}, fmt.Errorf("create checkpoint %s: %w", directory, l.classifyCheckpointError(err))
		}
		// Damage of the copy does not stop the store, whose own reads verify each block. A read failure does.
		state, err := l.readCheckpointState(directory, func(err error) {
			if IsReadFailure(err) {
				s.stop(err)
			}
		})
		if err != nil {
			return State{}, errors.Join(fmt.Errorf("read checkpoint %s: %w", directory, err), l.options.FS.RemoveAll(directory))
		}
		return state, nil
	})
}

// classifyCheckpointError marks an error of Pebble's Checkpoint with ErrCorrupt if a file of the store is damaged or missing.
// The store continues, because only a checkpoint or a start reads those bytes. An error of the destination is no damage.
func (l *Ledger) classifyCheckpointError(err error) error {
	var path string
	if linkError, ok := errors.AsType[*os.LinkError](err); ok {
		path = linkError.Old
	} else if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		path = pathError.Path
	} else {
		return classifyOpenError(err)
	}
	if _, statErr := l.options.FS.Stat(path); errors.Is(statErr, fs.ErrNotExist) && strings.HasPrefix(path, l.getPath(storeNamePrefix)) {
		return classifyOpenError(err)
	}
	return err
}

// readCheckpointState asks the copy itself, because a background flush may have added entries to it.
func (l *Ledger) readCheckpointState(directory string, onCorruption func(error)) (State, error) {
	state, err := readDatabaseState(l.options, directory, onCorruption)
	if err != nil {
		return State{}, err
	}
	return state, l.options.FS.Remove(l.options.FS.PathJoin(directory, lockFileName))
}

// RestoreCheckpoint replaces the ledger's state with the checkpoint in directory, whose
// files must be synced and whose state must be at appliedIndex. It consumes the
// directory. The change is atomic and durable. Reads in progress finish on the
// previous state, and waiters and streams continue on the new one.
func (l *Ledger) RestoreCheckpoint(directory string, appliedIndex uint64) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.directoryLock == nil {
		return ErrClosed
	}
	previous, previousPath, name := l.current.Load(), l.getPath(l.storeName), l.getNextStoreName()
	previous.modelMutex.Lock()
	defer previous.modelMutex.Unlock()
	next, err := l.importStore(directory, name, appliedIndex)
	if err != nil {
		return errors.Join(fmt.Errorf("restore checkpoint %s: %w", directory, err), l.options.FS.RemoveAll(l.getPath(name)))
	}
	if err := l.marker.Move(name); err != nil {
		// A restart may find either store, so neither may take further entries.
		err = fmt.Errorf("restore checkpoint %s: move marker: %w", directory, err)
		previous.stop(err)
		return errors.Join(err, next.closeDatabase())
	}
	l.storeName = name
	l.swapMutex.Lock()
	l.current.Store(next)
	previous.stop(reader.ErrReplaced)
	l.swapMutex.Unlock()
	l.announceStudyChange()
	l.retirements.Go(func() {
		if err := errors.Join(previous.closeDatabase(), l.options.FS.RemoveAll(previousPath)); err != nil {
			l.options.Logger.Warn("remove replaced ledger state", "directory", previousPath, "error", err)
		}
	})
	return nil
}

// importStore moves a checkpoint to the subdirectory name, and loads it.
func (l *Ledger) importStore(directory, name string, appliedIndex uint64) (*store, error) {
	fileSystem, path := l.options.FS, l.getPath(name)
	if err := fileSystem.Rename(directory, path); err != nil {
		return nil, err
	}
	if err := errors.Join(durablevfs.SyncDirectory(fileSystem, path), durablevfs.SyncDirectory(fileSystem, l.options.Directory)); err != nil {
		return nil, err
	}
	s, err := openStore(l.options, l.segments, path, true)
	if err != nil {
		return nil, err
	}
	if actual := s.head.Load().AppliedIndex; actual != appliedIndex {
		return nil, errors.Join(fmt.Errorf("%w: applied_index is %d, expected %d", schema.ErrCorrupt, actual, appliedIndex), s.closeDatabase())
	}
	if err := s.inheritModels(l.current.Load()); err != nil {
		return nil, errors.Join(err, s.closeDatabase())
	}
	return s, nil
}
