package coordinator

import (
	"cmp"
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
	// estimate is nil unless it replaces totalWeight in all that a researcher reads.
	estimate *fedfencev1.CountEstimate
	// summands are the replies that sum includes.
	summands []*fedfencev1.CollectResponse
	// difference, unless it is nil, receives every change of sum.
	difference tensor.Sum
}

func newAggregate(format tensor.UpdateFormat, noise []int64) *aggregate {
	a := &aggregate{format: format, sum: format.NewSum()}
	copy(a.sum, noise)
	return a
}

// getDivisor returns the divisor of the mean. A version reveals it, because each change is a multiple of its inverse.
func (a *aggregate) getDivisor() uint64 { return cmp.Or(uint64(a.estimate.GetValue()), a.totalWeight) }

// replacePartials makes a the union of partials. It reads only the sums that have changed since the last call.
func (a *aggregate) replacePartials(partials []partialAggregate) error {
	var summands []*fedfencev1.CollectResponse
	var contributorCount uint64
	a.manifest, a.totalWeight = unitePartials(partials, func(p partialAggregate) *roaring.Bitmap { return p.contributors }), 0
	for _, p := range partials {
		contributorCount += p.contributors.GetCardinality()
		a.totalWeight += p.response.GetTotalWeight()
		summands = append(summands, p.summands...)
	}
	if distinctCount := a.manifest.GetCardinality(); distinctCount != contributorCount {
		return fmt.Errorf("the aggregators' contributors overlap: %d of %d are distinct", distinctCount, contributorCount)
	}
	a.manifest.RunOptimize()
	if err := a.mergeSummands(a.summands, summands, -1); err != nil {
		return err
	}
	previous := a.summands
	a.summands = summands
	return a.mergeSummands(summands, previous, 1)
}

// mergeSummands adds sign times each of summands that is not among skipped.
func (a *aggregate) mergeSummands(summands, skipped []*fedfencev1.CollectResponse, sign int64) error {
	for _, summand := range summands {
		for _, sum := range []tensor.Sum{a.sum, a.difference} {
			if sum == nil || slices.Contains(skipped, summand) {
				continue
			}
			if err := a.format.MergeShare(sum, summand, sign); err != nil {
				return fmt.Errorf("merge an aggregator's share: %w", err)
			}
		}
	}
	return nil
}
