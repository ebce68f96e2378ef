package statemachine

import (
	"context"
	"errors"
	"fmt"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// getBlock returns the number, from 1, of the block that has a version above 0.
func getBlock(version uint64) uint32 { return uint32((version-1)/auditindex.BlockSize) + 1 }

// GetModelArchiveRange returns the last version of a study whose model is in a segment, and the last one
// whose model may be added to one. Both are multiples of auditindex.BlockSize. Version 0 is never archived.
func (l *Ledger) GetModelArchiveRange(studyID uint32) (archivedVersion, archivableVersion uint64) {
	c := &l.current.Load().catalog
	archivedCount := c.countSegments(series{modelSegment, studyID})
	archivableCount := max(archivedCount, c.countSegments(series{manifestSegment, studyID}))
	return uint64(archivedCount) * auditindex.BlockSize, uint64(archivableCount) * auditindex.BlockSize
}

// ArchiveModels stores the verified models of the block that begins at firstVersion as a segment. The state refers to it
// durably after the next FlushEntries. For a block that is archived, it writes the local copy again. Calls must not overlap.
func (l *Ledger) ArchiveModels(studyID uint32, firstVersion uint64, models *[auditindex.BlockSize][]byte, publishTimeMs int64) error {
	var entries []segment.Entry
	for offset, model := range models {
		entries = append(entries, segment.Entry{Key: firstVersion + uint64(offset), Value: model})
	}
	reference, data := segment.EncodeSegment(entries, publishTimeMs)
	if err := l.segments.WriteSegment(reference, data); err != nil {
		return err
	}
	_, err := readStore(l, func(s *store) (any, error) {
		return nil, s.addModelReference(studyID, getBlock(firstVersion), reference)
	})
	return err
}

func (s *store) addModelReference(studyID, block uint32, reference segment.Reference) error {
	s.catalog.modelMutex.Lock()
	defer s.catalog.modelMutex.Unlock()
	models := series{modelSegment, studyID}
	if count := s.catalog.countSegments(models); block <= count || s.getFailure() != nil {
		return s.getFailure()
	} else if block > count+1 {
		return fmt.Errorf("archive models of study %d: block is %d, expected at most %d", studyID, block, count+1)
	}
	batch := s.db.NewBatch()
	return errors.Join(s.catalog.commitReference(batch, models, reference), batch.Close())
}

// ReadArchivedModel returns the model of a version that GetModelArchiveRange reports as archived.
func (l *Ledger) ReadArchivedModel(studyID uint32, version uint64) ([]byte, error) {
	return readStore(l, func(s *store) ([]byte, error) {
		return readEntry(s.db, s.segments, pageID{series{modelSegment, studyID}, getBlock(version), version})
	})
}

// inheritModelSegments durably adds the model segments that only previous has. The sender of
// a snapshot may have archived fewer models than its recipient, which has deleted their files.
func (s *store) inheritModelSegments(previous *store) error {
	for _, entry := range s.head.Load().studies {
		models := series{modelSegment, entry.study.Id}
		for block := s.catalog.countSegments(models) + 1; block <= previous.catalog.countSegments(models); block++ {
			reference, err := models.readReference(previous.db, block)
			if err != nil {
				return err
			}
			if err := s.addModelReference(models.studyID, block, reference); err != nil {
				return err
			}
		}
	}
	return s.flushBatches(context.Background())
}
