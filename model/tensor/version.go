package tensor

import (
	"errors"
	"fmt"
	"math"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// ComputeNextVersion returns the file of the version that follows m in a round without
// noise. It does not modify m, so a rejected candidate leaves no residue. The result is
// the same, bit for bit, on every platform: each product has an explicit conversion, which
// forbids a fused multiply-add.
func (m *Model) ComputeNextVersion(sum Sum, totalWeight uint64, config *fedfencev1.RoundConfig) ([]byte, error) {
	return m.ApplyAggregate(sum, totalWeight, NewUpdateFormat(config, m.coordinateCount, 0), config.GetFedAdam())
}

// ApplyAggregate is ComputeNextVersion for a round of any format. A nil adam selects FedAvg.
//
// In a private round, sum must include the noise. Its values then never cause an error, because
// an aborted round would reveal something about them at no charge. They saturate instead.
func (m *Model) ApplyAggregate(sum Sum, totalWeight uint64, format UpdateFormat, adam *fedfencev1.FedAdam) ([]byte, error) {
	if format.HasClippingIndicator && len(sum) > 0 {
		format.ParameterCount, sum = format.ParameterCount-1, sum[:len(sum)-1]
	}
	switch statisticCount := m.countValues(kind.isStatistic); {
	case format.ParameterCount != m.coordinateCount || (format.Charge == 0 && format.StatisticCount != statisticCount):
		return nil, fmt.Errorf("model has %d parameters and %d statistics, expected %d and %d", m.coordinateCount, statisticCount, format.ParameterCount, format.StatisticCount)
	case len(sum) != format.countValues():
		return nil, fmt.Errorf("sum has %d values, expected %d", len(sum), format.countValues())
	case totalWeight == 0 || totalWeight > maxSumWeight>>format.MaxScaleExponent:
		return nil, fmt.Errorf("total weight is %d, expected 1 to %d", totalWeight, uint64(maxSumWeight)>>format.MaxScaleExponent)
	case adam != nil && len(m.optimizerState) == 0:
		return nil, fmt.Errorf("model lacks the tensor %q", OptimizerStateTensor)
	case slices.ContainsFunc(m.segments, func(s segment) bool { return isHalf(s.dataType) }):
		return nil, errors.New("model has 16-bit floats, expected a version of a study")
	}
	if err := checkClipNorm(format.ClipNorm); err != nil {
		return nil, err
	}
	w := &versionWriter{
		format: format, adam: adam, sum: sum, digitSums: sum[format.ParameterCount:], totalWeight: float64(totalWeight),
		statisticGain: m.computeStatisticGain(), limit: math.Inf(1),
		state: slices.Clone(m.optimizerState), file: append(make([]byte, 0, m.fileSize), m.header...),
	}
	if format.Charge > 0 {
		w.limit = math.MaxFloat32
	}
	for _, s := range m.segments {
		if err := w.writeTensor(&s); err != nil {
			return nil, err
		}
	}
	m.copyTiedTensors(w.file)
	return appendFloat32s(w.file, w.state...), nil
}

// versionWriter appends the tensors of the next version to file, in their order.
type versionWriter struct {
	format UpdateFormat
	adam   *fedfencev1.FedAdam
	sum    Sum
	// digitSums begins at the digits of the next statistic.
	digitSums                  Sum
	totalWeight, statisticGain float64
	// limit is the magnitude at which values saturate.
	limit float64
	state []float32
	// file has the capacity for the whole version.
	file []byte
}

func (w *versionWriter) writeTensor(s *segment) error {
	switch s.kind {
	case kindConstant:
		w.file = append(w.file, s.data...)
		return nil
	case kindWeight:
		return w.writeWeights(s)
	default:
		return w.writeStatistics(s)
	}
}

func (w *versionWriter) writeWeights(s *segment) error {
	step := math.Ldexp(w.format.ClipNorm/MaxQuantized, -int(w.format.MaxScaleExponent))
	data := w.file[len(w.file):][:len(s.data)]
	w.file = w.file[:len(w.file)+len(data)]
	return processChunks(s.end-s.start, func(start, end int) error {
		out := data[:start*int(s.dataType.Size())]
		for i := start; i < end; i++ {
			change := float64(float64(float64(w.sum[s.start+i])*step) / w.totalWeight)
			if w.adam != nil {
				first, second := &w.state[s.start+i], &w.state[w.format.ParameterCount+s.start+i]
				if change = applyAdam(w.adam, first, second, change, w.limit); !isFinite(*first) || !isFinite(*second) {
					return fmt.Errorf("optimizer state is not finite for tensor %q at index %d", s.Name, i)
				}
			}
			value := saturateValue(s.readValue(i)+change, w.limit)
			if !isFinite(float32(value)) {
				return newOverflowError(s, i)
			}
			out = s.appendFloat(out, value)
		}
		return nil
	})
}

func (w *versionWriter) writeStatistics(s *segment) error {
	for i, total := range w.sum[s.start:s.end] {
		parent := s.readValue(i)
		var change float64
		minVariance := min(parent, 0)
		if w.format.Charge > 0 {
			change = float64(float64(total) / MaxQuantized / w.totalWeight / w.statisticGain * s.kind.computePrivateUnit(float32(parent)))
			// Noise must not bring a variance near 0, because layers divide by its root.
			minVariance = parent / 2
		} else {
			change, w.digitSums = combineDigits(w.digitSums)/w.totalWeight, w.digitSums[digitCount:]
		}
		if s.kind == kindCounter {
			change = math.RoundToEven(change)
		}
		value := parent + change
		if s.kind == kindVariance {
			value = max(value, minVariance)
		}
		switch value = saturateValue(value, w.limit); {
		case !isFloat(s.dataType):
			w.file = s.appendIntegerSum(w.file, i, change)
		case isFinite(float32(value)):
			w.file = s.appendFloat(w.file, value)
		default:
			return newOverflowError(s, i)
		}
	}
	return nil
}

func newOverflowError(s *segment, index int) error {
	return fmt.Errorf("aggregate is not finite in tensor %q at index %d", s.Name, index)
}
