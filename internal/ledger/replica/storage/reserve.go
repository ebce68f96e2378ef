package storage

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Two mechanisms keep disk space for consent writes. Models and snapshots are
// refused first, and a ballast file is given up when something else fills the disk.
const (
	maxReservedBytes = 512 << 20
	// minStartBytes is the free space for the files that Pebble writes when it opens. It panics without it.
	minStartBytes = 1 << 20
	ballastName   = "ballast"
)

// computeReserve returns the free space that models and snapshots may not use, and the size of the ballast.
func computeReserve(usage vfs.DiskUsage) (reservedBytes, ballastBytes uint64) {
	reservedBytes = min(maxReservedBytes, usage.TotalBytes/8)
	return reservedBytes, reservedBytes / 4
}

// ErrDiskReserved reports that only the space for consent writes is left.
var ErrDiskReserved = errors.New("remaining disk space is reserved for consent writes")

// CheckDiskSpace returns ErrDiskReserved if sizeBytes more would use the reserve.
// A file system that does not report its usage has no reserve.
func (s *Storage) CheckDiskSpace(sizeBytes uint64) error {
	usage, err := s.options.FS.GetDiskUsage(s.options.Directory)
	reservedBytes, _ := computeReserve(usage)
	if err == nil && (usage.AvailBytes < reservedBytes || usage.AvailBytes-reservedBytes < sizeBytes) {
		return fmt.Errorf("%w: %d bytes are free, %d are reserved and %d were requested", ErrDiskReserved, usage.AvailBytes, reservedBytes, sizeBytes)
	}
	return nil
}

func (s *Storage) checkStartSpace() error {
	if usage, err := s.options.FS.GetDiskUsage(s.options.Directory); err == nil && usage.AvailBytes < minStartBytes {
		return fmt.Errorf("the disk of %s is full: %d bytes are free, and a start needs %d", s.options.Directory, usage.AvailBytes, minStartBytes)
	}
	return nil
}

// AdjustBallast deletes the ballast file when the disk is nearly full, and creates it when there is room.
func (s *Storage) AdjustBallast() {
	fileSystem, path := s.options.FS, s.options.getPath(ballastName)
	usage, err := fileSystem.GetDiskUsage(s.options.Directory)
	if err != nil {
		return
	}
	reservedBytes, ballastBytes := computeReserve(usage)
	_, err = fileSystem.Stat(path)
	switch exists := err == nil; {
	case exists && usage.AvailBytes < ballastBytes:
		s.options.Logger.Warn("the disk is nearly full: releasing the ballast file", "available_bytes", usage.AvailBytes)
		err = fileSystem.Remove(path)
	case (!exists || !s.hasCreatedBallast.Load()) && usage.AvailBytes > reservedBytes+ballastBytes:
		s.hasCreatedBallast.Store(true)
		err = createBallast(fileSystem, path, ballastBytes)
	default:
		return
	}
	if err != nil {
		s.options.Logger.Warn("cannot adjust the ballast file", "error", err)
	}
}

func createBallast(fileSystem vfs.FS, path string, sizeBytes uint64) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, int64(sizeBytes)), file.Close())
}
