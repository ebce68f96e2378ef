package tensor

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

const (
	// Without privacy, the change of a statistic is a fixed-point number of digitCount signed
	// digits. One scale exponent cannot serve statistics: variances of 0.01 and 10^10 occur in one tensor.
	digitCount     = 6
	digitBase      = 1 << 15
	firstDigitUnit = 1 << 30

	// A delta is refused if its rounding can exceed both of these errors in a statistic. The
	// absolute one is the value that batch normalization adds to a variance.
	maxStatisticError, maxRelativeStatisticError = 1e-5, 1e-3
	float32RelativeError                         = 0x1p-24

	// statisticNormShare is the part of the clip norm that the statistics of a private update may have.
	statisticNormShare = 0.5
	// privateStatisticRate is the root mean square of their changes, in private units, at that norm.
	privateStatisticRate = 0.25
)

// EncodeUpdate returns the payload and the scale exponent of the update that changes
// m's parameters by delta. The payload passes UpdateFormat.CheckNorm. It does not modify delta.
func (m *Model) EncodeUpdate(delta []float32, clipNorm float64, maxScaleExponent uint8, isPrivate bool) (payload []byte, scaleExponent uint8, err error) {
	return m.EncodeTrainedUpdate(nil, delta, clipNorm, maxScaleExponent, isPrivate)
}

// SubtractParameters returns trained minus m's parameters, even if a trainer has modified m.Parameters. trained must have their length.
func (m *Model) SubtractParameters(trained []float32) []float32 {
	delta := slices.Clone(trained)
	remaining := delta
	for _, s := range m.segments {
		for i := range s.CountValues() {
			remaining[i] -= float32(s.readValue(i))
		}
		remaining = remaining[s.CountValues():]
	}
	return delta
}

// EncodeTrainedUpdate is EncodeUpdate for the delta of SubtractParameters. Unless trained is nil, it gives the
// statistics' changes in float64, because a float32 difference loses a value that is far below its parent.
func (m *Model) EncodeTrainedUpdate(trained, delta []float32, clipNorm float64, maxScaleExponent uint8, isPrivate bool) (payload []byte, scaleExponent uint8, err error) {
	return Rounder{}.EncodeTrainedUpdate(m, trained, delta, clipNorm, maxScaleExponent, isPrivate)
}

// EncodeTrainedUpdate is the method of m with r's random numbers.
func (r Rounder) EncodeTrainedUpdate(
	m *Model, trained, delta []float32, clipNorm float64, maxScaleExponent uint8, isPrivate bool,
) (payload []byte, scaleExponent uint8, err error) {
	if err := m.checkUpdate(delta, clipNorm); err != nil {
		return nil, 0, err
	}
	trained, delta = m.selectCoordinates(trained), m.selectCoordinates(delta)
	clipped, digits := delta, []byte(nil)
	if slices.ContainsFunc(m.segments, func(s segment) bool { return s.kind != kindWeight }) {
		clipped = m.selectWeights(delta)
		if isPrivate {
			m.clipPrivateUpdate(clipped, delta, clipNorm)
		} else if digits, err = m.encodeStatistics(trained, delta); err != nil {
			return nil, 0, err
		}
	}
	if payload, scaleExponent, err = r.quantizeValues(clipped, clipNorm, maxScaleExponent); err != nil {
		return nil, 0, err
	}
	return append(payload, digits...), scaleExponent, nil
}

func (m *Model) checkUpdate(delta []float32, clipNorm float64) error {
	if len(delta) != len(m.Parameters) {
		return fmt.Errorf("update has %d values, expected %d", len(delta), len(m.Parameters))
	}
	return checkClipNorm(clipNorm)
}

// selectWeights returns a copy of delta that is 0 in all tensors but weights.
func (m *Model) selectWeights(delta []float32) []float32 {
	weights := make([]float32, len(delta))
	for _, s := range m.segments {
		if s.kind == kindWeight {
			copy(weights[s.start:s.end], delta[s.start:])
		}
	}
	return weights
}

func (m *Model) encodeStatistics(trained, delta []float32) (digits []byte, err error) {
	for _, s := range m.segments {
		if !s.kind.isStatistic() {
			continue
		}
		for i := s.start; i < s.end; i++ {
			change, parent := float64(delta[i]), float64(float32(s.readValue(i-s.start)))
			if trained != nil {
				change = float64(trained[i]) - parent
			} else if math.Abs(parent)*float32RelativeError > max(maxStatisticError, maxRelativeStatisticError*math.Abs(parent+change)) {
				return nil, fmt.Errorf("tensor %q: a float32 delta cannot express the change of %g to about %g: return Update.Parameters instead", s.Name, parent, parent+change)
			}
			if digits, err = appendDigits(digits, change); err != nil {
				return nil, fmt.Errorf("tensor %q: %w", s.Name, err)
			}
		}
	}
	return digits, nil
}

func appendDigits(digits []byte, value float64) ([]byte, error) {
	rest := value / firstDigitUnit
	if !(math.Abs(rest) < digitBase) {
		return nil, fmt.Errorf("update contains a NaN or a change of at least %.1e", float64(digitBase*firstDigitUnit))
	}
	for range digitCount {
		digit, fraction := math.Modf(rest)
		digits, rest = binary.LittleEndian.AppendUint16(digits, uint16(int16(digit))), fraction*digitBase
	}
	return digits, nil
}

// combineDigits returns the number whose digits have the first digitCount of digitSums.
func combineDigits(digitSums Sum) (total float64) {
	unit := float64(firstDigitUnit)
	for _, digitSum := range digitSums[:digitCount] {
		total, unit = total+float64(float64(digitSum)*unit), unit/digitBase
	}
	return total
}

// computeStatisticGain returns the coordinate of a private update, in
// multiples of the clip norm, that changes a statistic by its private unit.
func (m *Model) computeStatisticGain() float64 {
	return statisticNormShare / privateStatisticRate / math.Sqrt(float64(m.countValues(kind.isStatistic)))
}

// clipPrivateUpdate clips the weights and the statistics of delta to their shares of
// clipNorm, so that neither can displace the other, and adds the statistics to weights.
// It reports whether the weights exceeded their share.
func (m *Model) clipPrivateUpdate(weights, delta []float32, clipNorm float64) (isClipped bool) {
	weightBound := clipNorm
	if m.countValues(kind.isStatistic) > 0 {
		weightBound *= math.Sqrt(1 - statisticNormShare*statisticNormShare)
	}
	statistics, gain := make([]float32, len(delta)), clipNorm*m.computeStatisticGain()
	for _, s := range m.segments {
		for i := s.start; i < s.end && s.kind.isStatistic(); i++ {
			unit := s.kind.computePrivateUnit(float32(s.readValue(i - s.start)))
			statistics[i] = float32(gain * max(-1, min(float64(delta[i])/unit, 1)))
		}
	}
	computeClipFactor := func(values []float32, bound float64) float64 { return bound / max(computeNorm(values), bound) }
	weightFactor := computeClipFactor(weights, weightBound)
	statisticFactor := computeClipFactor(statistics, clipNorm*statisticNormShare)
	for i, weight := range weights {
		weights[i] = float32(weightFactor*float64(weight) + statisticFactor*float64(statistics[i]))
	}
	return weightFactor < 1
}
