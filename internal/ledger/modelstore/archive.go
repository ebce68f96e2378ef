package modelstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

const (
	// maxArchivedParameterCount keeps a segment below about 50 MB. A larger model is worth its own file.
	maxArchivedParameterCount = 1 << 16
	// blocksPerFlush bounds the models that are on the disk twice.
	blocksPerFlush = 16
)

var errLostModel = errors.New("no replica has an intact copy of the model")

// Archive keeps the models of old versions in segments, one per block. *statemachine.Ledger documents the methods.
type Archive interface {
	GetModelArchiveRange(studyID uint32) (archivedVersion, archivableVersion uint64)
	FindUnarchivedVersion(studyID uint32, version uint64) uint64
	ArchiveModels(studyID uint32, firstVersion uint64, models *[auditindex.BlockSize][]byte, publishTimeMs int64) error
	ReadArchivedModel(studyID uint32, version uint64) ([]byte, error)
	ReadVersionRecords(studyID uint32, version uint64) ([]*fedfencev1.Record, error)
	SearchVersionStubs(studyID uint32, version uint64) ([]*fedfencev1.Record, []*segment.MissingError, error)
	FlushEntries(ctx context.Context) (uint64, error)
}

func (s *Store) isArchivable(study *fedfencev1.Study) bool {
	return s.config.Archive != nil && study.GetParameterCount() <= maxArchivedParameterCount
}

// skipArchived returns the first version from number on that needs its own file.
func (s *Store) skipArchived(studyID uint32, number uint64) uint64 {
	if s.config.Archive == nil {
		return number
	}
	return s.config.Archive.FindUnarchivedVersion(studyID, number)
}

// versionPage is count consecutive versions.
type versionPage struct{ first, count uint64 }

// findFilePage returns the first versions in [first, end) that need their own files, up to repairPageSize. Its count is 0 if there is none.
func (s *Store) findFilePage(studyID uint32, first, end uint64) (page versionPage) {
	page.first = s.skipArchived(studyID, first)
	for page.first+page.count < end && page.count < repairPageSize {
		next := page.first + page.count
		if page.count > 0 && s.skipArchived(studyID, next) > next {
			break
		}
		page.count = min(min(getNextBlockStart(next), end)-page.first, repairPageSize)
	}
	return page
}

// listFilePages returns the versions in [first, end) that need their own files, in ascending order.
func (s *Store) listFilePages(studyID uint32, first, end uint64) (pages []versionPage) {
	for page := s.findFilePage(studyID, first, end); page.count > 0; page = s.findFilePage(studyID, page.first+page.count, end) {
		pages = append(pages, page)
	}
	return pages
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
// the ledger durably refers to a segment from which its model was read back. A block with a lost model keeps its files until a repair.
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
				p.SkippedBlocks = slices.DeleteFunc(slices.Clone(p.SkippedBlocks), func(first uint64) bool { return first > archivedVersion })
			})
			continue
		}
		blocks, paths, blockErr := s.archiveBlocks(study, cursor, min(archivableVersion+1, cursor.NextVersion))
		if err := s.deleteArchivedFiles(ctx, paths); err != nil {
			return err
		}
		s.updateProgress(study.GetId(), func(p *studyProgress) {
			for _, first := range blocks {
				for ; p.ArchivedVersion < first; p.ArchivedVersion += auditindex.BlockSize {
					p.SkippedBlocks = p.SkippedBlocks.setVersion(p.ArchivedVersion+1, true)
				}
				p.SkippedBlocks = p.SkippedBlocks.setVersion(first, false)
			}
		})
		if len(blocks) < blocksPerFlush {
			return blockErr
		}
	}
	return ctx.Err()
}

// archiveBlocks archives up to blocksPerFlush blocks that end before version end. It returns their first versions and the paths of their files.
func (s *Store) archiveBlocks(study *fedfencev1.Study, cursor studyProgress, end uint64) (blocks []uint64, paths []string, _ error) {
	var newBlocks []uint64
	for first := cursor.ArchivedVersion + 1; first < end; first += auditindex.BlockSize {
		newBlocks = append(newBlocks, first)
	}
	allowsGaps := s.config.AllowsArchiveGaps != nil && s.config.AllowsArchiveGaps()
	// The skipped blocks come last, so that their errors stop no new block.
	for _, first := range append(newBlocks, cursor.SkippedBlocks...) {
		if first+auditindex.BlockSize > end || len(blocks) == blocksPerFlush {
			continue
		}
		blockPaths, err := s.archiveBlock(study, first)
		if err == nil {
			blocks, paths = append(blocks, first), append(paths, blockPaths...)
		} else if isLost := errors.Is(err, errLostModel) || s.isLostSegmentError(err); !isLost || !allowsGaps {
			return blocks, paths, fmt.Errorf("archive models: %w", err)
		}
	}
	return blocks, paths, nil
}

// archiveBlock returns the paths of the block's files, once a local segment has their models.
func (s *Store) archiveBlock(study *fedfencev1.Study, firstVersion uint64) (paths []string, err error) {
	for number := firstVersion; number < firstVersion+auditindex.BlockSize; number++ {
		if s.IsLost(study.GetId(), number) {
			return nil, fmt.Errorf("study %d, version %d: %w", study.GetId(), number, errLostModel)
		}
	}
	models, err := s.listCommittedModels(study, firstVersion, auditindex.BlockSize)
	if err != nil || len(models) < auditindex.BlockSize {
		return nil, cmp.Or(err, ErrNotCommitted)
	}
	if s.isArchived(models[0]) && slices.ContainsFunc(models, s.lacksFile) {
		err = ErrMissing // Otherwise each pass would read the files of SalvageModels.
	}
	var contents [auditindex.BlockSize][]byte
	for i := 0; i < len(models) && err == nil; i++ {
		if contents[i], err = s.readStoredModel(models[i]); errors.Is(err, ErrMissing) && !s.isArchived(models[i]) {
			s.setMissing(models[i], true) // RetryMissingModels fetches it, or finds it lost.
		}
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
