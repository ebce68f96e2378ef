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

// loadTables builds the head and the in-memory tables from the database.
func (s *store) loadTables() error {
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

// loadedPatient is an element of a list in patient order, which sizes a map before it is filled.
type loadedPatient[T any] struct {
	id    protocol.PatientID
	value T
}

// getOrAppendPatient returns the value of the last element, after appending one unless that is the patient's.
func getOrAppendPatient[T any](list *[]loadedPatient[T], patient protocol.PatientID) *T {
	if len(*list) == 0 || (*list)[len(*list)-1].id != patient {
		*list = append(*list, loadedPatient[T]{id: patient})
	}
	return &(*list)[len(*list)-1].value
}

// loadPatients scans the keys and the consent events in parallel, and then
// writes each patient to each map once: a write costs a cache miss.
func (s *store) loadPatients(h *head) error {
	var locations []loadedPatient[keyLocation]
	var states []loadedPatient[patientState]
	var group errgroup.Group
	group.Go(func() (err error) { locations, err = s.loadKeys(); return err })
	group.Go(func() (err error) { states, err = s.loadHistory(h); return err })
	if err := group.Wait(); err != nil {
		return err
	}
	group.Go(func() error {
		s.keys.locations = make(map[protocol.PatientID]keyLocation, len(locations))
		for _, patient := range locations {
			s.keys.locations[patient.id] = patient.value
		}
		return nil
	})
	s.patients.patients = make(map[protocol.PatientID]patientState, len(locations))
	for _, patient := range locations {
		var state patientState
		if len(states) > 0 && states[0].id == patient.id {
			state, states = states[0].value, states[1:]
		}
		state.keyGeneration = patient.value.generation
		s.patients.patients[patient.id] = state
	}
	if err := group.Wait(); err != nil || len(states) == 0 {
		return err
	}
	return newRowError(patientKeyTable, "missing")
}

func (s *store) loadKeys() (locations []loadedPatient[keyLocation], err error) {
	err = scanPrefix(s.db, patientKeyTable.newKey(), func(k key, value []byte) error {
		if len(k) != 1+patientIDSize+4 || len(value) < 8 || protocol.PublicKey(value[8:]).Algorithm() == 0 {
			return newMalformedRowError(patientKeyTable)
		}
		*getOrAppendPatient(&locations, protocol.PatientID(k[1:])) = s.keys.appendKey(bigEndian.Uint32(k[1+patientIDSize:]), value[8:])
		return nil
	})
	return locations, err
}

// loadHistory replays each patient's consent events in order.
func (s *store) loadHistory(h *head) (states []loadedPatient[patientState], err error) {
	s.patients = newPatientTable()
	err = scanHistory(s.db, historyTable.newKey(), func(patient protocol.PatientID, position uint64, event consentEvent) error {
		if event.isGrant {
			if h.getStudy(event.study) == nil {
				return newRowError(studyTable, "missing")
			}
			mandates := &s.mandates[event.study-1]
			mandates.grantCount = max(mandates.grantCount, event.index+1)
		}
		state := getOrAppendPatient(&states, patient)
		*state = s.patients.updateLinks(*state, position, event)
		return nil
	})
	return states, err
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
