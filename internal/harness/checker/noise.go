package checker

import (
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// assignNoiseSeeds gives each round its seeds. Noise that two rounds share would cancel in their difference.
func (c *checker) assignNoiseSeeds() {
	rounds := make(map[privacy.Seed]*round)
	for _, recorded := range c.run.NoiseSeeds {
		r := c.ledger.getStudy(recorded.Study).getRound(recorded.Round)
		if first := rounds[recorded.Seed]; r != nil && first == nil {
			rounds[recorded.Seed], r.noiseSeeds = r, append(r.noiseSeeds, recorded.Seed)
		} else if r != nil && first != r {
			c.addViolation(ExactAggregate, "%v has the noise seed of %v", r, first)
		}
	}
}

// listNoiseVectors returns the noise that each coordinator of r drew, or one vector of zeros if r is not private.
func listNoiseVectors(r *round) (vectors [][]int64) {
	if r.terms.charge == 0 {
		return [][]int64{make([]int64, r.study.parameterCount)}
	}
	for _, seed := range slices.Backward(r.noiseSeeds) {
		vectors = append(vectors, privacy.SampleNoise(seed, r.terms.charge, r.study.parameterCount))
	}
	return vectors
}

// noiseMeter compares the noise of all versions with the variance that their charges
// imply. The sampler is the servers' own, so the checker does not rely on its scale.
type noiseMeter struct {
	valueCount          int
	normalizedSquareSum float64
}

func (m *noiseMeter) addNoise(noise []int64, charge uint64) {
	const chargesPerRho = 1e9
	if charge == 0 {
		return
	}
	variance := history.MaxNorm * history.MaxNorm * chargesPerRho / (2 * float64(charge))
	for _, value := range noise {
		m.normalizedSquareSum += float64(value) * float64(value) / variance
	}
	m.valueCount += len(noise)
}

// checkNoiseScale uses the lower tail bound of Laurent and Massart (2000) for a
// chi-squared sum, which correct noise violates with probability below e^-25.
func (c *checker) checkNoiseScale() {
	if count := float64(c.noise.valueCount); c.noise.normalizedSquareSum < count-10*math.Sqrt(count) {
		c.addViolation(ExactAggregate, "%d noise values have %.3f times the variance that their charges require", c.noise.valueCount, c.noise.normalizedSquareSum/count)
	}
}
