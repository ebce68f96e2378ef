package rules

import (
	"encoding/binary"
	"math"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// noiseTailExponent makes correct noise fail a check with a probability of about exp(-noiseTailExponent).
const noiseTailExponent = 25

// checkPrivateModel subtracts the aggregate of uploads from a private version.
func (c *checker) checkPrivateModel(s *study, version *v1.Version, uploads []trace.Upload) {
	actual, parent, isServed := c.getServedModels(s, version)
	if !isServed {
		return
	}
	expected, totalWeight := computeModel(s, version, parent, uploads)
	noise := make([]float64, s.GetParameterCount())
	for i := range noise {
		readValue := func(model []byte) float64 {
			return float64(math.Float32frombits(binary.LittleEndian.Uint32(model[len(model)-4*(len(noise)-i):])))
		}
		noise[i] = readValue(actual) - readValue(expected)
	}
	c.checkNoise(s, version, noise, version.GetConfig().GetClipNorm()/float64(totalWeight))
}

// checkNoise is statistical, because the cluster discloses no seed. One update changes the noisy values by at most sensitivity.
func (c *checker) checkNoise(s *study, version *v1.Version, noise []float64, sensitivity float64) {
	var squareSum, productSum float64
	for i := range noise {
		noise[i] *= math.Sqrt(2e-9*float64(version.GetCharge())) / sensitivity
		squareSum += noise[i] * noise[i]
		productSum += noise[i] * getElement(s.lastNoise, uint64(i))
	}
	s.lastNoise, s.noiseSquareSum, s.noiseValueCount = noise, s.noiseSquareSum+squareSum, s.noiseValueCount+len(noise)
	c.expectCondition("P6/noise-scale", isChiSquared(squareSum, len(noise)) && isChiSquared(s.noiseSquareSum, s.noiseValueCount),
		"study %d version %d has %.3f times the variance of its charge, and all versions so far %.3f times",
		s.GetId(), version.GetNumber(), squareSum/float64(len(noise)), s.noiseSquareSum/float64(s.noiseValueCount))
	c.expectCondition("P6/noise-is-independent", productSum*productSum <= 2*noiseTailExponent*squareSum,
		"the noise of study %d version %d has the correlation %.3f with its parent's", s.GetId(), version.GetNumber(), productSum/squareSum)
}

// isChiSquared applies the tail bounds of Laurent and Massart to a sum of valueCount squared standard normal values.
func isChiSquared(squareSum float64, valueCount int) bool {
	excess, margin := squareSum-float64(valueCount), 2*math.Sqrt(noiseTailExponent*float64(valueCount))
	return -margin <= excess && excess <= margin+2*noiseTailExponent
}
