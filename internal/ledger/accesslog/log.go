// Package accesslog stores who read what at one replica, as JSON lines in numbered files.
//
// Each role has a Log with its own size limit, so that no reader can displace the entries of another role.
package accesslog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
)

const (
	// fileCount files share a Log's size limit. The oldest is deleted when another begins.
	fileCount = 32
	// fileNameFormat has the format version and the file's number, from 1.
	fileNameFormat = "v1-%010d.jsonl"
	// maxBufferBytes bounds the entries that wait for a slow disk.
	maxBufferBytes = 8 << 20
)

var errBufferFull = errors.New("the access log's buffer is full")

// Log is one directory of entries. It is safe for concurrent use.
type Log struct {
	directory    string
	maxFileBytes int64
	isShared     bool

	bufferMutex sync.Mutex
	buffer      []byte

	// syncMutex precedes fileMutex. It makes SyncEntries wait for an fsync that another call has begun.
	syncMutex sync.Mutex

	// fileMutex precedes bufferMutex. file is nil before the first write and after a failed one.
	fileMutex  sync.Mutex
	file       *os.File
	fileBytes  int64
	isUnsynced bool
}

// New returns a log of about maxBytes in directory. It touches the disk only once it has an entry.
func New(directory string, maxBytes int64) *Log {
	return &Log{directory: directory, maxFileBytes: maxBytes / fileCount}
}

// AppendEntry buffers an entry, and never waits for the disk.
func (l *Log) AppendEntry(entry *fedfencev1.Access) error {
	line, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(entry)
	if err != nil {
		return err
	}
	l.bufferMutex.Lock()
	defer l.bufferMutex.Unlock()
	if len(l.buffer) >= maxBufferBytes {
		return errBufferFull
	}
	l.buffer = append(append(l.buffer, line...), '\n')
	return nil
}

// WriteEntries passes all earlier entries to the operating system, where they survive a crash of the process.
// After an error they stay in the buffer.
func (l *Log) WriteEntries() error {
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	l.bufferMutex.Lock()
	lines := l.buffer
	l.bufferMutex.Unlock()
	writtenBytes, err := l.writeLines(lines)
	l.bufferMutex.Lock()
	defer l.bufferMutex.Unlock()
	l.buffer = l.buffer[:copy(l.buffer, l.buffer[writtenBytes:])]
	return err
}

// writeLines returns the size of the lines that it wrote whole.
func (l *Log) writeLines(lines []byte) (writtenBytes int, err error) {
	for writtenBytes < len(lines) {
		if l.file == nil || l.fileBytes >= l.maxFileBytes {
			if err := errors.Join(l.closeFile(), l.openFile()); err != nil {
				return writtenBytes, err
			}
		}
		chunk := lines[writtenBytes:]
		if freeBytes := int(max(l.maxFileBytes-l.fileBytes, 0)); freeBytes < len(chunk) {
			chunk = chunk[:freeBytes+bytes.IndexByte(chunk[freeBytes:], '\n')+1]
		}
		count, err := l.file.Write(chunk)
		l.fileBytes, l.isUnsynced = l.fileBytes+int64(count), true
		writtenBytes += bytes.LastIndexByte(chunk[:count], '\n') + 1
		if err != nil {
			return writtenBytes, errors.Join(err, l.closeFile())
		}
	}
	return writtenBytes, nil
}

// SyncEntries makes all earlier entries survive a power loss. It does not block WriteEntries meanwhile.
func (l *Log) SyncEntries() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if err := l.WriteEntries(); err != nil {
		return err
	}
	l.fileMutex.Lock()
	file, isUnsynced := l.file, l.isUnsynced
	l.isUnsynced = false
	l.fileMutex.Unlock()
	if file == nil || !isUnsynced {
		return nil
	}
	if err := file.Sync(); err != nil && !errors.Is(err, os.ErrClosed) { // closeFile syncs too.
		l.fileMutex.Lock()
		defer l.fileMutex.Unlock()
		l.isUnsynced = true
		return err
	}
	return nil
}

// Close syncs the entries and closes the file.
func (l *Log) Close() error {
	err := l.WriteEntries()
	l.fileMutex.Lock()
	defer l.fileMutex.Unlock()
	return errors.Join(err, l.closeFile())
}

func (l *Log) closeFile() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return errors.Join(file.Sync(), file.Close())
}

// openFile continues the last file, or begins the next if that is full.
func (l *Log) openFile() error {
	numbers, err := l.ListFileNumbers()
	retainedNumber, retainedErr := l.findRetainedNumber()
	if err = errors.Join(err, retainedErr, durable.MkdirAll(l.directory, 0o700)); err != nil {
		return err
	}
	// An operator may have removed the numbered files.
	number := slices.Max(append(numbers, retainedNumber+1))
	if info, err := os.Stat(l.getPath(number)); err == nil && info.Size() >= l.maxFileBytes {
		number++
	}
	for _, earlier := range numbers {
		if err == nil && earlier+fileCount <= number {
			err = l.deleteFile(earlier)
		}
	}
	if err != nil {
		return err
	}
	if l.file, err = durable.OpenFile(l.getPath(number), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
		return err
	}
	if err := errors.Join(l.endLastLine(), durable.SyncDirectory(l.directory)); err != nil {
		return errors.Join(err, l.closeFile())
	}
	return nil
}

// endLastLine sets fileBytes, and keeps a line that a crash cut short from damaging the next.
func (l *Log) endLastLine() (err error) {
	if l.fileBytes, err = l.file.Seek(0, io.SeekEnd); err != nil || l.fileBytes == 0 {
		return err
	}
	last := make([]byte, 1)
	if _, err = l.file.ReadAt(last, l.fileBytes-1); err == nil && last[0] != '\n' {
		_, err = l.file.WriteString("\n")
		l.fileBytes++
	}
	return err
}

func (l *Log) getPath(number uint64) string {
	return filepath.Join(l.directory, fmt.Sprintf(fileNameFormat, number))
}

// ListFileNumbers returns them in ascending order.
func (l *Log) ListFileNumbers() ([]uint64, error) { return l.listNumbers(fileNameFormat) }

func (l *Log) listNumbers(nameFormat string) (numbers []uint64, err error) {
	entries, err := os.ReadDir(l.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		var number uint64
		if _, err := fmt.Sscanf(entry.Name(), nameFormat, &number); err == nil && entry.Name() == fmt.Sprintf(nameFormat, number) {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}
