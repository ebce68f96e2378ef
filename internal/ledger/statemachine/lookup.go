package statemachine

import (
	"errors"
	"fmt"
	"iter"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// GetPatientKey returns the patient's key of any generation, or ErrNotFound.
func (l *Ledger) GetPatientKey(patient protocol.PatientID, generation uint32) (protocol.PublicKey, error) {
	return readStore(l, func(s *store) (publicKey protocol.PublicKey, err error) {
		switch currentKey, currentGeneration := s.keys.getCurrentKey(patient); {
		case generation == 0 || generation > currentGeneration:
			return nil, schema.ErrNotFound
		case generation == currentGeneration:
			return currentKey, nil
		}
		return schema.ReadPatientKey(s.db, patient, generation)
	})
}

// GetKeyGeneration returns the generation of the patient's current key, or 0 for an unknown patient.
func (l *Ledger) GetKeyGeneration(patient protocol.PatientID) uint32 {
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	return r.store.patients.getPatient(patient).getKeyGeneration()
}

// GetStudy returns the study, or ErrNotFound.
func (l *Ledger) GetStudy(id uint32) (*fedfencev1.Study, error) {
	if study := l.getHead().getStudy(id); study != nil {
		return study, nil
	}
	return nil, fmt.Errorf("study %d: %w", id, schema.ErrNotFound)
}

// IsRecorded reports whether a command with the same identity was accepted.
func (l *Ledger) IsRecorded(message *fedfencev1.Command) (bool, error) {
	c, rejection := parseCommand(l.options.listClusters(), message)
	if rejection != nil {
		return false, nil
	}
	return readStore(l, func(s *store) (bool, error) {
		h := s.head.Load()
		h.resolveStudyName(c)
		for _, k := range h.listIdentityKeys(c) {
			if err := schema.ReadRow(s.db, k, func([]byte) error { return nil }); !errors.Is(err, schema.ErrNotFound) {
				return err == nil, err
			}
		}
		return false, nil
	})
}

// FindWriteRecord returns the record of a signed write, for any cluster ID. It returns nil if there is none.
func (l *Ledger) FindWriteRecord(message *fedfencev1.Command) (*fedfencev1.Record, error) {
	writeID := protocol.ComputeWriteID(GetSignedWrite(message).GetPayload())
	return readStore(l, func(s *store) (*fedfencev1.Record, error) {
		return readRecordByIdentity(s.db.DB, schema.WriteTable.NewKey().AddBytes(writeID[:]), message)
	})
}

// GetStudyByName returns the study, or ErrNotFound.
func (l *Ledger) GetStudyByName(name string) (*fedfencev1.Study, error) {
	if study := l.getHead().findStudyByName(name); study != nil {
		return study, nil
	}
	return nil, fmt.Errorf("study %.80q: %w", name, schema.ErrNotFound)
}

func (h *head) findStudyByName(name string) *fedfencev1.Study {
	for _, entry := range h.studies {
		if entry.study.Name == name {
			return entry.study
		}
	}
	return nil
}

// ListStudies returns all studies in ID order.
func (l *Ledger) ListStudies() []*fedfencev1.Study { return l.getHead().listStudiesChangedAfter(0) }

func (h *head) listStudiesChangedAfter(position uint64) []*fedfencev1.Study {
	var studies []*fedfencev1.Study
	for _, entry := range h.studies {
		if entry.changePosition > position {
			studies = append(studies, entry.study)
		}
	}
	return studies
}

func (h *head) isRoundOpen(studyID uint32, round uint64) bool {
	last := h.getStudy(studyID).GetLastRound()
	return last.GetState() == roundOpen && last.GetNumber() == round
}

// IterateStudies iterates over the studies of one state in ID order, from firstID.
func (l *Ledger) IterateStudies(firstID uint32) iter.Seq[*fedfencev1.Study] {
	h := l.getHead()
	return func(yield func(*fedfencev1.Study) bool) {
		for id := max(firstID, 1); h.getStudy(id) != nil && yield(h.getStudy(id)); {
			id++
		}
	}
}
