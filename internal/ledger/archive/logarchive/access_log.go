package logarchive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

const accessDirectory = "access"

// AccessFile identifies one append-only file of a node's access log. No field contains a slash.
type AccessFile struct {
	Node, Role string
	// ID orders the files of one node and role, and differs between the disks that the node has had.
	ID string
}

func (f AccessFile) getDirectory() string { return path.Join(accessDirectory, f.Node, f.Role, f.ID) }

// WriteAccessLog stores whole lines that begin at the byte offset in file.
func (w *Writer) WriteAccessLog(ctx context.Context, file AccessFile, offset uint64, lines []byte) error {
	return w.WriteObject(ctx, file.getDirectory()+"/"+formatRange(offset+1, offset+uint64(len(lines))), lines)
}

// ListAccessRanges returns the stored parts of file, sorted by First.
func (a *Archive) ListAccessRanges(ctx context.Context, file AccessFile) ([]Range, error) {
	names, err := a.ListNames(ctx, file.getDirectory())
	return sortRanges(parseRanges(file.getDirectory(), names)), err
}

// ScanAccessLog passes each stored line to handle once, oldest first for each node and role.
// It continues after damage, and returns ErrDamaged at the end.
func (r *Reader) ScanAccessLog(ctx context.Context, handle func(node, role string, lines []byte) error) error {
	names, err := r.ListNames(ctx, accessDirectory)
	if err != nil {
		return err
	}
	rangesByFile := make(map[string][]Range)
	for _, object := range parseRanges(accessDirectory, names) {
		rangesByFile[path.Dir(object.Name)] = append(rangesByFile[path.Dir(object.Name)], object)
	}
	var damage error
	for _, directory := range slices.Sorted(maps.Keys(rangesByFile)) {
		if parts := strings.Split(directory, "/"); len(parts) == 4 {
			missingBytes, err := r.scanAccessFile(ctx, rangesByFile[directory], func(lines []byte) error { return handle(parts[1], parts[2], lines) })
			if err != nil {
				return err
			} else if missingBytes > 0 {
				damage = errors.Join(damage, r.markDamaged(directory, fmt.Errorf("%d bytes are missing", missingBytes)))
			}
		}
	}
	return damage
}

func (r *Reader) scanAccessFile(ctx context.Context, ranges []Range, handle func(lines []byte) error) (missingBytes uint64, err error) {
	var offset, sizeBytes, deliveredBytes uint64
	for _, object := range sortRanges(ranges) {
		if sizeBytes = max(sizeBytes, object.Last); object.Last <= offset {
			continue
		}
		lines, err := r.ReadObject(ctx, object.Name)
		if IsAbsentOrDamaged(err) || err == nil && uint64(len(lines)) != object.Last-object.First+1 {
			continue
		} else if err != nil {
			return 0, err
		}
		lines = lines[max(offset+1, object.First)-object.First:]
		offset, deliveredBytes = object.Last, deliveredBytes+uint64(len(lines))
		if err := handle(lines); err != nil {
			return 0, err
		}
	}
	return sizeBytes - deliveredBytes, nil
}
