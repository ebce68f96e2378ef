package rules

import (
	"encoding/binary"
	"math"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// noiseTailExponent makes correct noise fail a check with a probability of about exp(-noiseTailExponent).
const noiseTailExponent = 25

// checkNoise subtracts the aggregate of uploads from a private version. The cluster
// discloses no seed, so the checks of the remainder are statistical.
func (c *checker) checkNoise(s *study, version *v1.Version, parent []byte, uploads []trace.Upload) {
	actual := c.Models[protocol.Hash(version.GetModelHash())]
	if actual == nil && version == s.versions[len(s.versions)-1] {
		return // It was published after the last read.
	}
	if !c.expectCondition("P6/model-intact", parent != nil && len(actual) == len(parent), "study %d version %d or its parent was never served", s.GetId(), version.GetNumber()) {
		return
	}
	expected, totalWeight := computeModel(s, parent, uploads)
	sigma := s.GetConfig().GetClipNorm() / math.Sqrt(2e-9*float64(version.GetCharge())) / float64(totalWeight)
	noise := make([]float64, s.GetParameterCount())
	var squareSum, productSum float64
	for i := range noise {
		readValue := func(model []byte) float64 {
			return float64(math.Float32frombits(binary.LittleEndian.Uint32(model[len(model)-4*(i+1):])))
		}
		noise[i] = (readValue(actual) - readValue(expected)) / sigma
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
