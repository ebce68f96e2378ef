package modelstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const (
	repairPageSize = 256
	// maxParallelFetches and maxParallelFetchBytes bound the memory and the
	// bandwidth of a replica that catches up.
	maxParallelFetches    = 8
	maxParallelFetchBytes = 16 << 20
)

func (m committedModel) matchesHash(data []byte) bool {
	hash := sha256.Sum256(data)
	return bytes.Equal(hash[:], m.version.GetModelHash())
}

func (m committedModel) String() string {
	return fmt.Sprintf("study %d, version %d", m.version.GetStudyId(), m.version.GetNumber())
}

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
		return nil, fmt.Errorf("%v: %w", model, ErrMissing)
	}
	return data, nil
}

// ReadLocal returns this replica's copy of a committed model, and never asks a peer.
func (s *Store) ReadLocal(studyID uint32, version uint64) ([]byte, error) {
	model, err := s.getCommittedModel(studyID, version)
	if err != nil {
		return nil, err
	}
	return s.readVerifiedModel(model)
}

// ReadModel returns a committed model and its hash, and repairs a missing or corrupt
// copy from a peer. It returns ErrMissing only if no replica has an intact copy. The caller repairs a missing segment.
func (s *Store) ReadModel(ctx context.Context, studyID uint32, version uint64) (data, hash []byte, err error) {
	model, err := s.getCommittedModel(studyID, version)
	if err != nil {
		return nil, nil, err
	}
	if data, err = s.readVerifiedModel(model); err != nil && s.isArchived(model) {
		return nil, nil, err
	} else if err != nil {
		if data, err = s.fetchModel(ctx, model); err != nil {
			return nil, nil, err
		}
		if !s.needsLocalCopy(model) {
			return data, model.version.GetModelHash(), nil
		}
		if err := s.storeFetchedModel(model, data); err != nil {
			s.config.Logger.Warn("repaired model was not stored", "error", err)
		}
	}
	return data, model.version.GetModelHash(), nil
}

// fetchModel falls back to the source of a rollback, whose only copy may be in a segment of the object store.
func (s *Store) fetchModel(ctx context.Context, model committedModel) ([]byte, error) {
	data, err := s.fetchCopy(ctx, model)
	if err != nil && model.version.SourceVersion != nil {
		data, _, err = s.ReadModel(ctx, model.version.GetStudyId(), model.version.GetSourceVersion())
	}
	return data, err
}

// fetchCopy asks the object store last for a model that a round may wait for, and first for one that the peers delete.
func (s *Store) fetchCopy(ctx context.Context, model committedModel) ([]byte, error) {
	first, second := s.fetchFromPeers, s.readObject
	if !s.needsLocalCopy(model) {
		first, second = second, first
	}
	data, firstErr := first(ctx, model)
	if firstErr == nil || s.config.Objects == nil {
		return data, firstErr
	}
	data, err := second(ctx, model)
	if errors.Is(err, ErrMissing) {
		return nil, firstErr
	}
	return data, err
}

// fetchFromPeers tries each peer once, beginning with the last that succeeded, so
// that an unreachable peer costs one timeout and not one per model.
func (s *Store) fetchFromPeers(ctx context.Context, model committedModel) ([]byte, error) {
	peers, firstIndex := s.config.ListPeers(), int(s.preferredPeer.Load())
	cause := ErrMissing
	for offset := range peers {
		index := (firstIndex + offset) % len(peers)
		data, err := peers[index](ctx, model.version.GetStudyId(), model.version.GetNumber())
		if err == nil && model.matchesHash(data) {
			s.preferredPeer.Store(int32(index))
			return data, nil
		}
		if err != nil && !errors.Is(err, ErrMissing) {
			cause = err
		}
		if ctx.Err() != nil {
			s.preferredPeer.Store(int32(index + 1))
			cause = ctx.Err()
			break
		}
	}
	return nil, fmt.Errorf("fetch model of %v from %d peers: %w", model, len(peers), cause)
}

func (s *Store) storeFetchedModel(model committedModel, data []byte) error {
	if err := s.storeModel(model.path, data, func() error { return nil }); err != nil {
		return fmt.Errorf("store model of %v: %w", model, err)
	}
	s.repairCount.Add(1)
	return nil
}

// repairModel replaces the local copy, unless an intact object suffices.
// A model that every replica has lost is
// logged and is not an error: it must not block the promotion of a learner, and
// the scrub tries it again.
func (s *Store) repairModel(ctx context.Context, model committedModel) error {
	if !s.needsLocalCopy(model) {
		if _, err := s.readObject(ctx, model); !errors.Is(err, ErrMissing) {
			return err
		}
	}
	if err := s.config.CheckDiskSpace(0); err != nil {
		return fmt.Errorf("repair model of %v: %w", model, err)
	}
	data, err := s.fetchModel(ctx, model)
	if err != nil {
		data, err = s.deriveFromFetchedParent(ctx, model, err)
	}
	if errors.Is(err, ErrMissing) {
		s.config.Logger.Error("no replica has an intact copy of a model: restore the file from a backup", "path", model.path)
		return nil
	}
	if err != nil {
		return err
	}
	return s.storeFetchedModel(model, data)
}

