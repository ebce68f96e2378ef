package ledger

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const patientIDSize = len(protocol.PatientID{})

// load builds the head and the in-memory tables from the database.
func (s *store) load() error {
	state, err := readState(s.db)
	if err != nil {
		return err
	}
	h := &head{State: state, superseded: make(chan struct{})}
	err = scanPrefix(s.db, studyTable.newKey(), func(_ key, value []byte) error {
		study := new(fedfencev1.Study)
		if err := parseMessage(studyTable, value, study); err != nil {
			return err
		}
		if h.studies = append(h.studies, studyHead{study, state.Position}); h.getStudy(study.Id) != study {
			return newRowError(studyTable, "missing")
		}
		return nil
	})
	if err != nil {
		return err
	}
	s.head.Store(h)
	s.mandates = make([]mandateTable, len(h.studies))

	// The loaders write to different fields.
	var group errgroup.Group
	group.Go(func() error { return s.loadPatients(h) })
	group.Go(func() error { return s.loadMandates(h) })
	group.Go(func() error { return s.loadFrontier(state.Position) })
	group.Go(s.loadRestorePosition)
	return group.Wait()
}

func readState(reader pebble.Reader) (State, error) {
	state := State{Membership: new(fedfencev1.Membership)}
	err := readRow(reader, progressTable.newKey(), func(value []byte) error { return parseProgress(value, &state) })
	if errors.Is(err, ErrNotFound) {
		// Every entry writes the row, so the database must be empty.
		return state, scanRows(reader, nil, nil, func(key, []byte) error { return newRowError(progressTable, "missing") })
	}
	if err != nil {
		return state, err
	}
	return state, scanRows(reader, membershipTable.newKey(), metadataTable.newKey().getPrefixEnd(), func(k key, value []byte) error {
		if table(k[0]) == membershipTable {
			return parseMessage(membershipTable, value, state.Membership)
		}
		state.Metadata = bytes.Clone(value)
		return nil
	})
}

// loadPatients replays each patient's keys and consent events in order.
func (s *store) loadPatients(h *head) error {
	s.patients = newPatientTable()
	err := scanPrefix(s.db, patientKeyTable.newKey(), func(k key, _ []byte) error {
		if len(k) != 1+patientIDSize+4 {
			return newMalformedRowError(patientKeyTable)
		}
		s.patients.setKeyGeneration(protocol.PatientID(k[1:]), bigEndian.Uint32(k[1+patientIDSize:]))
		return nil
	})
	if err != nil {
		return err
	}
	return scanHistory(s.db, historyTable.newKey(), func(patient protocol.PatientID, position uint64, event consentEvent) error {
		if event.isGrant {
			if h.getStudy(event.study) == nil {
				return newRowError(studyTable, "missing")
			}
			mandates := &s.mandates[event.study-1]
			mandates.grantCount = max(mandates.grantCount, event.index+1)
		}
		s.patients.addEvent(patient, position, event)
		return nil
	})
}

// scanHistory visits the consent events whose keys begin with prefix.
func scanHistory(reader pebble.Reader, prefix key, visit func(patient protocol.PatientID, position uint64, event consentEvent) error) error {
	return scanPrefix(reader, prefix, func(k key, value []byte) error {
		event, err := parseConsentEvent(value)
		if err != nil || len(k) != 1+patientIDSize+8 {
			return newMalformedRowError(historyTable)
		}
		return visit(protocol.PatientID(k[1:]), bigEndian.Uint64(k[1+patientIDSize:]), event)
	})
}

func (s *store) loadMandates(h *head) error {
	return scanMandates(s.db, mandateRowTable.newKey(), func(study, index uint32, mandate consent.Mandate) error {
		if h.getStudy(study) == nil {
			return newRowError(studyTable, "missing")
		}
		s.mandates[study-1].active.Grant(index, mandate)
		return nil
	})
}
