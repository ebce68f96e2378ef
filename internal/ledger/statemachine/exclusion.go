package statemachine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const maxExcludedIndexCount = 1000

func validateExclusion(exclusion *fedfencev1.ExcludeMandates) error {
	if count := len(exclusion.GetIndexes()); count == 0 || count > maxExcludedIndexCount {
		return fmt.Errorf("indexes has %d mandates, expected 1 to %d", count, maxExcludedIndexCount)
	}
	return protocol.ValidateText("reason", exclusion.Reason, 1, maxCommentBytes)
}

func isFromReviewer(message *fedfencev1.Command) bool {
	return strings.HasPrefix(message.GetCredential().GetHolder(), "reviewer/")
}

func (r rules) checkExcluder(message *fedfencev1.Command, studyID uint32) *fedfencev1.Rejection {
	switch {
	case r.ClusterVersion < QuotaClusterVersion:
		return r.checkOwner(message.Actor, studyID)
	case !isFromReviewer(message):
		return newRejection(reasonInvalidArgument, "credential has the holder %q, expected a reviewer", message.GetCredential().GetHolder())
	case r.ClusterVersion >= ArchiveClusterVersion && r.getStudy(studyID).GetLastRound().GetState() == roundOpen:
		return nil // The open round of a closed study still uses its mandates.
	}
	return r.checkStudyNotClosed(studyID)
}

func (r rules) checkExclusion(message *fedfencev1.Command, exclusion *fedfencev1.ExcludeMandates) *fedfencev1.Rejection {
	if rejection := r.checkExcluder(message, exclusion.StudyId); rejection != nil {
		return rejection
	}
	if index := slices.Max(exclusion.Indexes); int(index) >= len(r.getMandates(exclusion.StudyId).firstIndexes) {
		return newRejection(reasonNotFound, "study %d has no mandate %d", exclusion.StudyId, index)
	}
	return nil
}

// excludePatients excludes the patients who granted the mandates, and retires their active ones.
func (t *transaction) excludePatients(study *fedfencev1.Study, indexes []uint32, record *fedfencev1.Record) {
	m, active := t.getMandates(study.Id), roaring.New()
	exclusion := &fedfencev1.Exclusion{Position: t.Position, TimeMs: t.TimeMs}
	for _, index := range indexes {
		if first := m.firstIndexes[index]; m.exclusions[first] == nil {
			m.setExclusion(first, exclusion)
			t.setMessage(schema.ExclusionTable.NewKey().AddUint32(study.Id).AddUint32(first), exclusion)
			if m.active.ContainsMandate(first) {
				active.Add(first)
			}
		}
	}
	for index, first := range m.firstIndexes {
		if isRegrant := first != uint32(index); isRegrant && m.exclusions[first] != nil && m.active.ContainsMandate(uint32(index)) {
			active.Add(uint32(index))
		}
	}
	study.ExcludedPatientCount = uint32(len(m.exclusions))
	t.retireMandates(study.Id, active, record)
}

func (m *mandateTable) setExclusion(firstIndex uint32, exclusion *fedfencev1.Exclusion) {
	if m.exclusions == nil {
		m.exclusions = make(map[uint32]*fedfencev1.Exclusion)
	}
	m.exclusions[firstIndex] = exclusion
}

// getExclusion returns nil unless the mandate exists and its patient is excluded.
func (m *mandateTable) getExclusion(index uint32) *fedfencev1.Exclusion {
	if int(index) >= len(m.firstIndexes) {
		return nil
	}
	return m.exclusions[m.firstIndexes[index]]
}

// findExcluded returns the mandates of excluded patients.
func (m *mandateTable) findExcluded(mandates *roaring.Bitmap) *roaring.Bitmap {
	excluded := roaring.New()
	if len(m.exclusions) > 0 {
		for index := range roaring.Values(mandates) {
			if m.getExclusion(index) != nil {
				excluded.Add(index)
			}
		}
	}
	return excluded
}

func (m *mandateTable) loadExclusions(reader pebble.Reader, studyID uint32) error {
	return schema.ScanPrefix(reader, schema.ExclusionTable.NewKey().AddUint32(studyID), func(k schema.Key, value []byte) error {
		if len(k) != 1+4+4 {
			return schema.NewMalformedRowError(schema.ExclusionTable)
		}
		exclusion := new(fedfencev1.Exclusion)
		m.setExclusion(binary.BigEndian.Uint32(k[5:]), exclusion)
		return schema.ParseMessage(schema.ExclusionTable, value, exclusion)
	})
}
