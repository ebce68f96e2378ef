package statemachine

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// GetSegmentStore returns the local copies of the segments.
func (l *Ledger) GetSegmentStore() *segment.Store { return l.segments }

// ListSegments returns the segments that the state refers to, other than those
// of models. After RestoreCheckpoint, some may have no local copy.
func (l *Ledger) ListSegments() []segment.Reference {
	references, _ := l.current.Load().db.ListReferences()
	return references
}

// ListAllSegments is ListSegments with the segments of ArchiveModels.
func (l *Ledger) ListAllSegments() []segment.Reference {
	_, references := l.current.Load().db.ListReferences()
	return references
}

// GetModelArchiveRange calls that method of the current database.
func (l *Ledger) GetModelArchiveRange(studyID uint32) (archivedVersion, archivableVersion uint64) {
	return l.current.Load().db.GetModelArchiveRange(studyID)
}

// FindUnarchivedVersion calls that method of the current database.
func (l *Ledger) FindUnarchivedVersion(studyID uint32, version uint64) uint64 {
	return l.current.Load().db.FindUnarchivedVersion(studyID, version)
}

// ArchiveModels stores the verified models of the block that begins at firstVersion as a segment. The state refers to it
// durably after the next FlushEntries. For a block that is archived, it writes the local copy again. Calls must not overlap.
func (l *Ledger) ArchiveModels(studyID uint32, firstVersion uint64, models *[auditindex.BlockSize][]byte, publishTimeMs int64) error {
	reference, err := archive.WriteModelSegment(l.segments, firstVersion, models, publishTimeMs)
	if err != nil {
		return err
	}
	_, err = readStore(l, func(s *store) (any, error) {
		s.modelMutex.Lock()
		defer s.modelMutex.Unlock()
		if err := s.getFailure(); err != nil {
			return nil, err
		}
		return nil, s.db.AddModelReference(studyID, firstVersion, reference)
	})
	return err
}

// ReadArchivedModel returns the model of a version that FindUnarchivedVersion skips.
func (l *Ledger) ReadArchivedModel(studyID uint32, version uint64) ([]byte, error) {
	return readStore(l, func(s *store) ([]byte, error) { return s.db.ReadModel(studyID, version) })
}

// ReadVersionRecords calls that method of the current database.
func (l *Ledger) ReadVersionRecords(studyID uint32, version uint64) ([]*fedfencev1.Record, error) {
	return readStore(l, func(s *store) ([]*fedfencev1.Record, error) { return s.db.ReadVersionRecords(studyID, version) })
}

// SearchVersionStubs calls that method of the current database.
func (l *Ledger) SearchVersionStubs(studyID uint32, version uint64) (records []*fedfencev1.Record, missing []*segment.MissingError, err error) {
	_, err = readStore(l, func(s *store) (_ any, err error) {
		records, missing, err = s.db.SearchVersionStubs(studyID, version)
		return nil, err
	})
	return records, missing, err
}

// ListModelSegments maps the hash of each segment of ArchiveModels to its first model.
func (l *Ledger) ListModelSegments() (map[segment.Hash]*fedfencev1.LostModel, error) {
	return readStore(l, func(s *store) (map[segment.Hash]*fedfencev1.LostModel, error) {
		firstModels := make(map[segment.Hash]*fedfencev1.LostModel)
		for _, entry := range s.head.Load().studies {
			archivedVersion, _ := s.db.GetModelArchiveRange(entry.study.Id)
			for version := uint64(1); version <= archivedVersion; version += auditindex.BlockSize {
				if s.db.FindUnarchivedVersion(entry.study.Id, version) == version {
					continue
				}
				reference, err := s.db.ReadModelReference(entry.study.Id, version)
				if err != nil {
					return nil, err
				}
				firstModels[reference.Hash] = &fedfencev1.LostModel{StudyId: entry.study.Id, Version: version}
			}
		}
		return firstModels, nil
	})
}

// inheritModels durably adds the model segments that only previous has.
func (s *store) inheritModels(previous *store) error {
	for _, entry := range s.head.Load().studies {
		if err := s.db.InheritModelSegments(previous.db, entry.study.Id); err != nil {
			return err
		}
	}
	return s.flushBatches(context.Background())
}
