package coordinator

import (
	"math"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// pauseEvidence bounds false pauses of a study with only useful updates to one in e^9, or 8,100, versions.
const pauseEvidence = 9

// pauseThresholds are by the number of earlier pauses. They let a researcher resume a study in which few devices have rows.
var pauseThresholds = [...]float64{0.5, 0.25, 0.125}

func (p *publication) measureBothShares(indicators tensor.IndicatorSums) *fedfencev1.ClippedShare {
	clipped, useful := p.aggregate.format.EstimateShares(p.aggregate.sum, p.noise.values, indicators, p.aggregate.getDivisor())
	if estimate := p.aggregate.estimate; estimate != nil {
		useful = adjustForEstimate(useful, estimate, p.study.GetConfig().GetMinContributorCount())
	}
	clipped.UsefulShare = addEvidence(p.study.GetUsefulShare(), useful)
	return clipped
}

// adjustForEstimate takes a share whose divisor is estimate. An estimate that is too high would count
// as zeros, so the new divisor is a standard error below it, or minCount, which is a certain lower bound.
func adjustForEstimate(useful tensor.UsefulShare, estimate *fedfencev1.CountEstimate, minCount uint32) tensor.UsefulShare {
	value, margin := float64(estimate.Value), float64(estimate.Margin)
	divideShare := func(divisor, divisorMargin float64) tensor.UsefulShare {
		return tensor.UsefulShare{Value: useful.Value * value / divisor, Margin: math.Hypot(useful.Margin*value, divisorMargin) / divisor}
	}
	byEstimate, byMinimum := divideShare(max(1, value-margin/privacy.MarginDeviations), margin), divideShare(float64(max(1, minCount)), 0)
	// An estimate of at most its margin is clamped, and may exceed the count by any factor.
	if value <= margin || value-margin <= float64(minCount) && byMinimum.Margin < byEstimate.Margin {
		return byMinimum
	}
	return byEstimate
}

// addEvidence is one step of Page's CUSUM test, for a share of 0 against twice the threshold.
func addEvidence(previous *fedfencev1.UsefulShare, useful tensor.UsefulShare) *fedfencev1.UsefulShare {
	threshold, deviation := pauseThresholds[min(int(previous.GetPauseCount()), len(pauseThresholds)-1)], useful.Margin/privacy.MarginDeviations
	next := &fedfencev1.UsefulShare{
		Value: max(0, min(useful.Value, 1)), Margin: useful.Margin, PauseCount: previous.GetPauseCount(),
		Evidence: max(0, previous.GetEvidence()+2*threshold*(threshold-useful.Value)/(deviation*deviation)),
	}
	if next.Evidence >= pauseEvidence {
		next.Evidence, next.PausesStudy, next.PauseCount = 0, true, next.PauseCount+1
	}
	return next
}
