package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
)

// mergeBucket adds the models that the backup in directory lacks from the object store in the existing file
// settingsPath, and lists the rest as lost. The keys are in the backup's records. Only a replica knows which object has a model, so it reads them in turn.
func mergeBucket(ctx context.Context, directory, settingsPath string, startStage StartStage) (*Manifest, error) {
	manifest, err := LoadManifest(directory)
	if err != nil {
		return nil, err
	}
	var keys []*fedfencev1.ArchiveKey
	objects, err := objectstore.LoadStore(settingsPath, manifest.Cluster.ID, func() []*fedfencev1.ArchiveKey { return keys })
	if err != nil {
		return nil, err
	}
	objects = &retryingStore{Store: objects}
	var copyErr error
	manifest, err = updateManifest(ctx, directory, manifest.Cluster, func(m *Manifest) error {
		index, err := m.Snapshot.loadIndex(directory)
		if keys = index.ArchiveKeys; err != nil {
			return err
		}
		previousSnapshot := m.Snapshot
		models, err := m.scanRecords(ctx, directory, startStage, func(records []*fedfencev1.Record) error {
			for _, record := range records {
				if key := record.GetCommand().GetAddArchiveKey(); key != nil {
					keys = append(keys, key)
				}
			}
			return nil
		})
		if err == nil {
			err = m.recoverSegments(ctx, directory, func(ctx context.Context, reference segment.Reference) ([]byte, error) {
				return objects.ReadObject(ctx, reference.Hash)
			})
		}
		if err == nil && m.Snapshot != previousSnapshot {
			models, err = m.listModels(ctx, directory, startStage)
		}
		if err == nil {
			err = m.newCandidateStore(directory, models).resolveCandidates()
		}
		if err != nil {
			return err
		}
		missing := make(map[string]bool)
		for _, model := range models {
			if _, err := readModel(directory, model); err != nil {
				missing[hex.EncodeToString(model.hash[:])] = true
			}
		}
		if copyErr = copyBucketModels(ctx, directory, objects, missing, startStage); copyErr == nil {
			m.LostModels = slices.Sorted(maps.Keys(missing))
		}
		// After an error, no further model counts as lost, and a restore must still use those that were found.
		m.LostModels = slices.DeleteFunc(m.LostModels, func(hash string) bool { return !missing[hash] })
		return nil
	})
	return manifest, errors.Join(err, copyErr)
}

// copyBucketModels deletes the hexadecimal hash of each model that it finds from missing.
func copyBucketModels(ctx context.Context, directory string, objects objectstore.Store, missing map[string]bool, startStage StartStage) error {
	hashes, err := objects.ListObjects(ctx)
	if err != nil {
		return err
	}
	var archivedErr error
	for advance := startStage("objects", len(hashes)); len(hashes) > 0 && len(missing) > 0; hashes = hashes[1:] {
		data, err := objects.ReadObject(ctx, hashes[0])
		if advance(1); errors.Is(err, objectstore.ErrArchived) {
			archivedErr = err
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, value := range append(segment.SplitValues(data), data) {
			hash := sha256.Sum256(value)
			if name := hex.EncodeToString(hash[:]); missing[name] {
				if err := writeModel(directory, hash, value); err != nil {
					return err
				}
				delete(missing, name)
			}
		}
	}
	if len(missing) > 0 && archivedErr != nil {
		return fmt.Errorf("%d models are in no readable object: %w", len(missing), archivedErr)
	}
	return nil
}
