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
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	lockName = "LOCK"
	// modelConcurrency stays below a replica's limit on the downloads of one role.
	modelConcurrency = 3
)

// updateManifest calls update with the manifest of the locked backup of cluster in directory, and then saves it.
func updateManifest(directory string, cluster *protocol.Cluster, update func(*Manifest) error) (*Manifest, error) {
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	manifest, err := LoadManifest(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		manifest = &Manifest{FormatVersion: formatVersion}
	case err != nil:
		return nil, err
	case manifest.Cluster.ID != cluster.ID:
		return nil, fmt.Errorf("%s is a backup of cluster %s, not of %s: name another directory", directory, manifest.Cluster.ID, cluster.ID)
	}
	manifest.Cluster = cluster
	if err := update(manifest); err != nil {
		return nil, err
	}
	return manifest, manifest.writeManifest(directory)
}

// addContent writes the records of origin that the backup lacks, and their models.
func (m *Manifest) addContent(ctx context.Context, directory string, origin source, startStage StartStage) error {
	models, err := m.addSegment(ctx, directory, origin, startStage("records", -1))
	if err != nil {
		return err
	}
	return m.addModels(ctx, directory, origin, models, startStage("models", len(models)))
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
	lock, err := vfs.Default.Lock(filepath.Join(directory, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another backup may be using: %w", directory, err)
	}
	segmentDirectory := filepath.Dir(getSegmentPath(directory, 0))
	err = errors.Join(durable.MkdirAll(segmentDirectory, directoryMode), os.RemoveAll(filepath.Join(directory, replicaCopyName)))
	names, _ = vfs.Default.List(segmentDirectory)
	for _, name := range names {
		if durable.IsTemporary(name) {
			err = errors.Join(err, os.Remove(filepath.Join(segmentDirectory, name)))
		}
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

func hashRecord(record *fedfencev1.Record) (string, error) {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(record)
	hash := sha256.Sum256(data)
	return hex.EncodeToString(hash[:]), err
}

// addSegment writes the records that the backup lacks, and returns the models that they name.
func (m *Manifest) addSegment(ctx context.Context, directory string, origin source, advance func(int)) (models []modelReference, err error) {
	var last *fedfencev1.Record
	digest, path := sha256.New(), getSegmentPath(directory, m.Position+1)
	errDiverged := fmt.Errorf("the ledger lacks the last record of the backup, at position %d: keep %s, and back up to another directory", m.Position, directory)
	var exportErr error
	err = durable.WriteStream(path, fileMode, func(file io.Writer) error {
		writer := bufio.NewWriterSize(io.MultiWriter(file, digest), bufferBytes)
		// The export repeats the backup's last record, which shows that the ledger continues the backup.
		exportErr = origin.exportRecords(ctx, max(m.Position, 1)-1, func(record *fedfencev1.Record) error {
			if last = record; record.GetPosition() == m.Position {
				if hash, err := hashRecord(record); err != nil || hash != m.LastRecordHash {
					return errors.Join(errDiverged, err)
				}
				return nil
			}
			models = appendModelReference(models, record)
			advance(1)
			_, err := protodelim.MarshalTo(writer, record)
			return err
		})
		if exportErr == nil && last.GetPosition() < m.Position {
			exportErr = errDiverged
		}
		return errors.Join(exportErr, writer.Flush())
	})
	if err != nil {
		return nil, cmp.Or(exportErr, err)
	}
	if last.GetPosition() == m.Position {
		return nil, os.Remove(path)
	}
	m.Segments = append(m.Segments, Segment{FirstPosition: m.Position + 1, Hash: hex.EncodeToString(digest.Sum(nil))})
	m.Position, m.TimeMs = last.GetPosition(), last.GetTimeMs()
	m.LastRecordHash, err = hashRecord(last)
	return models, err
}

func (m *Manifest) addModels(ctx context.Context, directory string, origin source, models []modelReference, advance func(int)) error {
	var lostMutex sync.Mutex
	return forEachModel(ctx, models, advance, func(ctx context.Context, model modelReference) error {
		if _, err := readModel(directory, model); err == nil {
			return nil
		}
		err := copyModel(ctx, directory, origin, model)
		// One lost model must not prevent every later backup of consent.
		if errors.Is(err, modelstore.ErrMissing) {
			lostMutex.Lock()
			defer lostMutex.Unlock()
			m.LostModels = append(m.LostModels, hex.EncodeToString(model.hash[:]))
			return nil
		}
		return err
	})
}

// recoverModels copies the models that an earlier source lacked.
func (m *Manifest) recoverModels(ctx context.Context, directory string, origin source, startStage StartStage) error {
	if len(m.LostModels) == 0 {
		return nil
	}
	models, err := m.listModels(ctx, directory, startStage)
	if err != nil {
		return err
	}
	models = slices.DeleteFunc(models, func(model modelReference) bool { return !m.isLost(model) })
	m.LostModels = nil
	return m.addModels(ctx, directory, origin, models, startStage("lost models", len(models)))
}

func forEachModel(ctx context.Context, models []modelReference, advance func(int), run func(context.Context, modelReference) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(modelConcurrency)
	for _, model := range models {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			defer advance(1)
			return run(groupCtx, model)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

func copyModel(ctx context.Context, directory string, origin source, model modelReference) error {
	data, err := origin.fetchModel(ctx, model)
	if err != nil {
		return fmt.Errorf("fetch %v: %w", model, err)
	}
	if sha256.Sum256(data) != model.hash {
		return fmt.Errorf("fetched %v does not match the hash in its record", model)
	}
	return writeModel(directory, model.hash, data)
}

func writeModel(directory string, hash protocol.Hash, data []byte) error {
	path := getModelPath(directory, hash)
	if err := durable.MkdirAll(filepath.Dir(path), directoryMode); err != nil {
		return err
	}
	return durable.WriteFile(path, data, fileMode)
}
