package statemachine

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// GetPatientKey returns the patient's key of any generation, or ErrNotFound.
func (l *Ledger) GetPatientKey(patient protocol.PatientID, generation uint32) (protocol.PublicKey, error) {
	return readStore(l, func(s *store) (publicKey protocol.PublicKey, err error) {
		switch currentKey, currentGeneration := s.keys.getCurrentKey(patient); {
		case generation == 0 || generation > currentGeneration:
			return nil, ErrNotFound
		case generation == currentGeneration:
			return currentKey, nil
		}
		return readPatientKey(s.db, patient, generation)
	})
}

func readPatientKey(reader pebble.Reader, patient protocol.PatientID, generation uint32) (publicKey protocol.PublicKey, err error) {
	err = readRow(reader, getPatientKeyKey(patient, generation), func(value []byte) error {
		if len(value) < 8 {
			return newMalformedRowError(patientKeyTable)
		}
		publicKey = bytes.Clone(value[8:])
		return nil
	})
	return publicKey, err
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
	return nil, fmt.Errorf("study %d: %w", id, ErrNotFound)
}

// IsRecorded reports whether a command with the same identity was accepted.
func (l *Ledger) IsRecorded(message *fedfencev1.Command) (bool, error) {
	c, rejection := parseCommand(l.options.Cluster, message)
	if rejection != nil {
		return false, nil
	}
	return readStore(l, func(s *store) (bool, error) {
		err := readRow(s.db, c.identityKey, func([]byte) error { return nil })
		if errors.Is(err, ErrNotFound) {
			return false, nil
		}
		return err == nil, err
	})
}

// GetStudyByName returns the study, or ErrNotFound.
func (l *Ledger) GetStudyByName(name string) (*fedfencev1.Study, error) {
	if study := l.getHead().findStudyByName(name); study != nil {
		return study, nil
	}
	return nil, fmt.Errorf("study %.80q: %w", name, ErrNotFound)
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

// listRows returns the first limit rows from start up to, but excluding, end.
func listRows[T any](reader pebble.Reader, start, end key, limit int, parse func(k key, value []byte) (T, error)) ([]T, error) {
	var rows []T
	err := scanRows(reader, start, end, func(k key, value []byte) error {
		if len(rows) >= limit {
			return errStopScan
		}
		row, err := parse(k, value)
		rows = append(rows, row)
		return err
	})
	if err != nil {
		return nil, err
	}
	return rows, nil
}

func parseRoundRow(k key, value []byte) (*fedfencev1.Round, error) {
	round := new(fedfencev1.Round)
	return round, parseMessage(table(k[0]), value, round)
}

// ListRounds returns up to limit rounds of a study, from firstNumber.
func (l *Ledger) ListRounds(studyID uint32, firstNumber uint64, limit int) ([]*fedfencev1.Round, error) {
	return readStore(l, func(s *store) ([]*fedfencev1.Round, error) {
		return listStudyRows(s, roundTable, studyID, max(firstNumber, 1), limit, parseRoundRow)
	})
}

// ListRoundEvents returns up to limit rounds, each as it opened or ended after
// afterPosition, in position order. The list is complete through the returned position.
func (l *Ledger) ListRoundEvents(afterPosition uint64, limit int) ([]*fedfencev1.Round, uint64, error) {
	throughPosition := l.GetState().Position
	if throughPosition <= afterPosition || limit <= 0 {
		return nil, afterPosition, nil
	}
	rounds, err := readStore(l, func(s *store) ([]*fedfencev1.Round, error) {
		reader := s.db.NewSnapshot()
		rounds, err := reader.listRoundEvents(afterPosition, throughPosition, limit)
		return rounds, errors.Join(err, reader.Close())
	})
	if err != nil {
		return nil, afterPosition, err
	}
	if len(rounds) == limit {
		throughPosition = max(rounds[limit-1].OpenPosition, rounds[limit-1].EndPosition)
	}
	return rounds, throughPosition, nil
}

// GetVersion returns a version with its manifest, or ErrNotFound. Version 0 is the initial model.
func (l *Ledger) GetVersion(studyID uint32, number uint64) (*fedfencev1.Version, error) {
	return readStore(l, func(s *store) (*fedfencev1.Version, error) {
		var row versionRow
		if err := readRow(s.db, getVersionKey(studyID, number), row.parseValue); err != nil {
			return nil, fmt.Errorf("version %d of study %d: %w", number, studyID, err)
		}
		err := readRequiredRow(s.db, getRecordKey(row.PinnedPosition), func(value []byte) error {
			leaf, err := s.readLeaf(value)
			if err != nil {
				return err
			}
			record, err := recordRow(leaf).parseRecord()
			row.Manifest = record.GetCommand().GetPublish().GetManifest()
			return err
		})
		if err != nil {
			return nil, err
		}
		return row.Version, nil
	})
}

// ListVersions returns up to limit versions of a study, from firstNumber, without manifests.
func (l *Ledger) ListVersions(studyID uint32, firstNumber uint64, limit int) ([]*fedfencev1.Version, error) {
	return readStore(l, func(s *store) ([]*fedfencev1.Version, error) {
		return listStudyRows(s, versionTable, studyID, firstNumber, limit, func(_ key, value []byte) (*fedfencev1.Version, error) {
			var row versionRow
			err := row.parseValue(value)
			return row.Version, err
		})
	})
}

// readRecord omits the manifest of an archived record.
func readRecord(reader pebble.Reader, position uint64) (record *fedfencev1.Record, err error) {
	err = readRequiredRow(reader, getRecordKey(position), func(value []byte) (err error) {
		record, err = recordRow(value).parseRecord()
		return err
	})
	return record, err
}

// ListRecords returns the applied records after afterPosition, through
// throughPosition. It stops after the record with which their size reaches maxBytes.
func (l *Ledger) ListRecords(afterPosition, throughPosition uint64, maxBytes int) ([]*fedfencev1.Record, error) {
	return l.listRecords(afterPosition, throughPosition, maxBytes, (*store).readLeaf)
}

func (l *Ledger) listRecords(afterPosition, throughPosition uint64, maxBytes int, copyRow rowCopier) ([]*fedfencev1.Record, error) {
	position, err := readStore(l, func(s *store) (uint64, error) { return s.head.Load().Position, nil })
	if throughPosition = min(throughPosition, position); err != nil || afterPosition >= throughPosition {
		return nil, err
	}
	rows, err := l.listRecordRows(afterPosition, throughPosition, maxBytes, copyRow)
	if err != nil {
		return nil, err
	}
	records := make([]*fedfencev1.Record, len(rows))
	for i, row := range rows {
		if records[i], err = recordRow(row).parseRecord(); err != nil {
			return nil, l.current.Load().reportError(err)
		}
	}
	return records, nil
}
