package coordinator

import (
	"math"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// maxWeightRatio is the multiple of the mean weight that is always allowed. Without
// it, a round of 1 / max_weight_share or fewer contributors would ignore all weights.
const maxWeightRatio = 3

// updateWeightCap reports whether the contributors need another cap than their sums have. It then discards the sums.
// The cap depends only on the manifest, so the weight of an excluded update leaves no residue.
func (c *collection) updateWeightCap() bool {
	weightCap := chooseWeightCap(c.countWeights(), tensor.GetMaxWeightShare(c.study.GetConfig()))
	if weightCap == c.weightCap {
		return false
	}
	c.weightCap = weightCap
	for i := range c.partials {
		c.partials[i].summands = nil
	}
	return true
}

// countWeights returns the number of contributors by weight, or nil if no cap can apply.
func (c *collection) countWeights() map[uint32]uint32 {
	// Terms have a document from cluster version 2 on, at which the ledger accepts a cap.
	if len(c.study.GetLastRound().GetTerms().GetDocument()) == 0 {
		return nil
	}
	countsByWeight := map[uint32]uint32{}
	for _, p := range c.partials {
		// Either all weights are 1, or the aggregator runs a release that ignores a cap.
		if len(p.response.GetWeightCounts()) == 0 && !p.contributors.IsEmpty() {
			return nil
		}
		for weight, count := range p.response.GetWeightCounts() {
			countsByWeight[weight] += count
		}
	}
	return countsByWeight
}

// chooseWeightCap returns 0 unless a weight exceeds both maxShare of the total and maxWeightRatio times the mean. It then
// returns the highest power of two under which none does. A finer cap would change with each revocation, and need new sums.
func chooseWeightCap(countsByWeight map[uint32]uint32, maxShare float64) uint32 {
	isExcessive := func(weightCap uint32) bool {
		var largest, total, contributorCount float64
		for weight, count := range countsByWeight {
			capped := float64(min(weight, weightCap))
			largest, total, contributorCount = max(largest, capped), total+capped*float64(count), contributorCount+float64(count)
		}
		return largest > maxShare*total && largest*contributorCount > maxWeightRatio*total
	}
	weightCap := uint32(math.MaxUint16 + 1)
	if !isExcessive(weightCap) {
		return 0
	}
	for isExcessive(weightCap) {
		weightCap /= 2
	}
	return weightCap
}
