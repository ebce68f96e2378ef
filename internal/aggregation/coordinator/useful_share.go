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
		// An estimate that is too high would count as zeros, so the divisor is a standard error below it.
		divisor := max(1, float64(estimate.Value)-float64(estimate.Margin)/privacy.MarginDeviations)
		factor := float64(estimate.Value) / divisor
		useful.Value, useful.Margin = factor*useful.Value, math.Hypot(factor*useful.Margin, float64(estimate.Margin)/divisor)
	}
	clipped.UsefulShare = addEvidence(p.study.GetUsefulShare(), useful)
	return clipped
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
