package statemachine

import (
	"encoding/binary"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2"

	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// deferredRetirements maps the index of an exhausted mandate to the position of the approval whose lower
// charge would have revived it. Such a mandate covers no round that opens after that position.
type deferredRetirements map[uint32]uint64

// intersectMandates returns those of mandates that have a deferred retirement.
func (d deferredRetirements) intersectMandates(mandates *roaring.Bitmap) *roaring.Bitmap {
	deferred := roaring.New()
	if len(d) > 0 {
		for index := range roaring.Values(mandates) {
			if d[index] != 0 {
				deferred.Add(index)
			}
		}
	}
	return deferred
}

// deferRetirements keeps mandates active for the open round. Its publication, or else openRound, retires them.
func (t *transaction) deferRetirements(studyID uint32, mandates *roaring.Bitmap) {
	m := t.getMandates(studyID)
	if m.deferred == nil {
		m.deferred = make(deferredRetirements)
	}
	for index := range roaring.Values(mandates) {
		if m.deferred[index] == 0 {
			m.deferred[index] = t.Position
			t.setRow(schema.RetirementTable.NewKey().AddUint32(studyID).AddUint32(index), binary.BigEndian.AppendUint64(t.buffer[:0], t.Position))
		}
	}
}

func (m *mandateTable) loadDeferredRetirements(reader pebble.Reader, studyID uint32) error {
	m.deferred = make(deferredRetirements)
	return schema.ScanPrefix(reader, schema.RetirementTable.NewKey().AddUint32(studyID), func(k schema.Key, value []byte) error {
		if len(k) != 1+4+4 || len(value) != 8 {
			return schema.NewMalformedRowError(schema.RetirementTable)
		}
		m.deferred[binary.BigEndian.Uint32(k[5:])] = binary.BigEndian.Uint64(value)
		return nil
	})
}
