package statemachine

import (
	"encoding/binary"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A version changes amounts all over mandateTable.spent, so storing each change
// would rewrite the whole table. Version n stores only the chunks whose number is n
// modulo spentStorePeriod, and loading adds the later manifests to each chunk.
const (
	spentChunkLength = 1024
	spentStorePeriod = 64
)

// mandateTable holds the mandates of one study, and its patients' spent privacy budgets.
type mandateTable struct {
	// active omits retired mandates.
	active consent.Index
	// firstIndexes maps every mandate index to that of its patient's first mandate.
	firstIndexes []uint32
	// spent is indexed by first index. Elements beyond its length are 0.
	spent []uint64
	// maxSpent is the largest element of spent.
	maxSpent uint64
	// lostCharge is Study.lost_charge, which spent and maxSpent omit.
	lostCharge uint64
	// exclusions has the excluded patients, by first index.
	exclusions map[uint32]*fedfencev1.Exclusion
	deferred   deferredRetirements
}

// getSpent returns the sum of the charges of the mandate's patient, including lostCharge.
func (m *mandateTable) getSpent(index uint32) uint64 {
	if int(index) < len(m.firstIndexes) && int(m.firstIndexes[index]) < len(m.spent) {
		return m.lostCharge + m.spent[m.firstIndexes[index]]
	}
	return m.lostCharge
}

// findExhausted returns the mandates to which privacy allows no further contribution.
func (m *mandateTable) findExhausted(mandates *roaring.Bitmap, privacy protocol.Privacy) *roaring.Bitmap {
	exhausted := roaring.New()
	if !privacy.AllowsContribution(m.lostCharge + m.maxSpent) {
		mandates.Iterate(func(index uint32) bool {
			if !privacy.AllowsContribution(m.getSpent(index)) {
				exhausted.Add(index)
			}
			return true
		})
	}
	return exhausted
}

func (m *mandateTable) addSpent(firstIndex uint32, charge uint64) {
	m.spent[firstIndex] += charge
	m.maxSpent = max(m.maxSpent, m.spent[firstIndex])
}

func (m *mandateTable) extendSpent() {
	m.spent = append(m.spent, make([]uint64, len(m.firstIndexes)-len(m.spent))...)
}

// chargeManifest adds the charge of a private study's version to each contributor's spent budget.
func (t *transaction) chargeManifest(version *fedfencev1.Version, manifest *roaring.Bitmap) {
	m := t.getMandates(version.StudyId)
	m.extendSpent()
	// Revocations wait meanwhile. Without a call for each index, the cache misses of many overlap.
	for iterator, indexes := manifest.ManyIterator(), make([]uint32, spentChunkLength); len(indexes) == spentChunkLength; {
		indexes = indexes[:iterator.NextMany(indexes)]
		for _, index := range indexes {
			m.addSpent(m.firstIndexes[index], version.Charge)
		}
	}
	t.storeSpent(version.StudyId, version.Number)
}

// storeSpent stores the chunks of a version. loadSpent relies on it for every version, also one that charges nothing.
func (t *transaction) storeSpent(studyID uint32, versionNumber uint64) {
	m := t.getMandates(studyID)
	for chunk := int(versionNumber % spentStorePeriod); chunk*spentChunkLength < len(m.spent); chunk += spentStorePeriod {
		t.buffer = t.buffer[:0]
		for _, spent := range m.spent[chunk*spentChunkLength : min((chunk+1)*spentChunkLength, len(m.spent))] {
			t.buffer = binary.AppendUvarint(t.buffer, spent)
		}
		t.setRow(schema.SpentTable.NewKey().AddUint32(studyID).AddUint32(uint32(chunk)), t.buffer)
	}
}

// loadSpent requires firstIndexes.
func (m *mandateTable) loadSpent(reader pebble.Reader, study *fedfencev1.Study) error {
	if m.lostCharge = study.LostCharge; !consent.GetPrivacy(study.Terms).IsPrivate() {
		return nil
	}
	m.extendSpent()
	if err := schema.ScanPrefix(reader, schema.SpentTable.NewKey().AddUint32(study.Id), m.parseSpentChunk); err != nil {
		return err
	}
	for age := range min(study.HeadVersion, spentStorePeriod) {
		var row schema.VersionRow
		if err := schema.ReadRequiredRow(reader, schema.GetVersionKey(study.Id, study.HeadVersion-age), row.ParseValue); err != nil {
			return err
		}
		if row.SourceVersion != nil {
			continue
		}
		manifest, err := schema.ReadManifest(reader, row.PinnedPosition)
		if err != nil {
			return err
		}
		if manifest.IsEmpty() || int(manifest.Maximum()) >= len(m.firstIndexes) {
			return schema.NewRowError(schema.HistoryTable, "missing")
		}
		manifest.Iterate(func(index uint32) bool {
			first := m.firstIndexes[index]
			// The subtraction can wrap, which keeps the remainder: the period divides 2^64.
			if chunkAge := (study.HeadVersion - uint64(first/spentChunkLength)) % spentStorePeriod; age < chunkAge {
				m.addSpent(first, row.Charge)
			}
			return true
		})
	}
	return nil
}

func (m *mandateTable) parseSpentChunk(k schema.Key, value []byte) error {
	if len(k) != 1+4+4 {
		return schema.NewMalformedRowError(schema.SpentTable)
	}
	for i := int(binary.BigEndian.Uint32(k[5:])) * spentChunkLength; len(value) > 0; i++ {
		spent, size := binary.Uvarint(value)
		if size <= 0 || i >= len(m.spent) {
			return schema.NewMalformedRowError(schema.SpentTable)
		}
		m.addSpent(uint32(i), spent)
		value = value[size:]
	}
	return nil
}

// regrant links a mandate to the same patient's previous one in the study.
type regrant struct{ index, previousIndex uint32 }

// grantSummary describes the grants that some patients made to one study.
type grantSummary struct {
	// indexLimit exceeds every mandate index.
	indexLimit uint32
	regrants   []regrant
}

// buildFirstIndexes takes the summaries of all patients.
func buildFirstIndexes(summaries []grantSummary) []uint32 {
	var firstIndexes []uint32
	for _, summary := range summaries {
		firstIndexes = slices.Grow(firstIndexes, max(0, int(summary.indexLimit)-len(firstIndexes)))
		for index := uint32(len(firstIndexes)); index < summary.indexLimit; index++ {
			firstIndexes = append(firstIndexes, index)
		}
		for _, r := range summary.regrants {
			firstIndexes[r.index] = r.previousIndex
		}
	}
	// A previous index is lower, so its element is already final.
	for index, previousIndex := range firstIndexes {
		firstIndexes[index] = firstIndexes[previousIndex]
	}
	return firstIndexes
}

func (r rules) getMandates(studyID uint32) *mandateTable { return &r.store.mandates[studyID-1] }

// addMandate activates the mandate of a grant, and returns its index.
func (t *transaction) addMandate(grant *protocol.Grant) uint32 {
	m := t.getMandates(grant.Study)
	index := uint32(len(m.firstIndexes))
	m.firstIndexes = append(m.firstIndexes, index)
	if previous := t.store.patients.getPatient(grant.Patient).getLink(grant.Study); previous.hasGrant {
		m.firstIndexes[index] = m.firstIndexes[previous.index]
	}
	m.active.GrantMandate(index, consent.Mandate{Scope: grant.Scope, GrantPosition: t.Position, ExpiryMs: grant.ExpiryMs})
	t.setRow(schema.GetMandateKey(grant.Study, index), schema.NewMandateRow(grant, index, t.Position).AppendValue(t.buffer[:0]))
	return index
}

// removeMandate makes the mandate cover no round. It may have been removed before.
func (t *transaction) removeMandate(studyID, index uint32) {
	t.getMandates(studyID).active.EndMandate(index)
	t.deleteRow(schema.GetMandateKey(studyID, index))
}

// retireMandates ends the coverage of mandates that their patients have not ended.
func (t *transaction) retireMandates(studyID uint32, mandates *roaring.Bitmap, record *fedfencev1.Record) {
	if mandates.IsEmpty() {
		return
	}
	for index := range roaring.Values(mandates) {
		t.removeMandate(studyID, index)
	}
	record.StudyId, record.Retired = studyID, mandates.ToArray()
}

// retireExhausted retires those of mandates to which the study's current terms allow no further contribution, or whose retirement was deferred.
func (t *transaction) retireExhausted(studyID uint32, mandates *roaring.Bitmap, record *fedfencev1.Record) {
	m := t.getMandates(studyID)
	exhausted := m.findExhausted(mandates, consent.GetPrivacy(t.getStudy(studyID).Terms))
	t.retireMandates(studyID, roaring.Or(exhausted, m.deferred.intersectMandates(mandates)), record)
}
