package server

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// tallyFile lets the next process count the updates that a failure of all aggregators has lost. It holds a CRC-32, a size-delimited
// MirrorBatch without copies, and then stale bytes. It is overwritten in place, because ext4 flushes a renamed or truncated file.
const tallyFile = "tallies"

// sleepUntilSave sleeps until the next of the periodic writes of files, which are a second apart. A blocking system call makes the
// runtime's monitor thread wake every 20 µs until the process is idle, so the writes are between two heartbeats, and not with them.
func sleepUntilSave(ctx context.Context) error {
	const offset = view.HeartbeatInterval / 2
	return timeutil.Sleep(ctx, time.Until(timeutil.GetNextMultiple(time.Now().Add(-offset), time.Second).Add(offset)))
}

// runTallySaves saves the tallies of the open rounds after each change until ctx ends, and then once more.
func (s *server) runTallySaves(ctx context.Context) {
	var savedSizes map[mirror.RoundKey]int
	for isLast := false; !isLast; {
		isLast = sleepUntilSave(ctx) != nil
		// Until the view is fresh, the file's own tallies have not been adopted.
		if _, isFresh := s.view.GetTime(time.Now()); !isFresh && savedSizes == nil {
			continue
		}
		saved, sizes := new(fedfencev1.MirrorBatch), make(map[mirror.RoundKey]int)
		for _, key := range mirror.ListOpenRounds(s.view) {
			entries := s.aggregator.GetTallyEntries(key, 0)
			saved.Tallies, sizes[key] = append(saved.Tallies, &fedfencev1.TallyChanges{StudyId: key.StudyID, Round: key.Number, Entries: entries}), len(entries)
		}
		if maps.Equal(sizes, savedSizes) {
			continue
		}
		savedSizes = sizes
		if err := s.files.saveTallies(saved); err != nil {
			s.config.Logger.Warn("tallies not saved", "error", err)
		}
	}
}

func (f *stateFiles) saveTallies(saved *fedfencev1.MirrorBatch) error {
	message, err := proto.Marshal(saved)
	if err != nil {
		return err
	}
	file, err := durable.OpenFile(filepath.Join(f.directory, tallyFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(protowire.AppendBytes(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(message)), message))
	return errors.Join(err, file.Close())
}

// restoreTallies makes this process the mirror of its predecessor, whose tallies it then adopts.
func (s *server) restoreTallies(data []byte) error {
	message, size := protowire.ConsumeBytes(data[min(crc32.Size, len(data)):])
	if size < 0 || crc32.ChecksumIEEE(message) != binary.BigEndian.Uint32(data) {
		return fmt.Errorf("the checksum of %d bytes does not match", len(data))
	}
	saved := new(fedfencev1.MirrorBatch)
	if err := proto.Unmarshal(message, saved); err != nil {
		return err
	}
	_, err := s.aggregator.GetReplicator().ReceiveBatch(s.config.Name, &fedfencev1.MirrorBatch{Tallies: saved.GetTallies()}, nil)
	return err
}
