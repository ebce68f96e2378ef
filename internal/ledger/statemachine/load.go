package statemachine

import (
	"encoding/binary"
	"errors"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/governor"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// loadTables builds the head and the in-memory tables from the database.
func (s *store) loadTables() error {
	state, err := readState(s.db)
	if err != nil {
		return err
	}
	h := &head{State: state, superseded: make(chan struct{})}
	err = schema.ScanPrefix(s.db, schema.StudyTable.NewKey(), func(_ schema.Key, value []byte) error {
		study := new(fedfencev1.Study)
		if err := schema.ParseMessage(schema.StudyTable, value, study); err != nil {
			return err
		}
		if state.ClusterVersion == initialClusterVersion {
			clearLaterFields(study.ProtoReflect())
		}
		hasPartRows := study.Terms == nil
		if hasPartRows {
			if err := loadParts(s.db, study); err != nil {
				return err
			}
		}
		if h.studies = append(h.studies, studyHead{study, state.Position, hasPartRows}); h.getStudy(study.Id) != study {
			return schema.NewRowError(schema.StudyTable, "missing")
		}
		return nil
	})
	if err != nil {
		return err
	}
	if h.credentials, err = loadCredentials(s.db); err != nil {
		return err
	}
	if h.ArchiveKeys, err = loadArchiveKeys(s.db); err != nil {
		return err
	}
	if h.AcceptedLosses, err = loadAcceptedLosses(s.db); err != nil {
		return err
	}
	if h.LogArchive, err = loadLogArchive(s.db); err != nil {
		return err
	}
	if h.UnreconciledRegistrars, err = loadUnreconciledRegistrars(s.db); err != nil {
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
	group.SetLimit(governor.GetMaxCoreCount())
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
	group.Go(s.loadCancellationCounts)
	group.Go(s.loadRemovedDevices)
	group.Go(s.loadExpiringRejections)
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
			return errors.Join(s.mandates[i].loadSpent(s.db, entry.study), s.mandates[i].loadExclusions(s.db, entry.study.Id),
				s.mandates[i].loadDeferredRetirements(s.db, entry.study.Id))
		})
	}
	return group.Wait()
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
	err = schema.ScanHistory(s.db, schema.HistoryTable.NewKey().AddBytes([]byte{shard}), func(id protocol.PatientID, position uint64, event schema.ConsentEvent) error {
		for recordIndex <= keys.records.length && keys.records.getElement(recordIndex).id != id {
			recordIndex++
		}
		if recordIndex > keys.records.length {
			return schema.NewRowError(schema.PatientKeyTable, "missing")
		}
		patient := patientLinks{keys.records.getElement(recordIndex), &links}
		if event.IsGrant {
			if h.getStudy(event.Study) == nil {
				return schema.NewRowError(schema.StudyTable, "missing")
			}
			summary := &grants[event.Study-1]
			summary.indexLimit = max(summary.indexLimit, event.Index+1)
			if previous := patient.getLink(event.Study); previous.hasGrant {
				summary.regrants = append(summary.regrants, regrant{event.Index, previous.index})
			}
		}
		patient.addEvent(position, event, anyIdentity)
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
	return schema.ScanPrefix(s.db, schema.PatientKeyTable.NewKey().AddBytes([]byte{shard}), func(k schema.Key, value []byte) error {
		if len(k) != 1+schema.PatientIDSize+4 || len(value) < 8 || protocol.PublicKey(value[8:]).Algorithm() == 0 {
			return schema.NewMalformedRowError(schema.PatientKeyTable)
		}
		id, generation := protocol.PatientID(k[1:]), binary.BigEndian.Uint32(k[1+schema.PatientIDSize:])
		if record == nil || record.id != id {
			record = keys.records.getElement(keys.records.appendElement(patientRecord{id: id}))
		}
		record.key = keys.appendKey(generation, value[8:])
		return nil
	})
}

func (s *store) loadMandates(studyID uint32) error {
	// A local copy, because adjacent studies share cache lines.
	var active consent.Index
	err := schema.ScanMandates(s.db, schema.MandateRowTable.NewKey().AddUint32(studyID), func(_, index uint32, mandate consent.Mandate) error {
		active.GrantMandate(index, mandate)
		return nil
	})
	s.mandates[studyID-1].active = active
	return err
}

// checkMandateStudies returns an error if a mandate's row is outside the key ranges of the studies.
func (s *store) checkMandateStudies(h *head) error {
	rejectRow := func(schema.Key, []byte) error { return schema.NewRowError(schema.StudyTable, "missing") }
	return errors.Join(
		schema.ScanRows(s.db, schema.MandateRowTable.NewKey(), schema.MandateRowTable.NewKey().AddUint32(1), rejectRow),
		schema.ScanRows(s.db, schema.MandateRowTable.NewKey().AddUint32(uint32(len(h.studies))+1), schema.MandateRowTable.NewKey().GetPrefixEnd(), rejectRow))
}
