package backup

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// storedLog is one cluster's committed history in a log archive or a backup.
type storedLog struct {
	logReader
	location  string
	clusterID protocol.ClusterID
	// cluster is nil, and descriptionDamage set, if the log has no intact description. selectCluster supplies one for the logs that it keeps.
	cluster           *protocol.Cluster
	descriptionDamage error
	// end is what the log once reached, whether or not its files are intact.
	end logarchive.End
	// snapshots write a state to a path, by its position.
	snapshots map[uint64]func(ctx context.Context, path string) error
	// segments are those that were stored with the snapshots.
	segments []segment.Reference
	// tail has the uncommitted records of an unencrypted backup, or is nil.
	tail *logTail
	// archive is nil for a backup.
	archive *logarchive.Reader
	// clusterDirectory is that of the backup's last run, if it is known.
	clusterDirectory string

	// isMerged is set once the log has no further record to add. Until then, recordDamage is the reason.
	isMerged     bool
	recordDamage error
}

// logReader reads one format. An error that satisfies isDamage proves that the log lacks an intact copy. Any other proves nothing.
type logReader interface {
	// scanRecords passes the consecutive records after afterPosition to handle.
	scanRecords(ctx context.Context, afterPosition uint64, handle func([]*fedfencev1.Record) error) error
	// readModel returns modelstore.ErrMissing for a model that was lost before the log was written.
	readModel(ctx context.Context, model modelReference) ([]byte, error)
	readSegment(ctx context.Context, reference segment.Reference) ([]byte, error)
}

func isDamage(err error) bool { return logarchive.IsAbsentOrDamaged(err) || errors.Is(err, errDamaged) }

// logSet merges stored logs. Each one supplies what the others lack.
type logSet struct {
	logs []*storedLog
	// damageByHash maps the hexadecimal hash of a model or segment to the error of a log that should have it.
	damageByHash sync.Map
}

// snapshotOrigin is one snapshot, with the segments of all logs.
type snapshotOrigin struct {
	*logSet
	writeState func(ctx context.Context, path string) error
}

func (o snapshotOrigin) exportState(ctx context.Context, path string) error {
	return o.writeState(ctx, path)
}

// addLogs adds all that the logs hold. It uses a snapshot only where no log has the next record.
func (m *Manifest) addLogs(ctx context.Context, directory string, set *logSet, startStage StartStage) error {
	tail, err := m.removeTail(directory, set.logs[0].cluster)
	advance := startStage("records", -1)
	for err == nil {
		startPosition := m.Position
		for _, log := range set.logs {
			if err := m.addLogRecords(ctx, directory, log, advance); err != nil {
				return fmt.Errorf("read %s: %w", log.location, err)
			}
		}
		if m.Position == startPosition {
			origin := set.findSnapshotAfter(m.Position)
			if origin.writeState == nil {
				break
			}
			err = m.addSnapshot(ctx, directory, origin)
		}
	}
	tails := []*logTail{tail}
	for _, log := range set.logs {
		tails = append(tails, log.tail)
	}
	if err == nil && cmp.Or(tails...) != nil {
		err = m.addLatestTail(ctx, directory, tails...)
	}
	if err == nil {
		err = m.recoverSegments(ctx, directory, set.fetchSegment)
	}
	if err != nil {
		return err
	}
	models, err := m.rescanRecords(ctx, directory, startStage)
	if err = cmp.Or(err, m.newCandidateStore(directory, models).resolveCandidates()); err != nil {
		return err
	}
	return m.addModels(ctx, directory, set, models, startStage("models", len(models)))
}

func (m *Manifest) addLogRecords(ctx context.Context, directory string, log *storedLog, advance func(int)) error {
	if log.isMerged {
		return nil
	}
	shared, err := m.readRecord(directory, min(m.Position, log.end.Position))
	if err != nil {
		return err
	}
	err = m.writeSegment(directory, Segment{FirstPosition: m.Position + 1}, func(write func(*fedfencev1.Record) error) error {
		lastPosition := m.Position
		addBatch := func(records []*fedfencev1.Record) (err error) {
			for ; err == nil && len(records) > 0; records = records[1:] {
				if position := records[0].GetPosition(); position == lastPosition+1 {
					lastPosition, err = position, write(records[0])
					advance(1)
				} else if position == shared.GetPosition() && !proto.Equal(records[0], shared) {
					err = fmt.Errorf("its record at position %d differs from that of another source: omit the source of the wrong history", position)
				}
			}
			return cmp.Or(err, context.Cause(ctx))
		}
		err := log.scanRecords(ctx, cmp.Or(shared.GetPosition(), m.Position+1)-1, addBatch)
		if isDamage(err) && shared != nil && lastPosition == m.Position {
			err = log.scanRecords(ctx, m.Position, addBatch) // The log may lack only the shared record.
		}
		if isDamage(err) {
			log.recordDamage, err = err, nil
		}
		return err
	})
	log.isMerged = m.Position >= log.end.Position
	return err
}

// findSnapshotAfter returns the earliest such snapshot, or an origin without writeState.
func (s *logSet) findSnapshotAfter(afterPosition uint64) snapshotOrigin {
	origin, earliestPosition := snapshotOrigin{logSet: s}, uint64(0)
	for _, log := range s.logs {
		for position, writeState := range log.snapshots {
			if position > afterPosition && (origin.writeState == nil || position < earliestPosition) {
				origin.writeState, earliestPosition = writeState, position
			}
		}
	}
	return origin
}

// readAnyCopy returns errAbsent only if every log is known to lack the file. isExpected reports whether a log should have it.
func (s *logSet) readAnyCopy(hash string, errAbsent error, isExpected func(*storedLog) bool, read func(*storedLog) ([]byte, error)) ([]byte, error) {
	cause := errAbsent
	for _, log := range s.logs {
		switch data, err := read(log); {
		case err == nil:
			return data, nil
		case isDamage(err) && isExpected(log):
			s.damageByHash.Store(hash, err)
		case !isDamage(err) && !errors.Is(err, modelstore.ErrMissing):
			cause = err
		}
	}
	return nil, cause
}

func (s *logSet) fetchModel(ctx context.Context, model modelReference) ([]byte, error) {
	return s.readAnyCopy(hex.EncodeToString(model.hash[:]), modelstore.ErrMissing,
		func(log *storedLog) bool {
			return model.position <= log.end.Position && model.publishTimeMs <= log.end.TimeMs
		},
		func(log *storedLog) ([]byte, error) { return log.readModel(ctx, model) })
}

func (s *logSet) fetchSegment(ctx context.Context, reference segment.Reference) ([]byte, error) {
	return s.readAnyCopy(reference.Hash.String(), fs.ErrNotExist,
		func(log *storedLog) bool { return slices.Contains(log.segments, reference) },
		func(log *storedLog) ([]byte, error) { return log.readSegment(ctx, reference) })
}

// findDamage returns the first damage of a log that leaves merged without a record, model or segment.
func (s *logSet) findDamage(merged *Manifest) error {
	for _, log := range s.logs {
		if log.end.Position > merged.Position {
			return errors.Join(fmt.Errorf("%s reached position %d, but no source has the record at position %d", log.location, log.end.Position, merged.Position+1), log.recordDamage)
		}
	}
	lostHashes := slices.Clone(merged.LostModels)
	if merged.Snapshot != nil {
		for _, reference := range merged.Snapshot.LostSegments {
			lostHashes = append(lostHashes, reference.Hash.String())
		}
	}
	for _, hash := range lostHashes {
		if err, found := s.damageByHash.Load(hash); found {
			return err.(error)
		}
	}
	return nil
}
