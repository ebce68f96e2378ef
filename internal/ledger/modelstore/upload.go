package modelstore

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
)

// UploadModels copies new models to Config.Objects, and deletes the local copies that it
// need not retain, each directly after it has verified the object.
func (s *Store) UploadModels(ctx context.Context) error {
	for _, study := range s.config.Ledger.ListStudies() {
		if s.isArchivable(study) {
			continue // Its models are uploaded as segments.
		}
		cursor := s.getProgress(study.GetId())
		err := s.visitModels(study, cursor.UploadedVersion, cursor.NextVersion, func(model committedModel) (bool, error) {
			if _, err := s.uploadModel(ctx, model); err != nil {
				return false, err
			}
			s.updateProgress(study.GetId(), func(p *studyProgress) { p.UploadedVersion++ })
			return true, nil
		})
		if err != nil {
			return err
		}
		// The last stored model stays: it is the head, or the parent of a derivation.
		err = s.visitModels(study, cursor.EvictedVersion, min(max(cursor.NextVersion, 1)-1, study.GetHeadVersion()),
			func(model committedModel) (bool, error) { return s.evictModel(ctx, model) })
		if err != nil {
			return err
		}
	}
	return nil
}

// visitModels visits the applied versions from first up to, but excluding, end, while visit returns true.
func (s *Store) visitModels(study *fedfencev1.Study, first, end uint64, visit func(committedModel) (bool, error)) error {
	for number, continues := first, true; continues && number < min(end, study.GetHeadVersion()+1); number++ {
		model, err := s.getCommittedModel(study.GetId(), number)
		if err != nil {
			return err
		}
		if continues, err = visit(model); err != nil {
			return fmt.Errorf("upload model of %v: %w", model, err)
		}
	}
	return nil
}

// uploadModel returns false if there is no intact local copy. The scrub repairs that.
func (s *Store) uploadModel(ctx context.Context, model committedModel) (bool, error) {
	data, _ := s.readStoredModel(model)
	if data == nil {
		return false, ctx.Err()
	}
	return true, s.config.Objects.WriteObject(ctx, data)
}

// evictModel returns false for a model that is too recent.
func (s *Store) evictModel(ctx context.Context, model committedModel) (bool, error) {
	if s.needsLocalCopy(model) {
		return false, nil
	}
	isUploaded, err := s.uploadModel(ctx, model)
	if err == nil && isUploaded {
		err = errors.Join(s.config.FS.Remove(model.path), durablevfs.SyncDirectory(s.config.FS, s.config.FS.PathDir(model.path)))
	}
	if err == nil {
		s.updateProgress(model.version.GetStudyId(), func(p *studyProgress) { p.EvictedVersion++ })
	}
	return true, err
}

// needsLocalCopy is false if an intact object suffices.
func (s *Store) needsLocalCopy(model committedModel) bool {
	study := s.findStudy(model.version.GetStudyId())
	return s.config.Objects == nil || s.isArchivable(study) || s.config.Objects.IsRetainedLocally(model.version.GetPublishTimeMs()) ||
		model.version.GetNumber() >= study.GetHeadVersion()
}

func (s *Store) readObject(ctx context.Context, model committedModel) ([]byte, error) {
	data, err := s.config.Objects.ReadObject(ctx, [sha256.Size]byte(model.version.GetModelHash()))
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
			s.updateProgress(studyID, func(p *studyProgress) { p.NextVersion, p.UploadedVersion, p.EvictedVersion = 0, 0, 0 })
		}
	}
	s.progress.ObjectStoreID = id
}
