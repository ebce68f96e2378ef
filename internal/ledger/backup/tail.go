package backup

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// EntryID names an entry of a Raft log.
type EntryID struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// logTail has the records of a replica beyond its commit index. A leader acknowledges an entry before
// any follower learns that it is committed, so they may be acknowledged. A later leader may also have replaced them.
type logTail struct {
	lastEntry         EntryID
	committedPosition uint64
	records           []*fedfencev1.Record
}

func (t *logTail) exportRecords(_ context.Context, afterPosition uint64, handle func(*fedfencev1.Record) error) error {
	for _, record := range t.records[afterPosition-t.committedPosition:] {
		if err := handle(record); err != nil {
			return err
		}
	}
	return nil
}

// continuesRecord reports whether the tail's log has record, which must be committed, and not before t.committedPosition.
func (t *logTail) continuesRecord(record *fedfencev1.Record) bool {
	count := record.GetPosition() - t.committedPosition
	return count == 0 || count <= uint64(len(t.records)) && proto.Equal(t.records[count-1], record)
}

// removeTail leaves only committed records in the manifest. It returns nil if there was no tail.
// The tail's file stays, so the stored manifest remains valid, and no record is ever deleted.
func (m *Manifest) removeTail(directory string, cluster *protocol.Cluster) (*logTail, error) {
	index := len(m.Segments) - 1
	if index < 0 || m.Segments[index].LastEntry == nil {
		return nil, nil
	}
	removed := m.Segments[index]
	tail := &logTail{lastEntry: *removed.LastEntry, committedPosition: removed.FirstPosition - 1}
	err := scanSegment(removed.getPath(directory), removed.Hash, func(batch []*fedfencev1.Record) error {
		tail.records = append(tail.records, batch...)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if m.Segments = m.Segments[:index]; slices.ContainsFunc(tail.records, isRotation) {
		m.Cluster = new(*cluster) // The rotation may never have been committed. rescanRecords applies those that remain.
	}
	last, err := m.readRecord(directory, tail.committedPosition)
	return tail, cmp.Or(err, m.setLastRecord(last))
}

// addLatestTail adds the tail whose log would win a Raft election, among those that
// have every committed record of the backup. Elements of tails may be nil.
func (m *Manifest) addLatestTail(ctx context.Context, directory string, tails ...*logTail) error {
	last, err := m.readRecord(directory, m.Position)
	if err != nil {
		return err
	}
	if tails = slices.DeleteFunc(tails, func(tail *logTail) bool { return tail == nil || !tail.continuesRecord(last) }); len(tails) == 0 {
		return nil
	}
	latest := slices.MaxFunc(tails, func(a, b *logTail) int {
		return cmp.Or(cmp.Compare(a.lastEntry.Term, b.lastEntry.Term), cmp.Compare(a.lastEntry.Index, b.lastEntry.Index))
	})
	return m.writeSegment(directory, Segment{FirstPosition: m.Position + 1, LastEntry: &latest.lastEntry}, func(write func(*fedfencev1.Record) error) error {
		return latest.exportRecords(ctx, m.Position, write)
	})
}
