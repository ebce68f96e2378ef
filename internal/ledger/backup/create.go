package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const lockName = "LOCK"

// updateManifest calls update with the manifest of the locked backup of cluster in directory, and then saves it.
func updateManifest(ctx context.Context, directory string, cluster *protocol.Cluster, update func(*Manifest) error) (*Manifest, error) {
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	manifest, err := LoadManifest(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		manifest = &Manifest{Cluster: cluster}
	case err != nil:
		return nil, err
	case manifest.Cluster.ID != cluster.ID:
		return nil, fmt.Errorf("%s is a backup of cluster %s, not of %s: name another directory", directory, manifest.Cluster.ID, cluster.ID)
	}
	manifest.Cluster = mergeTrust(cluster, manifest.Cluster)
	if err := update(manifest); err != nil {
		return nil, err
	}
	if err := manifest.Snapshot.verifyFiles(ctx, directory); err != nil {
		return nil, fmt.Errorf("backup lacks an intact file of its snapshot: keep %s, and back up to another directory: %w", directory, err)
	}
	return manifest, manifest.writeManifest(directory)
}

// rescanRecords reads all records, applies their rotations to m.Cluster, and returns their models.
func (m *Manifest) rescanRecords(ctx context.Context, directory string, startStage StartStage) ([]modelReference, error) {
	index, err := m.Snapshot.loadIndex(directory)
	if err != nil {
		return nil, err
	}
	trust := recordedTrust{index.RevokedNames, index.CheckpointKeys}
	models, err := m.scanRecords(ctx, directory, startStage, m.Snapshot.selectLaterRecords(func(records []*fedfencev1.Record) error {
		for _, record := range records {
			if record.GetCommand().GetLogArchiveEvent().GetKind() == fedfencev1.LogArchiveEvent_KIND_DETACHED {
				m.DetachmentPosition = record.GetPosition()
			}
		}
		return trust.addRecords(records)
	}))
	return models, cmp.Or(err, trust.updateCluster(m.Cluster))
}

// lockDirectory refuses a directory with other content, and deletes the incomplete files of an interrupted run.
func lockDirectory(directory string) (io.Closer, error) {
	if err := durable.MkdirAll(directory, directoryMode); err != nil {
		return nil, err
	}
	names, err := durable.ListNames(directory)
	if err != nil {
		return nil, err
	}
	if len(names) > 0 && !slices.Contains(names, lockName) && !slices.Contains(names, manifestName) {
		return nil, fmt.Errorf("%s is neither empty nor a backup: name another directory", directory)
	}
	lock, err := durablevfs.GetSystemFS(directory).Lock(filepath.Join(directory, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another backup may be using: %w", directory, err)
	}
	err = errors.Join(durable.MkdirAll(filepath.Join(directory, recordDirectoryName), directoryMode), os.RemoveAll(filepath.Join(directory, replicaCopyName)))
	for _, subdirectory := range []string{filepath.Join(directory, recordDirectoryName), getSnapshotPath(directory, ""), filepath.Join(directory, "models")} {
		err = errors.Join(err, removeTemporaryFiles(subdirectory))
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// removeTemporaryFiles deletes the unfinished writes below directory, which may be missing.
func removeTemporaryFiles(directory string) error {
	return fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, walkErr error) error {
		if walkErr == nil && !entry.IsDir() && durable.IsTemporary(path) {
			return os.Remove(filepath.Join(directory, path))
		}
		return nil // The run reports a directory that it needs and cannot read.
	})
}

// setLastRecord takes nil for an empty backup.
func (m *Manifest) setLastRecord(record *fedfencev1.Record) error {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	hash := sha256.Sum256(data)
	m.Position, m.TimeMs, m.LastRecordHash = record.GetPosition(), record.GetTimeMs(), hex.EncodeToString(hash[:])
	return err
}

// addRecords writes the records of origin that the backup lacks, and passes each to observe. The export begins with the record at
// sharedPosition, which shows that both have one ledger. That is m.Position, unless origin ends before it.
func (m *Manifest) addRecords(ctx context.Context, directory string, origin source, sharedPosition uint64, observe func(*fedfencev1.Record)) error {
	shared, err := m.readRecord(directory, sharedPosition)
	if err != nil || shared.GetPosition() != sharedPosition {
		return err // origin may end in a gap of the backup.
	}
	errDiverged := newDivergenceError(directory, m.Position)
	err = m.writeSegment(directory, Segment{FirstPosition: m.Position + 1}, func(write func(*fedfencev1.Record) error) error {
		isConfirmed := sharedPosition == 0
		err := origin.exportRecords(ctx, max(sharedPosition, 1)-1, func(record *fedfencev1.Record) error {
			if isConfirmed {
				observe(record)
				return write(record)
			}
			// The encoding of a record depends on the fields that a build knows, so bytes cannot be compared.
			if isConfirmed = proto.Equal(record, shared); !isConfirmed {
				return errDiverged
			}
			return nil
		})
		if err == nil && !isConfirmed {
			return errDiverged
		}
		return err
	})
	if errors.Is(err, errRecordsLost) {
		return m.addSnapshot(ctx, directory, origin)
	}
	return err
}

func newDivergenceError(directory string, position uint64) error {
	return fmt.Errorf("the ledger lacks the last record of the backup, at position %d: keep %s, and back up to another directory", position, directory)
}

// writeSegment appends a segment with the records of export. Only a tail is kept if it is empty: its LastEntry supersedes older tails.
func (m *Manifest) writeSegment(directory string, added Segment, export func(write func(*fedfencev1.Record) error) error) error {
	var last *fedfencev1.Record
	var exportErr error
	digest := sha256.New()
	err := durable.WriteStream(added.getPath(directory), fileMode, func(file io.Writer) error {
		writer := bufio.NewWriterSize(io.MultiWriter(file, digest), bufferBytes)
		exportErr = export(func(record *fedfencev1.Record) error {
			last = record
			_, err := protodelim.MarshalTo(writer, record)
			return err
		})
		return errors.Join(exportErr, writer.Flush())
	})
	if err != nil {
		return cmp.Or(exportErr, err)
	}
	if last == nil && added.LastEntry == nil {
		return os.Remove(added.getPath(directory))
	}
	added.Hash = hex.EncodeToString(digest.Sum(nil))
	if m.Segments = append(m.Segments, added); last == nil {
		return nil
	}
	return m.setLastRecord(last)
}
