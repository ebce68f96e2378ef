// Package roundcount counts the distinct mandates of one round over all
// aggregators. A device that retries at another aggregator counts once.
package roundcount

import (
	"errors"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Share is one aggregator's CollectResponse, GetProgressResponse or ShareTally.
type Share interface {
	GetSelected() []byte
	GetAccepted() []byte
	GetExcluded() []byte
	GetRefused() []*fedfencev1.RefusedUploads
}

// Tally is the union of shares.
type Tally struct {
	Selected, Accepted, Excluded, AcceptedAlone *roaring.Bitmap
	// AggregatorNames are the sorted names of the aggregators whose ShareTally it includes.
	AggregatorNames []string
	// refused is keyed by refusal code.
	refused map[string]*roaring.Bitmap
}

// NewTally returns an empty tally.
func NewTally() *Tally {
	return &Tally{
		Selected: roaring.New(), Accepted: roaring.New(), Excluded: roaring.New(), AcceptedAlone: roaring.New(), refused: map[string]*roaring.Bitmap{},
	}
}

func getOrAddBitmap(bitmaps map[string]*roaring.Bitmap, key string) *roaring.Bitmap {
	if bitmaps[key] == nil {
		bitmaps[key] = roaring.New()
	}
	return bitmaps[key]
}

// ConvertToProto returns the tally as that of a round.
func (t *Tally) ConvertToProto(studyID uint32, round uint64) *fedfencev1.ShareTally {
	message := &fedfencev1.ShareTally{
		StudyId: studyID, Round: round, Aggregators: t.AggregatorNames, Selected: consent.MarshalBitmap(t.Selected),
		Accepted: consent.MarshalBitmap(t.Accepted), Excluded: consent.MarshalBitmap(t.Excluded), AcceptedAlone: consent.MarshalBitmap(t.AcceptedAlone),
	}
	for _, code := range slices.Sorted(maps.Keys(t.refused)) {
		message.Refused = append(message.Refused, &fedfencev1.RefusedUploads{Code: code, Mandates: consent.MarshalBitmap(t.refused[code])})
	}
	return message
}

// AddTallies adds the well-formed bitmaps of messages. Incomplete statistics must not prevent a publication.
func (t *Tally) AddTallies(messages ...*fedfencev1.ShareTally) {
	var shares []Share
	var acceptedAlone [][]byte
	names := slices.Clone(t.AggregatorNames)
	for _, message := range messages {
		names, shares, acceptedAlone = append(names, message.GetAggregators()...), append(shares, message), append(acceptedAlone, message.GetAcceptedAlone())
	}
	slices.Sort(names)
	t.AggregatorNames = slices.Compact(names)
	_, _ = t.AddShare(shares...), addBitmaps(t.AcceptedAlone, acceptedAlone)
}

// AddShare adds the well-formed bitmaps of each share, and returns the errors of the others. One call is much faster than one for each share.
func (t *Tally) AddShare(shares ...Share) error {
	var selected, accepted, excluded [][]byte
	refused := make(map[string][][]byte)
	for _, share := range shares {
		selected, accepted, excluded = append(selected, share.GetSelected()), append(accepted, share.GetAccepted()), append(excluded, share.GetExcluded())
		for _, uploads := range share.GetRefused() {
			refused[uploads.GetCode()] = append(refused[uploads.GetCode()], uploads.GetMandates())
		}
	}
	errs := []error{addBitmaps(t.Selected, selected), addBitmaps(t.Accepted, accepted), addBitmaps(t.Excluded, excluded)}
	for code, encodings := range refused {
		errs = append(errs, addBitmaps(getOrAddBitmap(t.refused, code), encodings))
	}
	return errors.Join(errs...)
}

func addBitmaps(union *roaring.Bitmap, encodings [][]byte) error {
	var bitmaps []*roaring.Bitmap
	var errs []error
	for _, data := range encodings {
		if bitmap, err := consent.ParseBitmap(data); err != nil {
			errs = append(errs, err)
		} else if !bitmap.IsEmpty() {
			bitmaps = append(bitmaps, bitmap)
		}
	}
	union.Or(consent.UniteBitmaps(bitmaps...))
	return errors.Join(errs...)
}

// CountMandates counts a mandate without an accepted upload under at most one
// refusal code. A final refusal takes precedence over a retryable one.
func (t *Tally) CountMandates() *fedfencev1.RoundCounts {
	counts := &fedfencev1.RoundCounts{
		Accepted: uint32(t.Accepted.GetCardinality()), Excluded: uint32(t.Excluded.GetCardinality()), AcceptedAlone: uint32(t.AcceptedAlone.GetCardinality()),
	}
	counted := t.Accepted.Clone()
	for _, isRetryable := range []bool{false, true} {
		for _, code := range slices.Sorted(maps.Keys(t.refused)) {
			if (&protocol.Refusal{Code: protocol.RefusalCode(code)}).IsRetryable() != isRetryable {
				continue
			}
			if count := roaring.AndNot(t.refused[code], counted).GetCardinality(); count > 0 {
				counts.Refused = append(counts.Refused, &fedfencev1.RefusalCount{Code: code, Count: uint32(count)})
				counted.Or(t.refused[code])
			}
		}
	}
	// An aggregator that did not answer may have selected a device that uploaded elsewhere.
	counts.Selected = uint32(counted.OrCardinality(t.Selected))
	return counts
}
