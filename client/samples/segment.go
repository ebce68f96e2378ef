package samples

import (
	"math"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// cutSegments returns the latest maxCount of a recording's consecutive segments, latest first. It omits
// the remainder and each segment with a gap. A recording at less than half of the signed rate has none.
func cutSegments(recording entry, source protocol.SampleSource, maxCount int) (segments [][]float32) {
	values, length := recording.detail.Waveform, int(source.Length)
	// The end is rounded to milliseconds, which must not cost the last segment.
	durationMs := float64(recording.endMs - recording.startMs)
	period := float64(len(values)) / (durationMs / 1000 * float64(source.RateHz))
	if period < 0.5 {
		return nil
	} else if math.Abs(period-1)*durationMs <= 1 {
		period = 1
	}
	for index := int(float64(len(values))/period*(1+1/durationMs))/length - 1; index >= 0 && len(segments) < maxCount; index-- {
		segment, sum := make([]float32, length), 0.0
		for i := range segment {
			segment[i] = resampleAt(values, min(float64(index*length+i)*period, float64(len(values)-1)), max(1, period))
			sum += float64(segment[i])
		}
		if !math.IsNaN(sum - sum) {
			segments = append(segments, segment)
		}
	}
	return segments
}

// resampleAt applies a triangular filter. With a radius of 1 that is linear interpolation, and a wider one limits aliasing.
func resampleAt(values []float32, position, radius float64) float32 {
	var sum, weightSum float64
	for i := max(0, int(position-radius)); i < len(values) && float64(i) < position+radius; i++ {
		if weight := radius - math.Abs(float64(i)-position); weight > 0 {
			sum, weightSum = sum+weight*float64(values[i]), weightSum+weight
		}
	}
	return float32(sum / weightSum)
}
