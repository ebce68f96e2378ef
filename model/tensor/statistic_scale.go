package tensor

import "math"

// minCounterScale allows for counters of batches, which start at 0 and grow with a device's number of records.
const minCounterScale = 1 << 10

// ListStatisticScales returns the magnitude of each statistic, or a minimum if that is greater, in the order of a payload's digits.
func (m *Model) ListStatisticScales() (scales []float64) {
	for _, s := range m.segments {
		minScale := 1.0
		if s.kind == kindCounter {
			minScale = minCounterScale
		}
		for i := 0; i < s.end-s.start && s.kind.isStatistic(); i++ {
			scales = append(scales, max(math.Abs(s.readValue(i)), minScale))
		}
	}
	return scales
}

// MeasureStatistics returns the largest change of a statistic in a plain or compact payload, in multiples of its scale.
// It measures the first len(scales) statistics, of at most StatisticCount.
func (f UpdateFormat) MeasureStatistics(parts [][]byte, scales []float64) (magnitude float64) {
	digits := f.readDigits(parts)
	for i, scale := range scales {
		magnitude = max(magnitude, math.Abs(combineDigits(digits[digitCount*i:]))/scale)
	}
	return magnitude
}

// DecodeStatistics returns the statistics of a plain or compact payload. In a query without privacy, they are the device's vector.
func (f UpdateFormat) DecodeStatistics(parts [][]byte) []float64 {
	digits, values := f.readDigits(parts), make([]float64, f.StatisticCount)
	for i := range values {
		values[i] = combineDigits(digits[digitCount*i:])
	}
	return values
}

func (f UpdateFormat) readDigits(parts [][]byte) Sum {
	digits := make(Sum, digitCount*f.StatisticCount)
	for index, values := range f.iterateValues(parts) {
		if index >= f.ParameterCount {
			digits[index-f.ParameterCount:][:len(values)/quantizedSize].AddUpdate(values, 1)
		}
	}
	return digits
}
