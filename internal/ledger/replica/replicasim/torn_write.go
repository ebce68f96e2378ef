package replicasim

import (
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
)

const sectorBytes = 512

// IsWriting reports whether a log write is in flight.
func (r *Replica) IsWriting() bool {
	return r.IsRunning() && r.process.write != nil
}

// TearWrite is CrashProcess after which each sector of the log write in flight, if any, is durable with probability 1/2.
func (r *Replica) TearWrite() {
	if !r.IsWriting() {
		r.CrashProcess()
		return
	}
	image, write := r.CopyDisk(), r.process.write
	r.process.write = nil
	r.process.writeLog(write)
	r.CrashProcess()
	directory := r.disk.PathJoin(dataDirectory, storage.LogDirectoryName)
	names, err := image.files.List(directory)
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			err = errors.Join(err, r.copyRandomSectors(image.files, r.disk.PathJoin(directory, name)))
		}
	}
	r.cluster.checkError(err)
	r.RestoreVolume(image)
}

// copyRandomSectors leaves out what follows segmentBytes, where the record that names the next segment is.
func (r *Replica) copyRandomSectors(destinationDisk vfs.FS, path string) error {
	source, err := r.disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	data, readErr := io.ReadAll(io.LimitReader(source, segmentBytes))
	destination, err := destinationDisk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err = errors.Join(readErr, source.Close(), err); err != nil {
		return err
	}
	for offset := 0; offset < len(data) && err == nil; offset += sectorBytes {
		if r.cluster.Random.IntN(2) == 0 {
			_, err = destination.WriteAt(data[offset:offset+sectorBytes], int64(offset))
		}
	}
	return errors.Join(err, destination.Sync(), destination.Close())
}
