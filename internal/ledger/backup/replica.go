package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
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

// replicaCopyName is the directory in a backup that holds the copy of a replica's data during ExtendFromReplica.
const replicaCopyName = "replica-copy"

// ExtendFromReplica adds to the backup in directory, which may be missing or empty, all that the stopped
// ledger replica of config holds. It opens a copy of the log and the state, because they may be the last ones.
func ExtendFromReplica(ctx context.Context, directory string, config *node.Config, startStage StartStage) (*Manifest, error) {
	if _, err := os.Stat(filepath.Join(config.DataDirectory, storage.LogDirectoryName)); err != nil {
		return nil, fmt.Errorf("%s has no Raft log, expected the data of a ledger replica: %w", config.Name, err)
	}
	lock, err := vfs.Default.Lock(filepath.Join(config.DataDirectory, lockName))
	if err == nil {
		defer lock.Close()
	} else if !errors.Is(err, syscall.EROFS) {
		return nil, fmt.Errorf("lock %s: stop the replica first: %w", config.DataDirectory, err)
	}
	return updateManifest(directory, config.Cluster, func(manifest *Manifest) (err error) {
		copyDirectory := filepath.Join(directory, replicaCopyName)
		defer func() { err = errors.Join(err, os.RemoveAll(copyDirectory)) }()
		copied, err := openReplicaCopy(config, copyDirectory)
		if err != nil {
			return fmt.Errorf("read the data of %s: %w", config.Name, err)
		}
		defer copied.Close()
		origin := replicaSource{state: copied.GetLedger(), modelDirectory: filepath.Join(config.DataDirectory, node.ModelDirectoryName)}
		if origin.modelPaths, err = indexModelFiles(origin.modelDirectory); err != nil {
			return err
		}
		if origin.objects, err = objectstore.LoadStore(config.ObjectStorePath, config.Cluster.ID, origin.state.ListArchiveKeys); err != nil {
			return err
		}
		lostCount := len(manifest.LostModels)
		if err := manifest.recoverModels(ctx, directory, origin, startStage); err != nil {
			return err
		}
		switch position := origin.state.GetState().Position; {
		case position >= manifest.Position:
			return manifest.addContent(ctx, directory, origin, startStage)
		case len(manifest.LostModels) == lostCount:
			return fmt.Errorf("%s ends at position %d, before the backup's position %d: restore the backup as it is", config.Name, position, manifest.Position)
		}
		return nil
	})
}

// openReplicaCopy applies the whole log, beyond its stored commit index too:
// a leader acknowledges an entry before any follower learns that it is committed.
func openReplicaCopy(config *node.Config, directory string) (*storage.Storage, error) {
	skipUnused := vfs.CloneSkip(func(path string) bool {
		return path == filepath.Join(config.DataDirectory, node.ModelDirectoryName) ||
			path == filepath.Join(config.DataDirectory, storage.QuarantineDirectoryName) ||
			path == filepath.Join(config.DataDirectory, durable.LostAndFoundName) ||
			filepath.Base(path) == lockName // Closing any descriptor of a file releases its lock.
	})
	if _, err := vfs.Clone(vfs.Default, vfs.Default, config.DataDirectory, directory, skipUnused); err != nil {
		return nil, err
	}
	copied, log, err := storage.Open(storage.Options{
		FS: vfs.Default, Directory: directory, Name: config.Name, Cluster: config.Cluster.ID, GetFileID: raftlog.GetSystemFileID, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	appliedCount := copied.GetLedger().GetState().AppliedIndex - log.Base.GetIndex()
	if _, err := copied.RunApplyTask(&core.ApplyTask{Entries: log.Entries[appliedCount:]}); err != nil {
		return nil, errors.Join(err, copied.Close())
	}
	return copied, nil
}

// indexModelFiles maps the hexadecimal hash that ends each file name in a model store to the paths with that hash.
func indexModelFiles(directory string) (map[string][]string, error) {
	paths := make(map[string][]string)
	return paths, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if _, hash, found := strings.Cut(entry.Name(), "-"); found {
			paths[hash] = append(paths[hash], path)
		}
		return nil
	})
}

type replicaSource struct {
	state          *statemachine.Ledger
	modelDirectory string
	modelPaths     map[string][]string
	// objects is nil without an object store.
	objects objectstore.Store
}

// copySegment adds a segment that the replica lacks to the copy of its data.
func (s replicaSource) copySegment(ctx context.Context, missing *segment.MissingError) error {
	if s.objects == nil {
		return fmt.Errorf("%w: copy that file from state/segments of another replica", missing)
	}
	data, err := s.objects.ReadObject(ctx, missing.Reference.Hash)
	if err != nil {
		return err
	}
	return s.state.GetSegmentStore().WriteSegment(missing.Reference, data)
}

func (s replicaSource) exportRecords(ctx context.Context, position uint64, handle func(*fedfencev1.Record) error) error {
	for lastPosition := s.state.GetState().Position; position < lastPosition; {
		records, err := s.state.ListRecords(position, lastPosition, bufferBytes)
		if missing, isMissing := errors.AsType[*segment.MissingError](err); isMissing {
			err = s.copySegment(ctx, missing)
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

func (s replicaSource) fetchModel(ctx context.Context, model modelReference) ([]byte, error) {
	for _, path := range s.modelPaths[hex.EncodeToString(model.hash[:])] {
		if data, err := os.ReadFile(path); err != nil || sha256.Sum256(data) == model.hash {
			return data, err
		}
	}
	if archivedVersion, _ := s.state.GetModelArchiveRange(model.studyID); model.version > 0 && model.version <= archivedVersion {
		return s.readArchivedModel(ctx, model)
	}
	data, err := s.deriveModel(ctx, model)
	if err != nil && s.objects != nil {
		if data, err = s.objects.ReadObject(ctx, model.hash); !errors.Is(err, fs.ErrNotExist) {
			return data, err
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", modelstore.ErrMissing, err)
	}
	return data, nil
}

func (s replicaSource) readArchivedModel(ctx context.Context, model modelReference) ([]byte, error) {
	data, err := s.state.ReadArchivedModel(model.studyID, model.version)
	if missing, isMissing := errors.AsType[*segment.MissingError](err); isMissing {
		if err := s.copySegment(ctx, missing); err != nil {
			return nil, fmt.Errorf("%w: %w", modelstore.ErrMissing, err)
		}
		return s.state.ReadArchivedModel(model.studyID, model.version)
	}
	return data, err
}

// deriveModel computes a large model that the replica had only staged when it stopped.
func (s replicaSource) deriveModel(ctx context.Context, model modelReference) ([]byte, error) {
	study, studyErr := s.state.GetStudy(model.studyID)
	version, err := s.state.GetVersion(model.studyID, model.version)
	if err = errors.Join(studyErr, err); err != nil {
		return nil, err
	}
	return modelstore.DeriveModel(vfs.Default, s.modelDirectory, study, version, func() ([]byte, error) {
		return s.fetchModel(ctx, modelReference{studyID: model.studyID, version: model.version - 1, hash: protocol.Hash(version.GetParentModelHash())})
	})
}
