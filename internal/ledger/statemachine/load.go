package statemachine

import (
	"bytes"
	"errors"
	"runtime"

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
		if state.ClusterVersion == initialClusterVersion {
			clearLaterFields(study.ProtoReflect())
		}
		if h.studies = append(h.studies, studyHead{study, state.Position}); h.getStudy(study.Id) != study {
			return newRowError(studyTable, "missing")
		}
		return nil
	})
	if err != nil {
		return err
	}
	if h.credentials, err = loadCredentials(s.db); err != nil {
		return err
	}
	if h.NodeTrust, err = loadNodeTrust(s.db); err != nil {
		return err
	}
	s.head.Store(h)
	s.patients.keys = &s.keys
	s.tableHead, s.mandates = h, make([]mandateTable, len(h.studies))

	// The loaders write to different fields. The longest ones start first.
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, entry := range h.studies {
		group.Go(func() error { return s.loadMandates(entry.study.Id) })
	}
	var grants [shardCount][]grantSummary
	for shard := range shardCount {
		group.Go(func() (err error) { grants[shard], err = s.loadShard(h, byte(shard)); return err })
	}
	group.Go(func() error { return s.checkMandateStudies(h) })
	group.Go(func() error { return s.loadFrontier(state.Position) })
	group.Go(s.loadRestorePosition)
	group.Go(s.loadRejectedGrants)
	group.Go(s.loadClosures)
	if err := group.Wait(); err != nil {
		return err
	}
	for i, entry := range h.studies {
		group.Go(func() error {
			summaries := make([]grantSummary, shardCount)
			for shard := range summaries {
				summaries[shard] = grants[shard][i]
			}
			s.mandates[i].firstIndexes = buildFirstIndexes(summaries)
			return errors.Join(s.mandates[i].loadSpent(s.db, entry.study), s.mandates[i].loadExclusions(s.db, entry.study.Id))
		})
	}
	return group.Wait()
}

func readState(reader pebble.Reader) (State, error) {
	state := State{Membership: new(fedfencev1.Membership), ClusterVersion: initialClusterVersion}
	err := readRow(reader, progressTable.newKey(), func(value []byte) error { return parseProgress(value, &state) })
	if errors.Is(err, ErrNotFound) {
		// Every entry writes the row, so the database must be empty.
		return state, scanRows(reader, nil, nil, func(key, []byte) error { return newRowError(progressTable, "missing") })
	}
	if err != nil {
		return state, err
	}
	return state, scanRows(reader, membershipTable.newKey(), benchmarkTable.newKey().getPrefixEnd(), func(k key, value []byte) error {
		switch table(k[0]) {
		case membershipTable:
			return parseMessage(membershipTable, value, state.Membership)
		case metadataTable:
			state.Metadata = bytes.Clone(value)
		default:
			state.IsBenchmark = true
		}
		return nil
	})
}

// loadShard loads the patients whose IDs begin with the byte shard. It
// returns a summary of their grants for each study.
func (s *store) loadShard(h *head, shard byte) (grants []grantSummary, err error) {
	// Local copies, because adjacent shards share cache lines.
	var keys keyShard
	var links pagedArray[studyLink]
	if err := s.loadKeys(shard, &keys); err != nil {
		return nil, err
	}
	grants = make([]grantSummary, len(h.studies))
	recordIndex := uint32(1)
	err = scanHistory(s.db, historyTable.newKey().addBytes([]byte{shard}), func(id protocol.PatientID, position uint64, event consentEvent) error {
		for recordIndex <= keys.records.length && keys.records.getElement(recordIndex).id != id {
			recordIndex++
		}
		if recordIndex > keys.records.length {
			return newRowError(patientKeyTable, "missing")
		}
		patient := patientLinks{keys.records.getElement(recordIndex), &links}
		if event.isGrant {
			if h.getStudy(event.study) == nil {
				return newRowError(studyTable, "missing")
			}
			summary := &grants[event.study-1]
			summary.indexLimit = max(summary.indexLimit, event.index+1)
			if previous := patient.getLink(event.study); previous.hasGrant {
				summary.regrants = append(summary.regrants, regrant{event.index, previous.index})
			}
		}
		patient.addEvent(position, event)
		return nil
	})
	if err != nil {
		return nil, err
	}
	keys.rebuildSlots()
	s.keys.shards[shard], s.patients.links[shard] = keys, links
	s.patientCount.Add(int64(keys.records.length))
	return grants, nil
}

// loadKeys appends the shard's records to keys, in patient order.
func (s *store) loadKeys(shard byte, keys *keyShard) error {
	var record *patientRecord
	return scanPrefix(s.db, patientKeyTable.newKey().addBytes([]byte{shard}), func(k key, value []byte) error {
		if len(k) != 1+patientIDSize+4 || len(value) < 8 || protocol.PublicKey(value[8:]).Algorithm() == 0 {
			return newMalformedRowError(patientKeyTable)
		}
		id, generation := protocol.PatientID(k[1:]), bigEndian.Uint32(k[1+patientIDSize:])
		if record == nil || record.id != id {
			record = keys.records.getElement(keys.records.appendElement(patientRecord{id: id}))
		}
		record.key = keys.appendKey(generation, value[8:])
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

func (s *store) loadMandates(studyID uint32) error {
	// A local copy, because adjacent studies share cache lines.
	var active consent.Index
	err := scanMandates(s.db, mandateRowTable.newKey().addUint32(studyID), func(_, index uint32, mandate consent.Mandate) error {
		active.GrantMandate(index, mandate)
		return nil
	})
	s.mandates[studyID-1].active = active
	return err
}

// checkMandateStudies returns an error if a mandate's row is outside the key ranges of the studies.
func (s *store) checkMandateStudies(h *head) error {
	rejectRow := func(key, []byte) error { return newRowError(studyTable, "missing") }
	return errors.Join(
		scanRows(s.db, mandateRowTable.newKey(), mandateRowTable.newKey().addUint32(1), rejectRow),
		scanRows(s.db, mandateRowTable.newKey().addUint32(uint32(len(h.studies))+1), mandateRowTable.newKey().getPrefixEnd(), rejectRow))
}
