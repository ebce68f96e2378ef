package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newStoredLog(location string, reader logReader) *storedLog {
	return &storedLog{logReader: reader, location: location, snapshots: make(map[uint64]func(context.Context, string) error)}
}

// unencryptedReader is the logReader of a backup with a Manifest.
type unencryptedReader struct {
	manifest  *Manifest
	directory string
}

func openUnencryptedLog(directory string) (*storedLog, error) {
	manifest, err := LoadManifest(directory)
	if err != nil {
		return nil, err
	}
	log := newStoredLog(directory, unencryptedReader{manifest, directory})
	if log.tail, err = manifest.removeTail(directory, manifest.Cluster); err != nil {
		return nil, err
	}
	log.clusterID, log.cluster, log.end = manifest.Cluster.ID, manifest.Cluster, logarchive.End{Position: manifest.Position, TimeMs: manifest.TimeMs}
	for snapshot := manifest.Snapshot; snapshot != nil; snapshot = snapshot.Previous {
		index, err := snapshot.loadIndex(directory)
		if err != nil {
			return nil, err
		}
		log.segments = append(log.segments, slices.DeleteFunc(index.Segments, func(r segment.Reference) bool { return slices.Contains(snapshot.LostSegments, r) })...)
		log.snapshots[snapshot.Position] = func(_ context.Context, path string) error {
			statePath, err := snapshot.verifyState(directory)
			if err != nil {
				return err
			}
			return vfs.Copy(vfs.Default, statePath, path)
		}
	}
	return log, nil
}

func (r unencryptedReader) scanRecords(_ context.Context, afterPosition uint64, handle func([]*fedfencev1.Record) error) error {
	for index, file := range r.manifest.Segments {
		if later := r.manifest.Segments[index+1:]; len(later) > 0 && later[0].FirstPosition <= afterPosition+1 {
			continue
		}
		if err := scanSegment(file.getPath(r.directory), file.Hash, func(records []*fedfencev1.Record) error {
			return handle(slices.DeleteFunc(records, func(record *fedfencev1.Record) bool { return record.GetPosition() <= afterPosition }))
		}); err != nil {
			return markAbsentFile(err)
		}
	}
	return nil
}

func (r unencryptedReader) readModel(_ context.Context, model modelReference) ([]byte, error) {
	data, err := readModel(r.directory, model)
	if err = markAbsentFile(err); isDamage(err) && r.manifest.isLost(model) {
		return nil, modelstore.ErrMissing
	}
	return data, err
}

func (r unencryptedReader) readSegment(_ context.Context, reference segment.Reference) ([]byte, error) {
	data, err := readSnapshotFile(r.directory, reference.Hash.String())
	return data, markAbsentFile(err)
}

func markAbsentFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return err
}

// encryptedReader is the logReader of a log archive or an encrypted backup.
type encryptedReader struct{ *logarchive.Reader }

func openEncryptedLog(ctx context.Context, location string, clusterID protocol.ClusterID, reader *logarchive.Reader) (_ *storedLog, err error) {
	log := newStoredLog(location, encryptedReader{reader})
	log.clusterID = clusterID
	if log.cluster, err = reader.ReadCluster(ctx); isDamage(err) {
		log.descriptionDamage = err
	} else if err != nil {
		return nil, err
	}
	if log.end, err = readEnd(ctx, reader); err != nil {
		return nil, err
	}
	if !reader.IsBackup() {
		log.archive = reader
	}
	if !reader.IsBackup() || !hasFile(getIndexPath(location, clusterID)) {
		return log, nil
	}
	index, err := loadBackupIndex(location, clusterID)
	if err != nil {
		return nil, fmt.Errorf("%w. If the file is corrupt, move it away: only a backup with snapshots needs it", err)
	}
	log.end.Position, log.clusterDirectory = max(log.end.Position, index.Position), index.ClusterDirectory
	for _, snapshot := range index.Snapshots {
		log.segments = append(log.segments, snapshot.Segments...)
		log.snapshots[snapshot.Position] = func(ctx context.Context, path string) error {
			return durable.WriteStream(path, fileMode, func(file io.Writer) error { return encryptedReader{reader}.copyChunks(ctx, snapshot.StateChunks, file) })
		}
	}
	return log, nil
}

// readEnd reads only the records after the heartbeat. With damage there, the end is not attached.
func readEnd(ctx context.Context, reader *logarchive.Reader) (logarchive.End, error) {
	end, err := reader.ScanRecords(ctx, math.MaxInt64, func([]*fedfencev1.Record) error { return nil })
	if !isDamage(err) {
		return end, err
	}
	ranges, err := reader.ListRanges(ctx)
	end.Position = end.Heartbeat.Position
	for _, object := range ranges {
		end.Position = max(end.Position, object.Last)
	}
	return end, err
}

func (r encryptedReader) copyChunks(ctx context.Context, hashes []string, file io.Writer) error {
	for _, hash := range hashes {
		chunk, err := r.ReadObject(ctx, getSnapshotObjectName(hash))
		if err == nil {
			_, err = file.Write(chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r encryptedReader) scanRecords(ctx context.Context, afterPosition uint64, handle func([]*fedfencev1.Record) error) error {
	_, err := r.ScanRecords(ctx, afterPosition, handle)
	return err
}

func (r encryptedReader) readModel(ctx context.Context, model modelReference) ([]byte, error) {
	data, err := r.ReadModel(ctx, model.hash)
	if errors.Is(err, logarchive.ErrLost) {
		return nil, modelstore.ErrMissing
	} else if err != nil {
		return nil, fmt.Errorf("%v: %w", model, err)
	}
	return data, nil
}

func (r encryptedReader) readSegment(ctx context.Context, reference segment.Reference) ([]byte, error) {
	return r.ReadObject(ctx, getSnapshotObjectName(reference.Hash.String()))
}
