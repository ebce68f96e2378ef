package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// damageMarkerName is a file in the state directory that records damage found
// while running, which the next Open would not necessarily read again.
const damageMarkerName = "DAMAGED"

func isCorruption(err error) bool {
	return errors.Is(err, statemachine.ErrCorrupt) || errors.Is(err, raftlog.ErrCorrupt)
}

// CheckLedger returns an error if apply or a checksum has found the ledger corrupt. The error is fatal.
func (s *Storage) CheckLedger() error {
	if err := s.ledger.GetFailure(); isCorruption(err) {
		return s.RecordDamage(err)
	}
	return nil
}

// RecordDamage returns cause, after it has arranged for the next Open to quarantine corrupt state.
func (s *Storage) RecordDamage(cause error) error {
	if !isCorruption(cause) || !s.options.HasPeers {
		return cause
	}
	file, err := s.options.FS.Create(s.options.getPath(StateDirectoryName, damageMarkerName), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Close(), durablevfs.SyncDirectory(s.options.FS, s.options.getPath(StateDirectoryName)))
	}
	return errors.Join(cause, err)
}

func (s *Storage) checkDamageMarker() error {
	if _, err := s.options.FS.Stat(s.options.getPath(StateDirectoryName, damageMarkerName)); err == nil {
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
	var destination string
	for number := 1; ; number++ {
		destination = options.getPath(QuarantineDirectoryName, strconv.Itoa(number))
		if _, err := options.FS.Stat(destination); err != nil {
			break
		}
	}
	options.Logger.Error("setting damaged data aside and rejoining empty", "destination", destination, "error", cause)
	if err := durablevfs.CreateDirectory(options.FS, destination); err != nil {
		return errors.Join(cause, err)
	}
	for _, name := range []string{LogDirectoryName, snapshotDirectoryName, StateDirectoryName} {
		if err := options.FS.Rename(options.getPath(name), options.FS.PathJoin(destination, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(cause, err)
		}
	}
	if err := errors.Join(durablevfs.SyncDirectory(options.FS, destination), durablevfs.SyncDirectory(options.FS, options.Directory)); err != nil {
		return err
	}
	return statemachine.MoveSegments(options.FS, options.FS.PathJoin(destination, StateDirectoryName), options.getPath(StateDirectoryName))
}
