package report

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Percentiles summarize a set of durations. Each is rounded up by at most 0.1%.
type Percentiles struct {
	Count int64   `json:"count"`
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
	MaxMs float64 `json:"max_ms"`
}

// Latency has the percentiles outside recovery windows, and with them.
type Latency struct {
	Percentiles
	WithRecoveryWindows Percentiles `json:"with_recovery_windows"`
}

// maxDuration is the longest duration that a Distribution tells apart.
const maxDuration = 24 * time.Hour

// Distribution collects durations in constant memory.
type Distribution struct{ microseconds *hdrhistogram.Histogram }

// NewDistribution returns an empty distribution.
func NewDistribution() Distribution {
	return Distribution{hdrhistogram.New(1, maxDuration.Microseconds(), 3)}
}

// AddDuration counts a duration. A negative one, which clock differences can cause, counts as 0.
func (d Distribution) AddDuration(duration time.Duration) {
	_ = d.microseconds.RecordValue(min(max(duration, 0), maxDuration).Microseconds()) // Fails only out of range.
}

// ComputePercentiles returns the percentiles, which are 0 for an empty distribution.
func (d Distribution) ComputePercentiles() Percentiles {
	h := d.microseconds
	return Percentiles{h.TotalCount(), float64(h.ValueAtPercentile(50)) / 1000, float64(h.ValueAtPercentile(99)) / 1000, float64(h.Max()) / 1000}
}

type latencyRecorder struct{ outsideWindows, all Distribution }

func newLatencyRecorder() latencyRecorder {
	return latencyRecorder{NewDistribution(), NewDistribution()}
}

func (l latencyRecorder) addSample(duration time.Duration, isInWindow bool) {
	if l.all.AddDuration(duration); !isInWindow {
		l.outsideWindows.AddDuration(duration)
	}
}

func (l latencyRecorder) summarizeLatency() Latency {
	return Latency{l.outsideWindows.ComputePercentiles(), l.all.ComputePercentiles()}
}
