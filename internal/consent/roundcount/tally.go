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

// Share is one aggregator's CollectResponse or GetProgressResponse.
type Share interface {
	GetSelected() []byte
	GetAccepted() []byte
	GetExcluded() []byte
	GetRefused() []*fedfencev1.RefusedUploads
}

// Tally is the union of shares.
type Tally struct {
	Accepted           *roaring.Bitmap
	selected, excluded *roaring.Bitmap
	// refused is keyed by refusal code.
	refused map[string]*roaring.Bitmap
}

// NewTally returns an empty tally.
func NewTally() *Tally {
	return &Tally{Accepted: roaring.New(), selected: roaring.New(), excluded: roaring.New(), refused: map[string]*roaring.Bitmap{}}
}

// AddShare adds the well-formed bitmaps of share, and returns the errors of the others.
func (t *Tally) AddShare(share Share) error {
	errs := []error{addBitmap(t.selected, share.GetSelected()), addBitmap(t.Accepted, share.GetAccepted()), addBitmap(t.excluded, share.GetExcluded())}
	for _, uploads := range share.GetRefused() {
		if t.refused[uploads.GetCode()] == nil {
			t.refused[uploads.GetCode()] = roaring.New()
		}
		errs = append(errs, addBitmap(t.refused[uploads.GetCode()], uploads.GetMandates()))
	}
	return errors.Join(errs...)
}

func addBitmap(union *roaring.Bitmap, data []byte) error {
	bitmap, err := consent.ParseBitmap(data)
	if err == nil {
		union.Or(bitmap)
	}
	return err
}

// CountMandates counts a mandate without an accepted upload under at most one
// refusal code. A final refusal takes precedence over a retryable one.
func (t *Tally) CountMandates() *fedfencev1.RoundCounts {
	counts := &fedfencev1.RoundCounts{Accepted: uint32(t.Accepted.GetCardinality()), Excluded: uint32(t.excluded.GetCardinality())}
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
	counts.Selected = uint32(counted.OrCardinality(t.selected))
	return counts
}
