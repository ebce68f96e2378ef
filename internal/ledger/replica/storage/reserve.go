package storage

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Two mechanisms keep disk space for consent writes. Models are
// refused first, and a ballast file is given up when something else fills the disk.
const (
	maxReservedBytes = 512 << 20
	// minStartBytes is the free space for the files that Pebble writes when it opens. It panics without it.
	minStartBytes = 1 << 20
	ballastName   = "ballast"
	// The reserve and a start also need inodes.
	maxReservedInodes = 1024
	minStartInodes    = 8
)

// InodeUsage counts the inodes of a file system. TotalCount is 0 if it has no limit.
type InodeUsage struct{ FreeCount, TotalCount uint64 }

// GetSystemInodeUsage is the Options.GetInodeUsage of the operating system. It returns the zero value after an error.
func GetSystemInodeUsage(path string) InodeUsage {
	var usage syscall.Statfs_t
	if syscall.Statfs(path, &usage) != nil {
		return InodeUsage{}
	}
	return InodeUsage{FreeCount: usage.Ffree, TotalCount: usage.Files}
}

// computeReserve returns the free space that models may not use, and the size of the ballast.
func computeReserve(usage vfs.DiskUsage) (reservedBytes, ballastBytes uint64) {
	reservedBytes = min(maxReservedBytes, usage.TotalBytes/8)
	return reservedBytes, reservedBytes / 4
}

// ErrDiskReserved reports that only the space for consent writes is left.
var ErrDiskReserved = errors.New("remaining disk space is reserved for consent writes")

// CheckDiskSpace returns ErrDiskReserved if sizeBytes more would use the reserve.
// A file system that does not report its usage has no reserve.
func (s *Storage) CheckDiskSpace(sizeBytes uint64) error {
	return s.checkReserve(sizeBytes, 1)
}

// checkSnapshotSpace leaves only a quarter of the reserve. A replica takes no consent write
// until it has its snapshot, and the restore frees the space of the previous ledger.
func (s *Storage) checkSnapshotSpace(sizeBytes uint64) error {
	return s.checkReserve(sizeBytes, 4)
}

func (s *Storage) checkReserve(sizeBytes, reserveDivisor uint64) error {
	err := s.checkVolumes(sizeBytes, func(usage vfs.DiskUsage, inodes InodeUsage) (uint64, uint64) {
		reservedBytes, _ := computeReserve(usage)
		return reservedBytes / reserveDivisor, min(maxReservedInodes, inodes.TotalCount/4) / reserveDivisor
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDiskReserved, err)
	}
	return nil
}

func (s *Storage) checkStartSpace() error {
	if err := s.checkVolumes(0, func(vfs.DiskUsage, InodeUsage) (uint64, uint64) { return minStartBytes, minStartInodes }); err != nil {
		return fmt.Errorf("the disk of %s is full: %w", s.options.Directory, err)
	}
	return nil
}

// checkVolumes returns an error unless the minimum remains free after sizeBytes more. The ledger may have a volume of its own.
func (s *Storage) checkVolumes(sizeBytes uint64, getMinimum func(vfs.DiskUsage, InodeUsage) (minBytes, minInodes uint64)) error {
	for _, directory := range []string{s.options.Directory, s.options.getPath(StateDirectoryName)} {
		usage, err := s.options.FS.GetDiskUsage(directory)
		var inodes InodeUsage
		if s.options.GetInodeUsage != nil {
			inodes = s.options.GetInodeUsage(directory)
		}
		switch minBytes, minInodes := getMinimum(usage, inodes); {
		case err == nil && (usage.AvailBytes < minBytes || usage.AvailBytes-minBytes < sizeBytes):
			return fmt.Errorf("%d bytes are free, %d must remain and %d were requested", usage.AvailBytes, minBytes, sizeBytes)
		case inodes.TotalCount > 0 && inodes.FreeCount < minInodes:
			return fmt.Errorf("%d inodes are free, and %d must remain", inodes.FreeCount, minInodes)
		}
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
