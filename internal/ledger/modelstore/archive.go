package modelstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

const (
	// maxArchivedParameterCount keeps a segment below about 50 MB. A larger model is worth its own file.
	maxArchivedParameterCount = 1 << 16
	// blocksPerFlush bounds the models that are on the disk twice.
	blocksPerFlush = 16
)

// Archive keeps the models of old versions in segments, one per block. *statemachine.Ledger documents the methods.
type Archive interface {
	GetModelArchiveRange(studyID uint32) (archivedVersion, archivableVersion uint64)
	ArchiveModels(studyID uint32, firstVersion uint64, models *[auditindex.BlockSize][]byte, publishTimeMs int64) error
	ReadArchivedModel(studyID uint32, version uint64) ([]byte, error)
	ReadVersionRecord(studyID uint32, version uint64) (*fedfencev1.Record, error)
	FlushEntries(ctx context.Context) (uint64, error)
}

func (s *Store) isArchivable(study *fedfencev1.Study) bool {
	return s.config.Archive != nil && study.GetParameterCount() <= maxArchivedParameterCount
}

// skipArchived returns the first version from number on that needs its own file.
func (s *Store) skipArchived(studyID uint32, number uint64) uint64 {
	if s.config.Archive == nil || number == 0 {
		return number
	}
	archivedVersion, _ := s.config.Archive.GetModelArchiveRange(studyID)
	return max(number, archivedVersion+1)
}

func (s *Store) isArchived(model committedModel) bool {
	return s.skipArchived(model.version.GetStudyId(), model.version.GetNumber()) > model.version.GetNumber()
}

func (s *Store) readArchivedModel(model committedModel) ([]byte, error) {
	data, err := s.config.Archive.ReadArchivedModel(model.version.GetStudyId(), model.version.GetNumber())
	if err == nil && !model.matchesHash(data) {
		return nil, fmt.Errorf("archived model of %v: %w", model, ErrMissing)
	}
	return data, err
}

// ArchiveModels moves the files of old, small models to segments. A file is deleted only after
// the ledger durably refers to a segment from which its model was read back.
func (s *Store) ArchiveModels(ctx context.Context) error {
	var errs []error
	for _, study := range s.config.Ledger.ListStudies() {
		if s.isArchivable(study) {
			errs = append(errs, s.archiveStudy(ctx, study))
		}
	}
	return errors.Join(errs...)
}

func (s *Store) archiveStudy(ctx context.Context, study *fedfencev1.Study) error {
	for ctx.Err() == nil {
		cursor := s.getProgress(study.GetId())
		archivedVersion, archivableVersion := s.config.Archive.GetModelArchiveRange(study.GetId())
		if cursor.ArchivedVersion > archivedVersion {
			// The ledger's state was set aside with its segments, so the deleted files are needed again.
			s.updateProgress(study.GetId(), func(p *studyProgress) {
				p.ArchivedVersion, p.NextVersion = archivedVersion, min(p.NextVersion, archivedVersion+1)
			})
			continue
		}
		end := min(archivableVersion+1, cursor.NextVersion, cursor.ArchivedVersion+blocksPerFlush*auditindex.BlockSize+1)
		if cursor.ArchivedVersion+auditindex.BlockSize >= end {
			return nil
		}
		var paths []string
		var blockErr error
		for ; cursor.ArchivedVersion+auditindex.BlockSize < end; cursor.ArchivedVersion += auditindex.BlockSize {
			blockPaths, err := s.archiveBlock(study, cursor.ArchivedVersion+1)
			if err != nil {
				blockErr = fmt.Errorf("archive models: %w", err)
				break
			}
			paths = append(paths, blockPaths...)
		}
		if err := s.deleteArchivedFiles(ctx, paths); err != nil {
			return err
		}
		s.updateProgress(study.GetId(), func(p *studyProgress) { p.ArchivedVersion = cursor.ArchivedVersion })
		if blockErr != nil {
			return blockErr
		}
	}
	return ctx.Err()
}

// archiveBlock returns the paths of the block's files, once a local segment has their models.
func (s *Store) archiveBlock(study *fedfencev1.Study, firstVersion uint64) (paths []string, err error) {
	models, err := s.listCommittedModels(study, firstVersion, auditindex.BlockSize)
	if err != nil || len(models) < auditindex.BlockSize {
		return nil, cmp.Or(err, ErrNotCommitted)
	}
	var contents [auditindex.BlockSize][]byte
	for i := 0; i < len(models) && err == nil; i++ {
		contents[i], err = s.readStoredModel(models[i])
	}
	if last := models[len(models)-1]; err == nil {
		err = s.config.Archive.ArchiveModels(study.GetId(), firstVersion, &contents, last.version.GetPublishTimeMs())
	} else if s.isArchived(last) {
		err = nil // Another replica wrote the segment, or a crash interrupted the deletion.
	}
	for i := 0; i < len(models) && err == nil; i++ {
		if _, statErr := s.config.FS.Stat(models[i].path); statErr == nil {
			_, err = s.readArchivedModel(models[i])
			paths = append(paths, models[i].path)
		}
	}
	return paths, err
}

func (s *Store) deleteArchivedFiles(ctx context.Context, paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	if _, err := s.config.Archive.FlushEntries(ctx); err != nil {
		return err
	}
	var errs []error
	directories := make(map[string]bool)
	for _, path := range paths {
		errs, directories[s.config.FS.PathDir(path)] = append(errs, s.config.FS.Remove(path)), true
	}
	for directory := range directories {
		errs = append(errs, durablevfs.SyncDirectory(s.config.FS, directory))
	}
	return errors.Join(errs...)
}
