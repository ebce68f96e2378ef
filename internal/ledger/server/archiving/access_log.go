package archiving

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/accesslog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
)

const (
	// After maxAccessPartCount writes, one object replaces them.
	maxAccessPartCount = 256
	maxAccessPartBytes = 8 << 20
	maxAccessLineBytes = 64 << 10
)

// accessLogCopier copies the node's access logs. After an error it must be discarded, because the archive may have changed.
type accessLogCopier struct {
	*Archiver
	writer *logarchive.Writer
	files  map[accessFileKey]*accessFile
}

type accessFileKey struct {
	role   string
	number uint64
}

type accessFile struct {
	logarchive.AccessFile
	// The archive has the bytes before endOffset, those from mergedOffset in partCount objects.
	mergedOffset, endOffset uint64
	partCount               int
	// isComplete is set once the archive has all of a file that no longer grows.
	isComplete bool
}

func (c *accessLogCopier) copyLogs(ctx context.Context) (err error) {
	if c.writer == nil {
		// Only the leader creates the archive, so that it notices one that was emptied.
		if c.writer, err = c.archive.OpenExistingWriter(ctx, c.key); err != nil {
			return err
		}
		c.files = make(map[accessFileKey]*accessFile)
	}
	for role, log := range c.config.AccessLogs {
		_ = log.WriteEntries() // The server reports a failure, and the earlier entries are still copied.
		numbers, err := log.ListFileNumbers()
		for index := 0; index < len(numbers) && err == nil; index++ {
			err = c.copyFile(ctx, log, accessFileKey{role, numbers[index]}, index+1 < len(numbers))
		}
		if err != nil {
			return fmt.Errorf("copy the access log of role %s: %w", role, err)
		}
		maps.DeleteFunc(c.files, func(key accessFileKey, _ *accessFile) bool {
			return key.role == role && !slices.Contains(numbers, key.number)
		})
	}
	return nil
}

// openFile returns nil if the file has no line yet.
func (c *accessLogCopier) openFile(ctx context.Context, log *accesslog.Log, key accessFileKey) (*accessFile, error) {
	if file := c.files[key]; file != nil {
		return file, nil
	}
	lines, err := log.ReadLines(key.number, 0, maxAccessLineBytes)
	if err != nil || len(lines) == 0 {
		return nil, err
	}
	// Numbers begin again on a new disk, and the time of the first intact entry tells such files apart.
	first := new(fedfencev1.Access)
	for line := range bytes.Lines(lines) {
		if (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(line, first) == nil {
			break
		}
	}
	file := &accessFile{AccessFile: logarchive.AccessFile{Node: c.config.Node.Name, Role: key.role, ID: fmt.Sprintf("%016d-%010d", first.GetTimeMs(), key.number)}}
	ranges, err := c.archive.ListAccessRanges(ctx, file.AccessFile)
	file.endOffset = logarchive.FindEnd(ranges, 0)
	file.mergedOffset, c.files[key] = file.endOffset, file
	return file, err
}

func (c *accessLogCopier) copyFile(ctx context.Context, log *accesslog.Log, key accessFileKey, hasSuccessor bool) error {
	file, err := c.openFile(ctx, log, key)
	if err != nil || file == nil || file.isComplete {
		return err
	}
	for {
		lines, err := log.ReadLines(key.number, file.endOffset, maxAccessPartBytes)
		if err != nil || len(lines) == 0 {
			file.isComplete = hasSuccessor
			return err
		}
		if err := c.writer.WriteAccessLog(ctx, file.AccessFile, file.endOffset, lines); err != nil {
			return err
		}
		file.endOffset += uint64(len(lines))
		if file.partCount++; file.partCount >= maxAccessPartCount {
			if err := c.mergeParts(ctx, log, key, file); err != nil {
				return err
			}
		}
	}
}

func (c *accessLogCopier) mergeParts(ctx context.Context, log *accesslog.Log, key accessFileKey, file *accessFile) error {
	lines, err := log.ReadLines(key.number, file.mergedOffset, int64(min(file.endOffset-file.mergedOffset, maxAccessPartBytes)))
	if err == nil {
		err = c.writer.WriteAccessLog(ctx, file.AccessFile, file.mergedOffset, lines)
	}
	if err != nil {
		return err
	}
	file.mergedOffset, file.partCount = file.endOffset, 0
	ranges, err := c.archive.ListAccessRanges(ctx, file.AccessFile)
	cover, endOffset := logarchive.SelectCover(ranges, 0), logarchive.FindEnd(ranges, 0)
	// Parts that cannot be deleted only take space.
	_ = c.deleteRanges(ctx, slices.DeleteFunc(ranges, func(part logarchive.Range) bool { return part.Last > endOffset || slices.Contains(cover, part) }))
	return err
}
