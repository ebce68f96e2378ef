package coordinator

import (
	"sort"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// maxWeightRatio is the multiple of the mean weight that is always allowed. Without
// it, a round of 1 / max_weight_share or fewer contributors would ignore all weights.
const maxWeightRatio = 3

// lowerWeightCap reports whether the contributors' weights need a lower cap. It then discards the sums.
func (c *collection) lowerWeightCap() bool {
	// Terms have a document from cluster version 2 on, at which the ledger accepts a cap.
	if len(c.study.GetLastRound().GetTerms().GetDocument()) == 0 {
		return false
	}
	countsByWeight := map[uint32]uint32{}
	for _, p := range c.partials {
		// Either all weights are 1, or the aggregator runs a release that ignores a cap.
		if len(p.response.GetWeightCounts()) == 0 && !p.contributors.IsEmpty() {
			return false
		}
		for weight, count := range p.response.GetWeightCounts() {
			countsByWeight[weight] += count
		}
	}
	weightCap := chooseWeightCap(countsByWeight, tensor.GetMaxWeightShare(c.study.GetConfig()))
	if weightCap == 0 || c.weightCap != 0 && weightCap >= c.weightCap {
		return false
	}
	c.weightCap = weightCap
	for i := range c.partials {
		c.partials[i].terms = nil
	}
	return true
}

// chooseWeightCap returns the highest cap under which no weight exceeds both maxShare of the
// total and maxWeightRatio times the mean. It returns 0 if none is needed.
func chooseWeightCap(countsByWeight map[uint32]uint32, maxShare float64) uint32 {
	var maxWeight, contributorCount uint32
	for weight, count := range countsByWeight {
		maxWeight, contributorCount = max(maxWeight, weight), contributorCount+count
	}
	// The share of the largest weight grows with the cap.
	weightCap := uint32(sort.Search(int(maxWeight), func(index int) bool {
		candidate, total := uint32(index+1), uint64(0)
		for weight, count := range countsByWeight {
			total += uint64(min(weight, candidate)) * uint64(count)
		}
		return float64(candidate) > maxShare*float64(total) && uint64(candidate)*uint64(contributorCount) > maxWeightRatio*total
	}))
	if weightCap == maxWeight {
		return 0
	}
	return weightCap
}
