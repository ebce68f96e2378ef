package coordinator

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// Without privacy, no fixed bound fits statistics such as a running variance, so the round's own updates set it.
// An update is an outlier only if it exceeds both limits. See journal/decisions/clipping.md.
const (
	// maxMagnitudeRatio limits the magnitude of a StatisticChange, and the record count of an answer, in multiples of the round's median.
	maxMagnitudeRatio = 64
	// maxStatisticInfluence limits that magnitude times the update's share of the total weight.
	maxStatisticInfluence = 0.25
	// maxPlausibleRecordCount is a year of one record per minute. The count of an answer is an outlier only
	// above it, because one patient's sensor can exceed the other patients' counts by any ratio.
	maxPlausibleRecordCount = 366 * 24 * 60
)

// updateOutliers reports whether the outliers have changed. They depend on no update that lacks consent.
func (c *collection) updateOutliers() bool {
	var changes []*fedfencev1.StatisticChange
	taken, recordCounts, impossibleAnswers := roaring.Or(c.uncovered, c.surplus), make(map[uint32]float32), roaring.New()
	for _, p := range c.partials {
		for mandate, count := range p.response.GetRecordCounts() {
			switch {
			case !taken.CheckedAdd(mandate):
			case count == query.ImpossibleRecordCount:
				impossibleAnswers.Add(mandate)
			default:
				recordCounts[mandate] = count
			}
		}
		for _, change := range p.response.GetStatisticChanges() {
			if taken.CheckedAdd(change.GetMandateIndex()) {
				changes = append(changes, change)
			}
		}
	}
	previous, maxShare := c.outliers, tensor.GetMaxWeightShare(c.study.GetConfig())
	c.outliers = roaring.FastOr(impossibleAnswers, findOutliers(changes, maxShare), findRecordCountOutliers(recordCounts, maxShare))
	return !c.outliers.Equals(previous)
}

// findOutliers returns mandate indexes, and none if maxShare is 1. It sorts changes.
func findOutliers(changes []*fedfencev1.StatisticChange, maxShare float64) *roaring.Bitmap {
	outliers := roaring.New()
	if len(changes) == 0 || maxShare >= 1 {
		return outliers
	}
	slices.SortFunc(changes, func(a, b *fedfencev1.StatisticChange) int { return cmp.Compare(a.GetMagnitude(), b.GetMagnitude()) })
	maxMagnitude := maxMagnitudeRatio * changes[len(changes)/2].GetMagnitude()
	countsByWeight := map[uint32]uint32{}
	for _, change := range changes {
		countsByWeight[change.GetWeight()]++
	}
	weightCap := cmp.Or(chooseWeightCap(countsByWeight, maxShare), math.MaxUint32)
	var totalWeight float64
	for _, change := range changes {
		totalWeight += float64(min(change.GetWeight(), weightCap))
	}
	for _, change := range changes {
		share := float64(min(change.GetWeight(), weightCap)) / totalWeight
		if change.GetMagnitude() > maxMagnitude && share*float64(change.GetMagnitude()) > maxStatisticInfluence {
			outliers.Add(change.GetMandateIndex())
		}
	}
	return outliers
}

// findRecordCountOutliers returns the mandates whose count exceeds maxPlausibleRecordCount, maxMagnitudeRatio times
// the median, and maxShare of the total. An answer cannot be capped like a weight, because a result must equal that of whole records.
func findRecordCountOutliers(countsByMandate map[uint32]float32, maxShare float64) *roaring.Bitmap {
	counts, outliers := slices.Sorted(maps.Values(countsByMandate)), roaring.New()
	if len(counts) == 0 {
		return outliers
	}
	maxTypicalCount := maxMagnitudeRatio * counts[len(counts)/2]
	var total, typicalTotal float64
	prefixTotals := make([]float64, len(counts))
	for i, count := range counts {
		total += float64(count)
		if prefixTotals[i] = total; count <= maxTypicalCount {
			typicalTotal = total
		}
	}
	minOutlierCount := float32(math.Inf(1))
	for i, count := range slices.Backward(counts) {
		// A count far above the sum of all typical ones is compared with the total without the higher outliers, which would mask it.
		comparedTotal := total
		if float64(count) > maxMagnitudeRatio*typicalTotal {
			comparedTotal = prefixTotals[i]
		}
		if count <= maxTypicalCount || float64(count) <= maxShare*comparedTotal {
			break
		}
		minOutlierCount = count
		// An outlier far above the sum of all lower counts would mask each of them.
		if i > 0 && float64(count) > maxMagnitudeRatio*prefixTotals[i-1] {
			total = prefixTotals[i-1]
		}
	}
	for mandate, count := range countsByMandate {
		if count >= minOutlierCount && count > maxPlausibleRecordCount {
			outliers.Add(mandate)
		}
	}
	return outliers
}
