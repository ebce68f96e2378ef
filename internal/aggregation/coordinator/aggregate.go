package coordinator

import (
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// aggregate is the disjoint union of a collection's partials, plus the round's noise.
type aggregate struct {
	format      tensor.UpdateFormat
	manifest    *roaring.Bitmap
	sum         tensor.Sum
	totalWeight uint64
	// terms are the replies that sum includes.
	terms []*fedfencev1.CollectResponse
	// difference, unless it is nil, receives every change of sum.
	difference tensor.Sum
}

func newAggregate(format tensor.UpdateFormat, noise []int64) *aggregate {
	a := &aggregate{format: format, sum: format.NewSum()}
	copy(a.sum, noise)
	return a
}

// replacePartials makes a the union of partials. It reads only the sums that have changed since the last call.
func (a *aggregate) replacePartials(partials []partialAggregate) error {
	var terms []*fedfencev1.CollectResponse
	a.manifest, a.totalWeight = roaring.New(), 0
	for _, p := range partials {
		if a.manifest.Intersects(p.contributors) {
			return fmt.Errorf("contributors of %s overlap with those of another aggregator", p.peer.Name)
		}
		a.manifest.Or(p.contributors)
		a.totalWeight += p.response.GetTotalWeight()
		terms = append(terms, p.terms...)
	}
	a.manifest.RunOptimize()
	if err := a.mergeTerms(a.terms, terms, -1); err != nil {
		return err
	}
	previous := a.terms
	a.terms = terms
	return a.mergeTerms(terms, previous, 1)
}

// mergeTerms adds sign times each of terms that is not among skipped.
func (a *aggregate) mergeTerms(terms, skipped []*fedfencev1.CollectResponse, sign int64) error {
	for _, term := range terms {
		for _, sum := range []tensor.Sum{a.sum, a.difference} {
			if sum == nil || slices.Contains(skipped, term) {
				continue
			}
			if err := a.format.MergeShare(sum, term, sign); err != nil {
				return fmt.Errorf("merge an aggregator's share: %w", err)
			}
		}
	}
	return nil
}