// deriveFromFetchedParent computes a model that no peer supplied. It returns fetchErr if there is no usable derivation.
func (s *Store) deriveFromFetchedParent(ctx context.Context, model committedModel, fetchErr error) ([]byte, error) {
	studyID := model.version.GetStudyId()
	data, err := DeriveModel(s.config.FS, s.config.Directory, s.findStudy(studyID), model.version, func() ([]byte, error) {
		parent, _, err := s.ReadModel(ctx, studyID, model.version.GetNumber()-1)
		if err != nil && !errors.Is(err, ErrMissing) {
			fetchErr = err
		}
		return parent, err
	})
	if err != nil {
		return nil, fetchErr
	}
	return data, nil
}

// RepairHeadModels fetches each study's head model if it is missing. Rounds need no other model.
func (s *Store) RepairHeadModels(ctx context.Context) error {
	for _, study := range s.config.Ledger.ListStudies() {
		if s.getProgress(study.GetId()).NextVersion > study.GetHeadVersion() {
			continue
		}
		model, err := s.getCommittedModel(study.GetId(), study.GetHeadVersion())
		if err != nil {
			return err
		}
		if isStored, _ := s.ensureStored(model); !isStored {
			if err := s.repairModel(ctx, model); err != nil {
				return err
			}
		}
	}
	return nil
}

// CountMissingModels returns an upper bound of the models before each study's head that
// RepairNewVersions has yet to fetch. It is exact for a backlog of at most repairPageSize versions.
func (s *Store) CountMissingModels() (missingCount uint64) {
	for _, study := range s.config.Ledger.ListStudies() {
		next := s.skipArchived(study.GetId(), s.getProgress(study.GetId()).NextVersion)
		backlogCount := study.GetHeadVersion() - min(next, study.GetHeadVersion())
		if missingCount += backlogCount; backlogCount == 0 || backlogCount > repairPageSize {
			continue
		}
		models, _ := s.listCommittedModels(study, next, int(backlogCount)) // After an error, all count as missing.
		for _, model := range models {
			if _, err := s.config.FS.Stat(model.path); err == nil {
				missingCount--
			}
		}
	}
	return missingCount
}

// RepairNewVersions fetches the missing models among the versions that no
// earlier call has covered. If it returns nil, the store holds every model that
// the ledger had applied at the time of the call and that any replica holds.
func (s *Store) RepairNewVersions(ctx context.Context) error {
	var firstErr error
	for _, study := range s.config.Ledger.ListStudies() {
		if err := s.repairStudy(ctx, study); firstErr == nil {
			firstErr = err
		}
	}
	return firstErr
}

func (s *Store) repairStudy(ctx context.Context, study *fedfencev1.Study) error {
	for next := s.getProgress(study.GetId()).NextVersion; next <= study.GetHeadVersion(); {
		pageSize := repairPageSize
		if next = s.skipArchived(study.GetId(), next); next == 0 && s.skipArchived(study.GetId(), 1) > 1 {
			pageSize = 1
		}
		models, err := s.listCommittedModels(study, next, pageSize)
		if err != nil {
			return err
		}
		if len(models) == 0 {
			return fmt.Errorf("study %d, version %d: %w", study.GetId(), next, ErrNotCommitted)
		}
		group, groupCtx := errgroup.WithContext(ctx)
		group.SetLimit(min(1+maxParallelFetchBytes/getModelSize(study), maxParallelFetches))
		for _, model := range models {
			if isStored, _ := s.ensureStored(model); !isStored {
				group.Go(func() error { return s.repairModel(groupCtx, model) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
		next += uint64(len(models))
		s.updateProgress(study.GetId(), func(p *studyProgress) { p.NextVersion = max(p.NextVersion, next) })
	}
	return nil
}

// getModelSize estimates the bytes of a study's model.
func getModelSize(study *fedfencev1.Study) int { return 4*int(study.GetParameterCount()) + 1 }

// ScrubNextModel verifies one model and repairs it if necessary. Successive
// calls cycle through all committed models. It returns the bytes that it read,
// by which the caller paces it, and whether it completed a cycle.
func (s *Store) ScrubNextModel(ctx context.Context) (sizeBytes int, cycleComplete bool, err error) {
	cursor, cycleComplete := s.advanceScrubCursor()
	model, err := s.getCommittedModel(cursor.StudyID, cursor.Version)
	if errors.Is(err, ErrNotCommitted) {
		return 0, cycleComplete, nil
	}
	if err != nil {
		return 0, cycleComplete, err
	}
	data, err := s.readVerifiedModel(model)
	if err != nil {
		return getModelSize(s.findStudy(cursor.StudyID)), cycleComplete, s.repairModel(ctx, model)
	}
	return len(data), cycleComplete, nil
}

// advanceScrubCursor returns the model to verify, and whether it is the last of a cycle.
func (s *Store) advanceScrubCursor() (current scrubCursor, isLast bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current = s.progress.Scrub
	current.StudyID = max(current.StudyID, 1)
	switch {
	case current.Version < s.findStudy(current.StudyID).GetHeadVersion():
		s.progress.Scrub = scrubCursor{current.StudyID, s.skipArchived(current.StudyID, current.Version+1)}
	case s.findStudy(current.StudyID+1) != nil:
		s.progress.Scrub = scrubCursor{current.StudyID + 1, 0}
	default:
		s.progress.Scrub, isLast = scrubCursor{}, true
	}
	return current, isLast
}
