package statemachine

import (
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/reader"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// snapshotSource implements reader.Source.
type snapshotSource struct{ ledger *Ledger }

// headSummary implements reader.Summary.
type headSummary struct{ *head }

func (h headSummary) GetStudy(id uint32) *fedfencev1.Study { return h.getStudy(id) }

func (h headSummary) ListStudiesChangedAfter(position uint64) []*fedfencev1.Study {
	return h.listStudiesChangedAfter(position)
}

func (source snapshotSource) ReadSnapshot(patient *protocol.PatientID, read func(*reader.Snapshot) error) error {
	_, err := readStore(source.ledger, func(s *store) (_ any, err error) {
		opened, awaitRows := s.openSnapshot(patient)
		if opened.Reader, err = awaitRows(); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, opened.Close()) }()
		return nil, read(opened)
	})
	return err
}

// openSnapshot leaves the wait for queued rows to the caller, so that it delays no entry.
func (s *store) openSnapshot(patient *protocol.PatientID) (opened *reader.Snapshot, awaitRows func() (*archive.Reader, error)) {
	opened = &reader.Snapshot{ArchivedPosition: s.db.GetArchivedPosition(), Caches: &s.readCaches}
	s.commitMutex.RLock()
	defer s.commitMutex.RUnlock()
	h := s.head.Load()
	opened.Summary, opened.Position = headSummary{h}, h.Position
	opened.RestorePosition = s.restorePosition
	if patient != nil {
		opened.Patient = rules{head: h, store: s}.summarizePatient(*patient)
	}
	return opened, s.db.QueueSnapshot()
}

func (r rules) summarizePatient(patient protocol.PatientID) reader.PatientSummary {
	entry := r.store.patients.getPatient(patient)
	summary := reader.PatientSummary{KeyGeneration: entry.getKeyGeneration(), ClosureTimeMs: r.store.closures[patient].timeMs}
	summary.Key, _ = r.store.keys.getCurrentKey(patient)
	summary.Events, summary.HasAllEvents = entry.listEvents()
	for link := range entry.iterateLinks() {
		if link.hasGrant {
			mandates := r.getMandates(link.study)
			summary.Participations = append(summary.Participations, reader.Participation{
				Study: r.getStudy(link.study), Index: link.index, Position: link.position, IsActive: link.isActive, Spent: mandates.getReportedSpent(link.index, r.getStudy(link.study).Terms),
				IsRetired: link.isActive && !mandates.active.ContainsMandate(link.index), Exclusion: mandates.getExclusion(link.index),
				DeferralPosition: mandates.deferred[link.index], PrecedesRestore: r.precedesRestore(entry, link),
			})
		}
	}
	return summary
}

func (source snapshotSource) CountGrants() (grantCounts []uint32) {
	r := source.ledger.lockRules()
	defer r.store.tableMutex.RUnlock()
	for i := range r.store.mandates {
		grantCounts = append(grantCounts, uint32(len(r.store.mandates[i].firstIndexes)))
	}
	return grantCounts
}

func (source snapshotSource) ConvertToFirstIndexOffsets(studyID uint32, indexes []uint32) error {
	r := source.ledger.lockRules()
	defer r.store.tableMutex.RUnlock()
	var firstIndexes []uint32
	if r.getStudy(studyID) != nil {
		firstIndexes = r.getMandates(studyID).firstIndexes
	}
	for i, index := range indexes {
		if int(index) >= len(firstIndexes) {
			return reader.ErrReplaced // RestoreCheckpoint moved the ledger to an earlier position.
		}
		indexes[i] = index - firstIndexes[index]
	}
	return nil
}
