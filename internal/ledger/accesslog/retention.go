package accesslog

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
)

const (
	// retainedNameFormat has the number of the last deleted file. A shipper of the numbered files does not match it.
	retainedNameFormat = "v1-%010d.retained"
	// The retained file is at most retainedFileCount times as large as a numbered one.
	retainedFileCount = 4
	// originFormat precedes each retained line. It has the file number and the offset that the line had, so a cursor outlasts a rotation.
	originFormat = "%010d:%012d "
	originBytes  = 24
)

// NewShared is New for a role with several readers. It also keeps the newest entries of each reader from the files
// that it deletes, in an eighth of maxBytes that the readers share equally. So no reader can displace another's share.
func NewShared(directory string, maxBytes int64) *Log {
	log := New(directory, maxBytes)
	log.isShared = true
	return log
}

func (l *Log) getRetainedPath(number uint64) string {
	return filepath.Join(l.directory, fmt.Sprintf(retainedNameFormat, number))
}

// findRetainedNumber returns the number of the latest retained file, or 0.
func (l *Log) findRetainedNumber() (uint64, error) {
	numbers, err := l.listNumbers(retainedNameFormat)
	return slices.Max(append(numbers, 0)), err
}

// deleteFile requires number to be the oldest. A repetition after a crash retains no entry twice.
func (l *Log) deleteFile(number uint64) error {
	retainedNumbers, err := l.listNumbers(retainedNameFormat)
	previousNumber := slices.Max(append(retainedNumbers, 0))
	if err == nil && l.isShared && previousNumber < number {
		err = l.retainEntries(previousNumber, number)
	}
	if err != nil {
		return err
	}
	for _, retainedNumber := range retainedNumbers {
		if retainedNumber < number {
			err = errors.Join(err, os.Remove(l.getRetainedPath(retainedNumber)))
		}
	}
	return errors.Join(err, os.Remove(l.getPath(number)))
}

// retainEntries writes the retained file of number, from that of previousNumber and the numbered file.
func (l *Log) retainEntries(previousNumber, number uint64) error {
	var data []byte
	lines, err := os.ReadFile(l.getPath(number))
	if err == nil && previousNumber > 0 {
		data, err = os.ReadFile(l.getRetainedPath(previousNumber))
	}
	if err != nil {
		return err
	}
	offset := 0
	for line := range bytes.Lines(lines) {
		data = append(fmt.Appendf(data, originFormat, number, offset), line...)
		offset += len(line)
	}
	return durable.WriteFile(l.getRetainedPath(number), selectFairShares(data, int(retainedFileCount*l.maxFileBytes)), 0o600)
}

// selectFairShares returns at most maxBytes of the whole lines in data. It drops the oldest lines of the readers who have the most.
func selectFairShares(data []byte, maxBytes int) (selected []byte) {
	data = data[:bytes.LastIndexByte(data, '\n')+1]
	bytesByReader := make(map[string]int)
	for line := range bytes.Lines(data) {
		bytesByReader[parseReader(line)] += len(line)
	}
	sizes, shareBytes := slices.Sorted(maps.Values(bytesByReader)), 0
	for index, sizeBytes := range sizes {
		if shareBytes = maxBytes / (len(sizes) - index); sizeBytes > shareBytes {
			break
		}
		maxBytes -= sizeBytes
	}
	for line := range bytes.Lines(data) {
		if reader := parseReader(line); bytesByReader[reader] > shareBytes {
			bytesByReader[reader] -= len(line)
		} else {
			selected = append(selected, line...)
		}
	}
	return selected
}

// parseReader returns "" for a damaged line. It searches for the field, because parsing every line would delay reads for seconds.
// No other field has text that a caller chooses.
func parseReader(line []byte) string {
	_, rest, _ := bytes.Cut(line, []byte(`"reader":`))
	_, rest, _ = bytes.Cut(rest, []byte(`"`))
	reader, _, _ := bytes.Cut(rest, []byte(`"`))
	return string(reader)
}
