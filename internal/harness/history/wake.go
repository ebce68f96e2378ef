package history

import (
	"math"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// ExecutionWindow is an interval in which a device runs, and the state of the draws of its later
// ones. Generators and the checker derive windows independently, and no server knows them.
type ExecutionWindow struct {
	// Start and End count from time 0. The first window may start before it.
	Start, End time.Duration
	pattern    *workload.WakePattern
	state      uint64
}

// DrawWakeClass returns the index of the device's pattern, or len(patterns) if it is always awake.
func DrawWakeClass(seed uint64, patient PatientKey, patterns []workload.WakePattern) int {
	draw := convertToFraction(deriveKey(seed, wakeClassStream, uint64(patient)))
	for i, pattern := range patterns {
		if draw -= pattern.Fraction; draw < 0 {
			return i
		}
	}
	return len(patterns)
}

// DrawFirstWindow returns the device's first window that ends after time 0, which is a
// uniform point of its cycle. The window of a device that is always awake outlasts every run.
func DrawFirstWindow(seed uint64, patient PatientKey, patterns []workload.WakePattern) ExecutionWindow {
	class := DrawWakeClass(seed, patient, patterns)
	if class == len(patterns) {
		return ExecutionWindow{End: math.MaxInt64}
	}
	w := ExecutionWindow{pattern: &patterns[class], state: deriveKey(seed, wakeWindowStream, uint64(patient))}
	awake := w.pattern.AwakeSeconds
	if elapsed := workload.Seconds(w.drawFraction()) * (awake + w.pattern.MeanSleepSeconds); elapsed < awake {
		w.Start = -elapsed.ConvertToDuration()
		w.End = w.Start + awake.ConvertToDuration()
	}
	// The remainder of an exponential sleep has the distribution of a whole one.
	w.AdvanceTo(0)
	return w
}

// IsUnlimited reports whether the device is always awake.
func (w *ExecutionWindow) IsUnlimited() bool { return w.pattern == nil }

// AdvanceTo replaces w by the first window from w on that ends after elapsed.
func (w *ExecutionWindow) AdvanceTo(elapsed time.Duration) {
	for w.End <= elapsed {
		w.Start = w.End + (w.pattern.MeanSleepSeconds * workload.Seconds(-math.Log1p(-w.drawFraction()))).ConvertToDuration()
		w.End = w.Start + w.pattern.AwakeSeconds.ConvertToDuration()
	}
}

func (w *ExecutionWindow) drawFraction() float64 {
	w.state += weylIncrement
	return convertToFraction(mixBits(w.state))
}
