package accesslog

import (
	"bytes"
	"io"
	"os"
)

// ReadLines returns the whole lines among maxBytes from offset in one file. They are durable when it returns.
func (l *Log) ReadLines(fileNumber, offset uint64, maxBytes int64) ([]byte, error) {
	file, err := os.Open(l.getPath(fileNumber))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, int64(offset), maxBytes))
	if err != nil || len(data) == 0 {
		return nil, err
	}
	return data[:bytes.LastIndexByte(data, '\n')+1], l.SyncEntries()
}
