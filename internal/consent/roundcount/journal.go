package roundcount

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// Set names a set of mandates by its field number in TallyEntries.
type Set protowire.Number

// These are the sets of Journal.AddMandate.
const (
	Selected Set = iota + 1
	Accepted
	Excluded
	AcceptedAlone
)

// Journal is a tally as an append-only encoding of TallyEntries. A change costs a few bytes, and a
// copy needs only the bytes that it lacks. The zero value is empty. It is not safe for concurrent use.
type Journal struct {
	entries []byte
	// refused keeps a device that repeats a refused upload from extending entries.
	refused map[string]*roaring.Bitmap
	// tally, unless nil, is that of the first parsedSize bytes.
	tally      *Tally
	parsedSize int
}

// NewJournal returns the journal of an aggregator's share that has no mandates yet.
func NewJournal(aggregatorName string) *Journal {
	j := new(Journal)
	j.AddTally(&fedfencev1.ShareTally{Aggregators: []string{aggregatorName}})
	return j
}

// AddMandate adds mandate to set. The caller must bound its repetitions.
func (j *Journal) AddMandate(set Set, mandate uint32) {
	j.entries = protowire.AppendVarint(protowire.AppendTag(j.entries, protowire.Number(set), protowire.VarintType), uint64(mandate))
}

// AddRefusal records that an upload of mandate got the refusal code.
func (j *Journal) AddRefusal(code string, mandate uint32) {
	if j.refused == nil {
		j.refused = make(map[string]*roaring.Bitmap)
	}
	if getOrAddBitmap(j.refused, code).CheckedAdd(mandate) {
		j.AddTally(&fedfencev1.ShareTally{Refused: []*fedfencev1.RefusedUploads{{Code: code, Mandates: consent.MarshalBitmap(roaring.BitmapOf(mandate))}}})
	}
}

// AddTally adds all sets of tally.
func (j *Journal) AddTally(tally *fedfencev1.ShareTally) {
	if entries, err := (proto.MarshalOptions{}).MarshalAppend(j.entries, &fedfencev1.TallyEntries{Tallies: []*fedfencev1.ShareTally{tally}}); err == nil {
		j.entries = entries
	}
}

// AddEntries adds a result of another journal's GetEntries.
func (j *Journal) AddEntries(entries []byte) { j.entries = append(j.entries, entries...) }

// GetEntries returns the entries from offset, which is 0 or an earlier size of the journal. Later calls on j do not change the result.
func (j *Journal) GetEntries(offset int) []byte {
	return slices.Clip(j.entries[min(offset, len(j.entries)):])
}

// ConvertToProto returns the journal as the tally of a round. It skips malformed entries, as AddTallies does.
func (j *Journal) ConvertToProto(studyID uint32, round uint64) *fedfencev1.ShareTally {
	if j.tally == nil {
		j.tally = NewTally()
	}
	entries := new(fedfencev1.TallyEntries)
	_ = proto.Unmarshal(j.entries[j.parsedSize:], entries)
	j.parsedSize = len(j.entries)
	j.tally.Selected.AddMany(entries.GetSelected())
	j.tally.Accepted.AddMany(entries.GetAccepted())
	j.tally.Excluded.AddMany(entries.GetExcluded())
	j.tally.AcceptedAlone.AddMany(entries.GetAcceptedAlone())
	j.tally.AddTallies(entries.GetTallies()...)
	return j.tally.ConvertToProto(studyID, round)
}
