package statemachine

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// runAuditIndexer adds complete blocks of versions to the audit index, and archives old rows, outside
// ApplyEntry, until the store stops. No answer depends on its progress, only an audit's cost.
func (s *store) runAuditIndexer(logger *slog.Logger) {
	archiver, blockCounts := archive.NewArchiver(s.db), make(map[uint32]uint64)
	archiveRows := func(h *head) (bool, error) {
		// Replicas of the initial cluster version cannot read a snapshot with archived rows.
		if h.ClusterVersion < signedTermsVersion {
			return false, nil
		}
		found, err := archiver.ArchiveNextSegment(archive.Head{Position: h.Position, TimeMs: h.TimeMs, Studies: h.listStudiesChangedAfter(0)})
		if found {
			err = errors.Join(err, archiver.CompactRecords(s.lifetime, s.flushBatches), archiver.CompactStudyRows(s.lifetime, s.flushBatches))
		}
		return found, err
	}
	for {
		startTime := time.Now()
		for _, entry := range s.head.Load().studies {
			id, blockCount := entry.study.Id, entry.study.HeadVersion/auditindex.BlockSize
			if blockCount == blockCounts[id] {
				continue
			}
			if err := s.indexStudy(id, entry.study.HeadVersion); err != nil {
				logger.Error("build audit index", "study_id", id, "error", err)
			} else {
				blockCounts[id] = blockCount
			}
		}
		found, err := archiveRows(s.head.Load())
		if s.getFailure() != nil {
			return
		} else if err != nil {
			// Every replica archives the same rows, so a row that cannot be archived must not stop
			// the store. Pebble's listener still reports a damaged file.
			logger.Error("archive history", "error", err)
		}
		if found && err == nil {
			s.wakeAuditIndexer()
		} else {
			s.lastArchivalPass.Store(&archivalPass{startTime, err})
		}
		select {
		case <-s.indexSignal:
		case <-s.lifetime.Done():
			return
		}
	}
}

type archivalPass struct {
	startTime time.Time
	err       error
}

// AwaitArchival returns once each segment that is due is written, or with the error of one that is not.
// Ledger time alone makes records due, which does not wake the archiver.
func (l *Ledger) AwaitArchival(ctx context.Context) (err error) {
	const pollInterval = 2 * time.Millisecond
	for callTime := time.Now(); err == nil; {
		l.current.Load().wakeAuditIndexer()
		err = errors.Join(timeutil.Sleep(ctx, pollInterval), l.current.Load().getFailure())
		if pass := l.current.Load().lastArchivalPass.Load(); pass != nil && pass.startTime.After(callTime) {
			return pass.err
		}
	}
	return err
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
		row, err := schema.ReadBlockVersion(s.db, studyID, block, i)
		if err != nil {
			return err
		}
		versions[i].Compensation = row.Compensation
		if versions[i].Manifest, err = schema.ReadManifest(s.db, row.PinnedPosition); err != nil {
			return err
		}
	}
	return auditindex.AddBlock(s.db.DB.DB, studyID, block, &versions)
}
