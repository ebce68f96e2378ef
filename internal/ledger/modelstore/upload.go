package modelstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
)

// UploadModels copies new models to Config.Objects, and deletes the local copies that it need not retain, each
// directly after it has verified the object. It returns the first error, and continues after any but objectstore.ErrUnreachable.
func (s *Store) UploadModels(ctx context.Context) (firstErr error) {
	for _, study := range s.config.Ledger.ListStudies() {
		if s.isArchivable(study) {
			continue // Its models are uploaded as segments.
		}
		err := s.uploadStudy(ctx, study)
		if firstErr = cmp.Or(firstErr, err); errors.Is(err, objectstore.ErrUnreachable) {
			return err
		}
	}
	return firstErr
}

func (s *Store) uploadStudy(ctx context.Context, study *fedfencev1.Study) (firstErr error) {
	setRetried := func(number uint64, isRetried bool) {
		s.updateProgress(study.GetId(), func(p *studyProgress) { p.RetriedUploads = p.RetriedUploads.setVersion(number, isRetried) })
	}
	// visitVersion reports whether a cursor may pass the version.
	visitVersion := func(number uint64, isEvicted bool) bool {
		model, err := s.getUploadableModel(study.GetId(), number)
		if s.isLostSegmentError(err) {
			if _, err = s.getReadableModel(study.GetId(), number); !s.isLostSegmentError(err) {
				firstErr = cmp.Or(firstErr, err) // The caller fetches the segment that has the version's record.
			}
			setRetried(number, true)
			return true
		}
		if firstErr = cmp.Or(firstErr, err); err != nil || errors.Is(firstErr, objectstore.ErrUnreachable) || isEvicted && s.needsLocalCopy(model) {
			return false
		}
		if err = s.uploadModel(ctx, model, isEvicted); errors.Is(err, objectstore.ErrUnreachable) {
			firstErr = err
			return false
		} else if err != nil && firstErr == nil {
			firstErr = fmt.Errorf("upload model of %v: %w", model, err)
		}
		setRetried(number, err != nil)
		return true
	}
	cursor := s.getProgress(study.GetId())
	uploadVersion := func(number uint64) bool {
		return number < cursor.EvictedVersion && visitVersion(number, true) || visitVersion(number, false)
	}
	for _, number := range cursor.RetriedUploads {
		uploadVersion(number)
	}
	for number := cursor.UploadedVersion; number < min(cursor.NextVersion, study.GetHeadVersion()+1) && uploadVersion(number); number++ {
		s.updateProgress(study.GetId(), func(p *studyProgress) { p.UploadedVersion++ })
	}
	// The last stored model stays: it is the head, or the parent of a derivation.
	for number := cursor.EvictedVersion; number+1 < min(cursor.NextVersion, study.GetHeadVersion()+1) && visitVersion(number, true); number++ {
		s.updateProgress(study.GetId(), func(p *studyProgress) { p.EvictedVersion++ })
	}
	return firstErr
}

// uploadModel leaves a model without any copy to the repair. It overwrites
// an unencrypted object only once it has a local copy again.
func (s *Store) uploadModel(ctx context.Context, model committedModel, isEvicted bool) error {
	if _, err := s.config.FS.Stat(model.path); err != nil {
		isEncrypted, err := s.config.Objects.CheckObject(ctx, model.getHash(), 0)
		if isEncrypted || errors.Is(err, objectstore.ErrArchived) {
			return nil
		}
		data, err := s.readObject(ctx, model)
		if errors.Is(err, ErrMissing) {
			s.setMissing(model, true)
			return nil
		} else if err != nil {
			return err
		}
		if err := s.storeFetchedModel(model, data); err != nil {
			return err
		}
	}
	err := s.config.Objects.WriteObject(ctx, model.getHash(), func() ([]byte, error) { return s.readStoredModel(model) })
	if err != nil || !isEvicted {
		return err
	}
	// The cleanup would keep the derivations of a model without a local copy.
	if round := model.version.GetRound(); s.hasDerivation(model) {
		if _, err := s.cleanRounds(model.version.GetStudyId(), round, round); err != nil {
			return err
		}
	}
	return errors.Join(s.config.FS.Remove(model.path), durablevfs.SyncDirectory(s.config.FS, s.config.FS.PathDir(model.path)))
}

// hasObject is objectstore.Store.CheckObject for a model without a local copy.
func (s *Store) hasObject(ctx context.Context, model committedModel, checkInterval time.Duration) (bool, error) {
	isMissing := s.getProgress(model.version.GetStudyId()).MissingVersions.hasVersion(model.version.GetNumber())
	if isMissing {
		checkInterval = objectstore.FullReadInterval // The header of a corrupt object may be intact.
	}
	isEncrypted, err := s.config.Objects.CheckObject(ctx, model.getHash(), checkInterval)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case errors.Is(err, objectstore.ErrArchived):
		return !isMissing, nil
	case err == nil && !isEncrypted:
		s.repeatUpload(model)
	}
	return err == nil, err
}

func (s *Store) repeatUpload(model committedModel) {
	s.updateProgress(model.version.GetStudyId(), func(p *studyProgress) {
		p.RetriedUploads = p.RetriedUploads.setVersion(model.version.GetNumber(), model.version.GetNumber() < p.UploadedVersion)
	})
}

// needsLocalCopy is false if an intact object suffices.
func (s *Store) needsLocalCopy(model committedModel) bool {
	study := s.findStudy(model.version.GetStudyId())
	return s.config.Objects == nil || s.isArchivable(study) || s.config.Objects.IsRetainedLocally(model.version.GetPublishTimeMs()) ||
		model.version.GetNumber() >= study.GetHeadVersion()
}

// IsEvicted reports whether ReadModel would begin with the object store.
func (s *Store) IsEvicted(studyID uint32, version uint64) bool {
	if s.config.Objects == nil {
		return false
	}
	model, err := s.getCommittedModel(studyID, version)
	if err != nil || s.needsLocalCopy(model) {
		return false
	}
	_, err = s.config.FS.Stat(model.path)
	return err != nil
}

// ReadObject returns the object store's copy of a committed model.
func (s *Store) ReadObject(ctx context.Context, studyID uint32, version uint64) ([]byte, error) {
	model, err := s.getReadableModel(studyID, version)
	if err != nil {
		return nil, err
	}
	return s.readObject(ctx, model)
}

func (s *Store) readObject(ctx context.Context, model committedModel) ([]byte, error) {
	data, err := s.config.Objects.ReadObject(ctx, model.getHash())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrMissing
	}
	return data, err
}

// resetObjectProgress makes a store whose object store has changed look for every model again.
func (s *Store) resetObjectProgress() {
	var id string
	if s.config.Objects != nil {
		id = s.config.Objects.GetID()
	}
	if s.progress.ObjectStoreID != "" && s.progress.ObjectStoreID != id {
		for studyID := range s.progress.Studies {
			s.updateProgress(studyID, func(p *studyProgress) {
				p.NextVersion, p.UploadedVersion, p.EvictedVersion, p.RetriedUploads = 0, 0, 0, nil
			})
		}
	}
	s.progress.ObjectStoreID = id
}
