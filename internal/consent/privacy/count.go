package privacy

import (
	"crypto/sha256"
	"math"
)

const (
	// countNoiseFactor times the root of a patient's contribution limit is the scale of a count's noise. All counts that
	// include the patient then differ from those without by a quarter of a standard deviation, so the best guess is right in 55%.
	countNoiseFactor = 4
	maxCountSigma    = 1 << 24
	countStep        = 10
)

// EstimateCount returns count with discrete Gaussian noise, as a multiple of 10 or one of the bounds, and its 95% margin.
// The estimate divides a round's sum, so it is below its margin only if maxCount is: a divisor
// near 0 would multiply the model's step. The noise is independent of SampleNoise for the same seed.
func EstimateCount(seed Seed, count, maxContributions uint64, minCount, maxCount uint32) (estimate, margin uint32) {
	sigma := min(math.Ceil(countNoiseFactor*math.Sqrt(float64(maxContributions))), maxCountSigma)
	noise := newSampler(sha256.Sum256(append([]byte("fedfence/count-noise/1"), seed[:]...))).sampleGaussian(uint64(sigma))
	margin = uint32(math.Ceil(MarginDeviations*sigma/countStep)) * countStep
	rounded := countStep * math.RoundToEven(float64(int64(count)+noise)/countStep)
	return uint32(min(max(rounded, float64(minCount), float64(margin)), float64(maxCount))), margin
}
