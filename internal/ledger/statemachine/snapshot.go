package statemachine

import (
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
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
		opened := s.openSnapshot(patient)
		defer func() { err = errors.Join(err, opened.Close()) }()
		return nil, read(opened)
	})
	return err
}

func (s *store) openSnapshot(patient *protocol.PatientID) *reader.Snapshot {
	opened := &reader.Snapshot{ArchivedPosition: s.db.GetArchivedPosition(), Caches: &s.readCaches}
	s.commitMutex.RLock()
	defer s.commitMutex.RUnlock()
	h := s.head.Load()
	opened.Reader, opened.Summary, opened.Position = s.db.NewSnapshot(), headSummary{h}, h.Position
	opened.RestorePosition = s.restorePosition
	if patient != nil {
		opened.Patient = rules{head: h, store: s}.summarizePatient(*patient)
	}
	return opened
}

func (r rules) summarizePatient(patient protocol.PatientID) reader.PatientSummary {
	entry := r.store.patients.getPatient(patient)
	summary := reader.PatientSummary{KeyGeneration: entry.getKeyGeneration(), ClosureTimeMs: r.store.closureTimes[patient]}
	summary.Key, _ = r.store.keys.getCurrentKey(patient)
	summary.Events, summary.HasAllEvents = entry.listEvents()
	for link := range entry.iterateLinks() {
		if link.hasGrant {
			mandates := r.getMandates(link.study)
			summary.Participations = append(summary.Participations, reader.Participation{
				Study: r.getStudy(link.study), Index: link.index, Position: link.position, IsActive: link.isActive, Spent: mandates.getSpent(link.index),
				IsRetired: link.isActive && !mandates.active.ContainsMandate(link.index), Exclusion: mandates.getExclusion(link.index),
				DeferralPosition: mandates.deferred[link.index],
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

func (source snapshotSource) SetFirstIndexes(granted []*fedfencev1.ViewMandate) error {
	if len(granted) == 0 {
		return nil
	}
	r := source.ledger.lockRules()
	defer r.store.tableMutex.RUnlock()
	for _, mandate := range granted {
		if r.getStudy(mandate.StudyId) == nil || int(mandate.Index) >= len(r.getMandates(mandate.StudyId).firstIndexes) {
			return reader.ErrReplaced // RestoreCheckpoint moved the ledger to an earlier position.
		}
		mandate.FirstIndexOffset = mandate.Index - r.getMandates(mandate.StudyId).firstIndexes[mandate.Index]
	}
	return nil
}
