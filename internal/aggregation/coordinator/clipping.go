package coordinator

import (
	"math"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// measureClippedShare returns nil for a query, for a study from cluster version 1, and
// for a private round without indicators: an exact count there would bypass the noise.
func (p *publication) measureClippedShare() *fedfencev1.ClippedShare {
	format, contributorCount := p.aggregate.format, p.aggregate.manifest.GetCardinality()
	switch {
	case format.HasClippingIndicator:
		shift, isComplete := p.collection.sumIndicators(getIndicatorShift)
		if !isComplete {
			format.TargetClippedShare = 0
		}
		share := format.EstimateClippedShare(p.aggregate.sum, shift, p.aggregate.getDivisor())
		if magnitude, hasMagnitude := p.collection.sumIndicators(getIndicatorMagnitude); hasMagnitude && p.study.GetUsefulShare() != nil {
			share = p.measureBothShares(tensor.IndicatorSums{Shift: shift, Magnitude: magnitude})
		}
		if estimate := p.aggregate.estimate; estimate != nil {
			// The share's distance from the neutral one has the relative error of the divisor.
			share.Margin = math.Hypot(share.Margin, (share.Value-format.GetNeutralClippedShare())*float64(estimate.Margin)/float64(estimate.Value))
		}
		return share
	case !format.RevealsClipping():
		return nil
	}
	var clippedCount uint64
	for _, partial := range p.collection.partials {
		clippedCount += partial.clipped.AndCardinality(partial.contributors)
	}
	return &fedfencev1.ClippedShare{Value: float64(clippedCount) / float64(contributorCount)}
}

func getIndicatorShift(r *fedfencev1.CollectResponse) *int64     { return r.IndicatorShift }
func getIndicatorMagnitude(r *fedfencev1.CollectResponse) *int64 { return r.IndicatorMagnitude }

// sumIndicators returns 0 and false if an aggregator of a release without the field has answered. Whether that one
// has contributors must not matter, because the margin would reveal it. A reply without a process ID is empty.
func (c *collection) sumIndicators(getField func(*fedfencev1.CollectResponse) *int64) (total int64, isComplete bool) {
	for _, p := range c.partials {
		if p.response.GetProcessId() == 0 {
			continue
		}
		value := getField(p.response)
		if value == nil {
			return 0, false
		}
		total += *value
	}
	return total, true
}
