package modelstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func (s *Store) readVerifiedModel(model committedModel) ([]byte, error) {
	data, err := s.readOrRebuildFile(model)
	if err != nil && s.isArchived(model) {
		return s.readArchivedModel(model)
	}
	return data, err
}

func (s *Store) readOrRebuildFile(model committedModel) ([]byte, error) {
	if _, err := s.config.FS.Stat(model.path); err == nil {
		return s.readStoredModel(model)
	}
	data, err := s.materializeModel(model)
	if data != nil {
		return data, nil // DeleteEndedCandidates reports that it cannot be stored.
	}
	return nil, err
}

func (s *Store) readStoredModel(model committedModel) ([]byte, error) {
	data, err := readFile(s.config.FS, model.path, tensor.MaxModelSize)
	if err == nil && !model.matchesHash(data) {
		err = errors.New("content does not match the hash")
	}
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Warn("model file is unreadable", "path", model.path, "error", err)
		}
		if !durable.IsAccessError(err) {
			err = ErrMissing
		}
		return nil, fmt.Errorf("%v: %w", model, err)
	}
	return data, nil
}

// ReadLocal returns this replica's copy of a committed model, and never asks a peer.
func (s *Store) ReadLocal(studyID uint32, version uint64) ([]byte, error) {
	model, err := s.getReadableModel(studyID, version)
	if err != nil {
		return nil, err
	}
	return s.readVerifiedModel(model)
}

// ReadModel returns a committed model and its hash, and repairs a missing or corrupt
// copy from a peer. It returns ErrMissing only if no replica has an intact copy. The caller repairs a missing segment.
func (s *Store) ReadModel(ctx context.Context, studyID uint32, version uint64) (data, hash []byte, err error) {
	model, err := s.getReadableModel(studyID, version)
	if err != nil {
		return nil, nil, err
	}
	data, err = s.readVerifiedModel(model)
	// A gateway does not call SalvageModels, so it asks for the replicas' files.
	if err != nil && s.isArchived(model) && (!s.config.KeepsNoCopies || !s.isLostSegmentError(err)) {
		if data, err = s.repairSalvagedModel(ctx, model, err); err != nil {
			return nil, nil, err
		}
	} else if err != nil {
		if data, err = s.fetchModel(ctx, model); err != nil {
			return nil, nil, err
		}
		if s.config.KeepsNoCopies || !s.needsLocalCopy(model) {
			return data, model.version.GetModelHash(), nil
		}
		if err := s.storeFetchedModel(model, data); err != nil {
			s.config.Logger.Warn("repaired model was not stored", "error", err)
		}
	}
	return data, model.version.GetModelHash(), nil
}
