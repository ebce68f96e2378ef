package backup

import (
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
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// replicaCopyName is the directory in a backup that holds the copy of a replica's data during mergeReplica.
const replicaCopyName = "replica-copy"

// mergeReplica adds to the backup in directory, which may be missing or empty, all that the stopped
// ledger replica of config holds. It opens a copy of the log and the state, because they may be the last ones.
func mergeReplica(ctx context.Context, directory string, config *node.Config, startStage StartStage) (*Manifest, error) {
	if _, err := os.Stat(filepath.Join(config.DataDirectory, storage.LogDirectoryName)); err != nil {
		return nil, fmt.Errorf("%s has no Raft log, expected the data of a ledger replica: %w", config.Name, err)
	}
	lock, err := durablevfs.GetSystemFS(config.DataDirectory).Lock(filepath.Join(config.DataDirectory, lockName))
	if err == nil {
		defer lock.Close()
	} else if !errors.Is(err, syscall.EROFS) {
		return nil, fmt.Errorf("lock %s: stop the replica first: %w", config.DataDirectory, err)
	}
	return updateManifest(ctx, directory, config.Cluster, func(manifest *Manifest) (err error) {
		copyDirectory := filepath.Join(directory, replicaCopyName)
		defer func() { err = errors.Join(err, os.RemoveAll(copyDirectory)) }()
		copied, uncommitted, err := openReplicaCopy(config, copyDirectory)
		if err != nil {
			return fmt.Errorf("read the data of %s: %w", config.Name, err)
		}
		defer copied.Close()
		origin := replicaSource{
			state: copied.GetLedger(), backupDirectory: directory,
			modelDirectory: filepath.Join(config.DataDirectory, node.ModelDirectoryName), modelPaths: make(map[string][]string),
		}
		if err = indexModelFiles(origin.modelDirectory, origin.modelPaths); err != nil {
			return fmt.Errorf("list the models of %s: %w", config.Name, err)
		}
		if origin.objects, err = objectstore.LoadStore(config.ObjectStorePath, config.Cluster.ID, origin.state.ListArchiveKeys); err != nil {
			return err
		}
		return manifest.addReplica(ctx, directory, config.Cluster, origin, startStage, func() error {
			_, err := copied.RunApplyTask(&core.ApplyTask{Entries: uncommitted})
			return err
		})
	})
}

// addReplica adds the committed records of origin, its tail unless the backup has a later one, and its models.
func (m *Manifest) addReplica(ctx context.Context, directory string, cluster *protocol.Cluster, origin replicaSource, startStage StartStage, applyTail func() error) error {
	previousTail, err := m.removeTail(directory, cluster)
	if err != nil {
		return err
	}
	tail := &logTail{committedPosition: origin.state.GetState().Position}
	advance := startStage("new records", -1)
	if err := m.addCommittedRecords(ctx, directory, origin, tail.committedPosition, func(*fedfencev1.Record) { advance(1) }); err != nil {
		return err
	}
	committedStudies := origin.state.ListStudies()
	if err := applyTail(); err != nil {
		return err
	}
	last := origin.state.GetState()
	tail.lastEntry = EntryID{last.AppliedTerm, last.AppliedIndex}
	if err := origin.exportRecords(ctx, tail.committedPosition, func(record *fedfencev1.Record) error {
		tail.records = append(tail.records, record)
		return nil
	}); err != nil {
		return err
	}
	if err := m.addLatestTail(ctx, directory, previousTail, tail); err != nil {
		return err
	}
	// The replica may still have the rows of a lost segment in its database.
	if m.CountLostSegments() > 0 {
		if err := origin.state.ArchiveCompleteSegments(ctx); err != nil {
			return err
		}
	}
	if err := m.recoverSegments(ctx, directory, origin.fetchSegment); err != nil {
		return err
	}
	models, err := m.rescanRecords(ctx, directory, startStage)
	if err != nil {
		return err
	}
	if err := m.newCandidateStore(directory, models).addReplica(ctx, origin, committedStudies); err != nil {
		return err
	}
	return m.addModels(ctx, directory, origin, models, startStage("models", len(models)))
}

// addCommittedRecords is addRecords for an origin that may be behind the backup. One that ends in a gap narrows it.
func (m *Manifest) addCommittedRecords(ctx context.Context, directory string, origin source, committedPosition uint64, observe func(*fedfencev1.Record)) error {
	sharedPosition := min(m.Position, committedPosition)
	shared, err := m.readRecord(directory, sharedPosition)
	if err != nil {
		return err
	}
	if shared.GetPosition() == sharedPosition || m.Snapshot == nil {
		return m.addRecords(ctx, directory, origin, sharedPosition, observe)
	}
	// Only the prefix that ends at this gap may grow: the next file name of any other may belong to a later segment.
	prefix, err := m.readPrefix(directory)
	if err != nil {
		return err
	}
	later := m.Segments[len(prefix.Segments):]
	err = prefix.addCommittedRecords(ctx, directory, origin, committedPosition, observe)
	m.Segments, m.Snapshot.Previous = slices.Concat(prefix.Segments, later), prefix.Snapshot
	return err
}

// openReplicaCopy also returns the entries beyond the stored commit index, which it has not applied.
func openReplicaCopy(config *node.Config, directory string) (*storage.Storage, []*peerv1.LogEntry, error) {
	var linkErr error
	skipUnused := vfs.CloneSkip(func(path string) bool {
		isUnused := path == filepath.Join(config.DataDirectory, node.ModelDirectoryName) ||
			filepath.Base(path) == storage.QuarantineDirectoryName && path != config.DataDirectory ||
			filepath.Base(path) == durable.LostAndFoundName ||
			filepath.Base(path) == lockName // Closing any descriptor of a file releases its lock.
		// Clone omits a symbolic link without a target, whose volume may only be unmounted.
		if _, err := os.Stat(path); !isUnused {
			linkErr = errors.Join(linkErr, err)
		}
		return isUnused
	})
	if _, err := vfs.Clone(vfs.Default, vfs.Default, config.DataDirectory, directory, skipUnused); err != nil || linkErr != nil {
		return nil, nil, errors.Join(err, linkErr)
	}
	copied, log, err := storage.Open(storage.Options{
		FS: vfs.Default, Directory: directory, Name: config.Name, Cluster: config.Cluster.ID, GetFileID: raftlog.GetSystemFileID, Logger: config.Logger,
		PreviousClusters: config.Cluster.PreviousIDs, IgnoresWatermark: true,
	})
	if err != nil {
		return nil, nil, err
	}
	return copied, log.Entries[copied.GetLedger().GetState().AppliedIndex-log.Base.GetIndex():], nil
}

// indexModelFiles maps the hexadecimal hash that ends each file name under path to the paths with that hash.
// It follows symbolic links, as the replica does. One without a target is an error: its volume may not be mounted.
func indexModelFiles(path string, paths map[string][]string) error {
	info, err := os.Stat(path)
	if err != nil {
		if _, linkErr := os.Lstat(path); errors.Is(linkErr, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	if !info.IsDir() {
		if _, hash, found := strings.Cut(filepath.Base(path), "-"); found {
			paths[hash] = append(paths[hash], path)
		}
		return nil
	}
	names, err := durable.ListNames(path)
	for ; err == nil && len(names) > 0; names = names[1:] {
		err = indexModelFiles(filepath.Join(path, names[0]), paths)
	}
	return err
}

type replicaSource struct {
	state           *statemachine.Ledger
	backupDirectory string
	modelDirectory  string
	modelPaths      map[string][]string
	// objects is nil without an object store.
	objects objectstore.Store
}

// copySegment adds a segment that the replica lacks to the copy of its data.
func (s replicaSource) copySegment(ctx context.Context, missing *segment.MissingError) error {
	data, err := s.fetchSegment(ctx, missing.Reference)
	if err != nil {
		return err
	}
	return s.state.GetSegmentStore().WriteSegment(missing.Reference, data)
}

func (s replicaSource) exportState(ctx context.Context, path string) error {
	return durable.WriteStream(path, fileMode, func(file io.Writer) error {
		return s.state.ExportCheckpoint(ctx, filepath.Join(s.backupDirectory, replicaCopyName, "checkpoint"), file)
	})
}

func (s replicaSource) fetchSegment(ctx context.Context, reference segment.Reference) ([]byte, error) {
	if data, err := s.state.GetSegmentStore().ReadSegment(reference); err == nil {
		return data, nil
	}
	if s.objects == nil {
		return nil, fs.ErrNotExist
	}
	return s.objects.ReadObject(ctx, reference.Hash)
}

func (s replicaSource) exportRecords(ctx context.Context, position uint64, handle func(*fedfencev1.Record) error) error {
	for lastPosition := s.state.GetState().Position; position < lastPosition; {
		records, err := s.state.ListRecords(position, lastPosition, bufferBytes)
		if missing, isMissing := errors.AsType[*segment.MissingError](err); isMissing {
			if err = s.copySegment(ctx, missing); errors.Is(err, fs.ErrNotExist) {
				return errRecordsLost
			}
		}
		if err = errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
		for _, record := range records {
			if err := handle(record); err != nil {
				return err
			}
		}
		position += uint64(len(records))
	}
	return nil
}

// fetchModel tries every copy that the replica may have. A failure to read one takes precedence over the absence of the others.
func (s replicaSource) fetchModel(ctx context.Context, model modelReference) ([]byte, error) {
	cause := modelstore.ErrMissing
	for _, readCopy := range []func(context.Context, modelReference) ([]byte, error){s.readModelFile, s.readArchivedModel, s.deriveModel, s.readModelObject} {
		data, err := readCopy(ctx, model)
		if err == nil && sha256.Sum256(data) == model.hash {
			return data, nil
		} else if err != nil && !errors.Is(err, modelstore.ErrMissing) {
			cause = err
		}
	}
	return nil, cause
}

func (s replicaSource) readModelFile(_ context.Context, model modelReference) ([]byte, error) {
	cause := modelstore.ErrMissing
	for _, path := range s.modelPaths[hex.EncodeToString(model.hash[:])] {
		if data, err := os.ReadFile(path); err != nil {
			cause = err
		} else if sha256.Sum256(data) == model.hash {
			return data, nil
		}
	}
	return nil, cause
}

func (s replicaSource) readModelObject(ctx context.Context, model modelReference) ([]byte, error) {
	if s.objects == nil {
		return nil, modelstore.ErrMissing
	}
	data, err := s.objects.ReadObject(ctx, model.hash)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, modelstore.ErrMissing
	}
	return data, err
}

func (s replicaSource) readArchivedModel(ctx context.Context, model modelReference) ([]byte, error) {
	if s.state.FindUnarchivedVersion(model.studyID, model.version) == model.version {
		return nil, modelstore.ErrMissing
	}
	data, err := s.state.ReadArchivedModel(model.studyID, model.version)
	missing, isMissing := errors.AsType[*segment.MissingError](err)
	if !isMissing {
		return data, err
	}
	if err := s.copySegment(ctx, missing); errors.Is(err, fs.ErrNotExist) {
		return nil, modelstore.ErrMissing
	} else if err != nil {
		return nil, err
	}
	return s.state.ReadArchivedModel(model.studyID, model.version)
}

// deriveModel computes a large model that the replica had only staged when it stopped.
func (s replicaSource) deriveModel(ctx context.Context, model modelReference) ([]byte, error) {
	study, studyErr := s.state.GetStudy(model.studyID)
	version, err := s.state.GetVersion(model.studyID, model.version)
	if studyErr != nil || err != nil {
		// The replica ends before the version, or has archived it long after its derivation.
		return nil, modelstore.ErrMissing
	}
	return s.deriveVersion(ctx, study, version)
}

func (s replicaSource) deriveVersion(ctx context.Context, study *fedfencev1.Study, version *fedfencev1.Version) ([]byte, error) {
	var parentErr error
	data, err := modelstore.DeriveModel(vfs.Default, s.modelDirectory, study, version, func() (data []byte, _ error) {
		parent := modelReference{studyID: study.GetId(), version: version.GetNumber() - 1, hash: protocol.Hash(version.GetParentModelHash())}
		if data, parentErr = readModel(s.backupDirectory, parent); parentErr != nil {
			data, parentErr = s.fetchModel(ctx, parent)
		}
		return data, parentErr
	})
	if err != nil && parentErr == nil && !durable.IsAccessError(err) {
		return nil, modelstore.ErrMissing
	}
	return data, err
}
