package localcluster

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
)

const maxLogTailBytes = 64 << 10

// GetLogPath returns the file in a cluster directory to which all incarnations of a node append their output.
func GetLogPath(directory, name string) string { return filepath.Join(directory, "logs", name+".log") }

// GetLogPath returns the GetLogPath of a node of this cluster.
func (c *Cluster) GetLogPath(name string) string { return GetLogPath(c.Directory, name) }

// ReadLogTail returns at most the last lineCount lines of a log, or the reason that it is unreadable.
func ReadLogTail(path string, lineCount int) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	size, seekErr := file.Seek(0, io.SeekEnd)
	tail, readErr := io.ReadAll(io.NewSectionReader(file, max(0, size-maxLogTailBytes), maxLogTailBytes))
	if err := errors.Join(seekErr, readErr); err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimRight(string(tail), "\n"), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}
