package statemachine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// A chunk of a MANIFEST has a checksum, a size, a type and the payload. Two types begin a record.
const (
	chunkTypeOffset = 6
	fullChunkType   = 1
	firstChunkType  = 2
)

// findStoreDirectory returns the directory of the current store, or "" if the ledger has none.
func findStoreDirectory(fileSystem vfs.FS, ledgerDirectory string) (string, error) {
	name, err := atomicfs.ReadMarker(fileSystem, ledgerDirectory, markerName)
	if errors.Is(err, fs.ErrNotExist) || err == nil && name == "" {
		return "", nil
	}
	return fileSystem.PathJoin(ledgerDirectory, name), err
}

// ReadStoredState returns the state that Open would load, or the zero value if there is none. Unlike Open, it
// deletes no file. options.FS and options.Logger must be set.
func ReadStoredState(options Options) (State, error) {
	directory, err := findStoreDirectory(options.FS, options.Directory)
	if err != nil || directory == "" {
		return State{}, err
	}
	state, err := readDatabaseState(options, directory, func(error) {})
	if err != nil {
		return State{}, fmt.Errorf("read ledger in %s: %w", directory, err)
	}
	return state, nil
}

// readDatabaseState opens the database in directory read-only.
func readDatabaseState(options Options, directory string, onCorruption func(error)) (State, error) {
	pebbleOptions := newPebbleOptions(options, onCorruption)
	pebbleOptions.ReadOnly = true
	db, err := pebble.Open(directory, pebbleOptions)
	if err != nil {
		return State{}, classifyOpenError(err)
	}
	state, err := readState(db)
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %w", schema.ErrCorrupt, err)
	}
	return state, errors.Join(err, db.Close())
}

// VerifyManifest finds the damage that Pebble takes for the end of the MANIFEST. Each record is synced
// before the next is written, so an invalid record is a torn write only if no valid one follows it.
func VerifyManifest(fileSystem vfs.FS, ledgerDirectory string) error {
	directory, err := findStoreDirectory(fileSystem, ledgerDirectory)
	if err != nil || directory == "" {
		return err
	}
	name, err := atomicfs.ReadMarker(fileSystem, directory, "manifest")
	if err != nil {
		return classifyOpenError(err)
	} else if name == "" {
		return fmt.Errorf("%w: %s has no marker file that names a MANIFEST", schema.ErrCorrupt, directory)
	}
	path := fileSystem.PathJoin(directory, name)
	file, err := fileSystem.Open(path)
	if err != nil {
		return classifyOpenError(err)
	}
	data, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	endOffset := findManifestEnd(data)
	for offset := endOffset + 1; offset+chunkTypeOffset < len(data); offset++ {
		if chunkType := data[offset+chunkTypeOffset]; chunkType != fullChunkType && chunkType != firstChunkType {
			continue
		}
		if _, err := record.NewReader(bytes.NewReader(data[offset:]), 0).Next(); err == nil {
			return fmt.Errorf("%w: %s has an invalid record at offset %d and a valid one at offset %d", schema.ErrCorrupt, path, endOffset, offset)
		}
	}
	return nil
}

// findManifestEnd returns the offset of the first invalid record, or that of the end of data.
func findManifestEnd(data []byte) int {
	const blockBytes = 32 << 10
	for records := record.NewReader(bytes.NewReader(data), 0); ; {
		offset := int(records.Offset())
		// The end of a block is padding if no chunk header fits there.
		if remainingBytes := blockBytes - offset%blockBytes; remainingBytes <= chunkTypeOffset {
			offset += remainingBytes
		}
		payload, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, payload)
		}
		if err != nil {
			return offset
		}
	}
}
