package privacy

import (
	"math/bits"
	"math/rand/v2"
)

// SampleNoise returns valueCount independent values of the discrete Gaussian with the scale
// ComputeSigma(charge). They depend only on the arguments, on every platform.
func SampleNoise(seed Seed, charge uint64, valueCount int) []int64 {
	s := newSampler(seed)
	sigma, noise := ComputeSigma(charge), make([]int64, valueCount)
	for i := range noise {
		noise[i] = s.sampleGaussian(sigma)
	}
	return noise
}

// sampler implements Algorithms 1 to 3 of the paper. It is exact: it uses only
// integers, and unbiased uniform draws from a cryptographically strong generator.
type sampler struct{ random *rand.Rand }

func newSampler(seed Seed) sampler { return sampler{rand.New(rand.NewChaCha8(seed))} }

// sampleGaussian returns x with a probability proportional to exp(-x^2 / (2*sigma^2)).
// sigma must be 1 to 2^30.
//
// Its proposal has the scale sigma, where the paper's has sigma + 1. The ratio of
// the two distributions is then proportional to exp(-(|x| - sigma)^2 / (2*sigma^2)), which fits in 128 bits.
func (s sampler) sampleGaussian(sigma uint64) int64 {
	denominator := 2 * sigma * sigma
	for {
		x := s.sampleLaplace(sigma)
		magnitude := uint64(max(x, -x))
		distance := max(magnitude, sigma) - min(magnitude, sigma)
		high, low := bits.Mul64(distance, distance)
		// The quotient overflows only beyond 2^32 * sigma, which has the probability exp(-2^32).
		quotient, remainder := bits.Div64(high, low, denominator)
		for quotient > 0 && s.sampleBernoulliExp(1, 1) {
			quotient--
		}
		if quotient == 0 && s.sampleBernoulliExp(remainder, denominator) {
			return x
		}
	}
}

// sampleLaplace returns x with a probability proportional to exp(-|x| / scale).
func (s sampler) sampleLaplace(scale uint64) int64 {
	for {
		draw := s.random.Uint64N(2 * scale)
		magnitude, isNegative := draw/2, draw%2 == 1
		if !s.sampleBernoulliExp(magnitude, scale) {
			continue
		}
		for s.sampleBernoulliExp(1, 1) {
			magnitude += scale
		}
		if !isNegative {
			return int64(magnitude)
		}
		if magnitude > 0 {
			return -int64(magnitude)
		}
	}
}

// sampleBernoulliExp returns true with the probability exp(-numerator/denominator),
// for a numerator of at most denominator.
func (s sampler) sampleBernoulliExp(numerator, denominator uint64) bool {
	k := uint64(1)
	// Two draws have the probability numerator / (denominator*k), without a product that could overflow.
	for s.sampleBernoulli(numerator, denominator) && s.sampleBernoulli(1, k) {
		k++
	}
	return k%2 == 1
}

func (s sampler) sampleBernoulli(numerator, denominator uint64) bool {
	return numerator == denominator || s.random.Uint64N(denominator) < numerator
}
