package statemachine

import (
	"log/slog"
	"math"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// runAuditIndexer adds complete blocks of versions to the audit index, and archives old rows, outside
// ApplyEntry, until the store stops. No answer depends on its progress, only an audit's cost.
func (s *store) runAuditIndexer(logger *slog.Logger) {
	archiver := &archiver{store: s, firstPosition: math.MaxUint64}
	for {
		for _, entry := range s.head.Load().studies {
			if err := s.indexStudy(entry.study.Id, entry.study.HeadVersion); err != nil {
				logger.Error("build audit index", "study_id", entry.study.Id, "error", s.reportError(err))
			}
		}
		if found, err := archiver.archiveNextSegment(); s.getFailure() != nil {
			return
		} else if err != nil {
			// Every replica archives the same rows, so a row that cannot be archived must not stop
			// the store. Pebble's listener still reports a damaged file.
			logger.Error("archive history", "error", err)
		} else if found {
			s.wakeAuditIndexer()
		}
		select {
		case <-s.indexSignal:
		case <-s.lifetime.Done():
			return
		}
	}
}

func (s *store) wakeAuditIndexer() {
	select {
	case s.indexSignal <- struct{}{}:
	default:
	}
}

func (s *store) indexStudy(studyID uint32, headVersion uint64) error {
	blockCount, err := auditindex.ReadBlockCount(s.db, studyID)
	for ; err == nil && uint64(blockCount) < headVersion/auditindex.BlockSize && s.getFailure() == nil; blockCount++ {
		err = s.indexBlock(studyID, blockCount+1)
	}
	return err
}

func (s *store) indexBlock(studyID, block uint32) error {
	var versions [auditindex.BlockSize]auditindex.Version
	for i := range versions {
		row, err := readBlockVersion(s.db, studyID, block, i)
		if err != nil {
			return err
		}
		versions[i].Compensation = row.compensation
		if versions[i].Manifest, err = readManifest(s.db, row.PinnedPosition); err != nil {
			return err
		}
	}
	return auditindex.AddBlock(s.db.DB, studyID, block, &versions)
}

// readManifest is for versions that are not archived. It does not validate the bitmap again: ApplyEntry did, and Pebble verifies checksums.
func readManifest(reader pebble.Reader, pinnedPosition uint64) (*roaring.Bitmap, error) {
	record, err := readRecord(reader, pinnedPosition)
	if err != nil {
		return nil, err
	}
	manifest := roaring.New()
	if record.Command.GetRollback() != nil {
		return manifest, nil
	}
	if _, err := manifest.FromBuffer(record.Command.GetPublish().GetManifest()); err != nil {
		return nil, newMalformedRowError(recordTable)
	}
	return manifest, nil
}
