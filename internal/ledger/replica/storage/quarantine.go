package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// Files in the state directory record what was found while running, because the next Open would not necessarily read it again.
const (
	damageMarkerName      = "DAMAGED"
	readFailureMarkerName = "UNREADABLE"
	divergenceMarkerName  = "DIVERGED"
)

func isDamage(err error) bool {
	return errors.Is(err, statemachine.ErrCorrupt) || errors.Is(err, raftlog.ErrCorrupt) || statemachine.IsReadFailure(err)
}

// CheckLedger returns an error if the ledger has been found corrupt, unreadable or unwritable. The error is fatal.
func (s *Storage) CheckLedger() error {
	if err := s.ledger.GetFailure(); isDamage(err) || errors.Is(err, statemachine.ErrStorageFailed) {
		return s.RecordDamage(err)
	}
	return nil
}

// FindDamage reads the log and the ledger's database, and calls afterFile with the size of each file. err is any other failure.
func (s *Storage) FindDamage(afterFile func(sizeBytes int) error) (damage, err error) {
	if err = s.ledger.VerifyFiles(afterFile); err == nil {
		err = s.log.VerifySegments(afterFile)
	}
	if isDamage(err) {
		return err, nil
	}
	return nil, err
}

// RecordDamage returns cause. If that is damage, and another replica has the ledger, it first calls MarkDamaged.
func (s *Storage) RecordDamage(cause error) error {
	isOtherVoter := func(member *v1.Member) bool { return member.Voter && member.Name != s.options.Name }
	if isDamage(cause) && (s.options.HasPeers || slices.ContainsFunc(s.ledger.GetState().Membership.GetMembers(), isOtherVoter)) {
		return s.MarkDamaged(cause)
	}
	return cause
}

// MarkDamaged returns cause, after it has arranged for the next Open to find the state damaged.
// After a read failure, which may be transient, that Open reads the files again instead.
func (s *Storage) MarkDamaged(cause error) error {
	name := damageMarkerName
	if statemachine.IsReadFailure(cause) {
		name = readFailureMarkerName
	}
	return errors.Join(cause, s.createMarker(name))
}

// MarkDiverged is MarkDamaged for an intact ledger that differs from the majority's. The next Open first saves its revocations.
func (s *Storage) MarkDiverged(cause error) error {
	return errors.Join(s.createMarker(divergenceMarkerName), s.MarkDamaged(cause))
}

func (s *Storage) hasDivergenceMarker(directory string) bool {
	_, err := s.options.FS.Stat(s.options.FS.PathJoin(directory, StateDirectoryName, divergenceMarkerName))
	return err == nil
}

// CountDivergedLedgers returns the number of quarantined ledgers that differed from the majority's.
func (s *Storage) CountDivergedLedgers() (count int) {
	names, _ := s.options.FS.List(s.options.getPath(QuarantineDirectoryName)) // The directory is usually absent.
	for _, name := range names {
		if s.hasDivergenceMarker(s.options.getPath(QuarantineDirectoryName, name)) {
			count++
		}
	}
	names, _ = s.options.FS.List(s.options.getPath(StateDirectoryName, QuarantineDirectoryName))
	for _, name := range names {
		if _, err := s.options.FS.Stat(s.options.getPath(StateDirectoryName, QuarantineDirectoryName, name, divergenceMarkerName)); err == nil {
			count++
		}
	}
	return count
}

func (s *Storage) createMarker(name string) error {
	file, err := s.options.FS.Create(s.options.getPath(StateDirectoryName, name), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Close(), durablevfs.SyncDirectory(s.options.FS, s.options.getPath(StateDirectoryName)))
	}
	return err
}

func (s *Storage) checkReadFailureMarker() error {
	fileSystem, path := s.options.FS, s.options.getPath(StateDirectoryName, readFailureMarkerName)
	if _, err := fileSystem.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := statemachine.ReadStoreFiles(fileSystem, s.options.getPath(StateDirectoryName)); err != nil {
		return err
	}
	return fileSystem.Remove(path)
}

func (s *Storage) checkDamageMarker() error {
	if _, err := s.options.FS.Stat(s.options.getPath(StateDirectoryName, damageMarkerName)); err == nil || s.hasDivergenceMarker(s.options.Directory) {
		return fmt.Errorf("%w: the previous run found it damaged", statemachine.ErrCorrupt)
	}
	return nil
}

// quarantineData moves the log and the ledger to a new numbered directory. They are
// never deleted: they may hold the last copy of an entry. If a crash separates
// the moves, the next Open finds the remainder inconsistent and moves that too.
func (s *Storage) quarantineData(cause error) error {
	options := s.options
	// Closing damaged data may fail for the same reason.
	_ = s.closeData()
	destination := findQuarantinePath(options.FS, options.Directory)
	options.Logger.Error("setting damaged data aside and rejoining empty", "destination", destination, "error", cause)
	if err := durablevfs.CreateDirectory(options.FS, destination); err != nil {
		return errors.Join(cause, err)
	}
	for _, name := range []string{LogDirectoryName, snapshotDirectoryName, StateDirectoryName} {
		err := options.FS.Rename(options.getPath(name), options.FS.PathJoin(destination, name))
		if errors.Is(err, syscall.EBUSY) || errors.Is(err, syscall.EXDEV) {
			err = s.quarantineContent(options.getPath(name))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(cause, err)
		}
	}
	if err := errors.Join(durablevfs.SyncDirectory(options.FS, destination), durablevfs.SyncDirectory(options.FS, options.Directory)); err != nil {
		return err
	}
	return statemachine.MoveSegments(options.FS, options.FS.PathJoin(destination, StateDirectoryName), options.getPath(StateDirectoryName))
}

// findQuarantinePath returns the first unused numbered directory in the quarantine of directory.
func findQuarantinePath(fileSystem vfs.FS, directory string) string {
	for number := 1; ; number++ {
		path := fileSystem.PathJoin(directory, QuarantineDirectoryName, strconv.Itoa(number))
		if _, err := fileSystem.Stat(path); err != nil {
			return path
		}
	}
}

// quarantineContent empties a directory that cannot be moved, such as a mount point, into a quarantine
// inside it. A copy to another volume would need free space, and would fail for an unreadable file.
func (s *Storage) quarantineContent(directory string) error {
	fileSystem, destination := s.options.FS, findQuarantinePath(s.options.FS, directory)
	s.options.Logger.Warn("the directory cannot be moved, so its files stay on its volume", "destination", destination)
	names, err := fileSystem.List(directory)
	if err = errors.Join(err, durablevfs.CreateDirectory(fileSystem, destination)); err != nil {
		return err
	}
	for _, name := range names {
		if name == QuarantineDirectoryName || name == durable.LostAndFoundName || name == statemachine.SegmentDirectoryName {
			continue
		}
		if err := fileSystem.Rename(fileSystem.PathJoin(directory, name), fileSystem.PathJoin(destination, name)); err != nil {
			return err
		}
	}
	return errors.Join(durablevfs.SyncDirectory(fileSystem, destination), durablevfs.SyncDirectory(fileSystem, directory))
}
