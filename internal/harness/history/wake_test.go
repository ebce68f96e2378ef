package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

func TestExecutionWindowsAreStationaryWithExponentialSleeps(t *testing.T) {
	const deviceCount = 40_000
	patterns := []workload.WakePattern{{Fraction: 0.75, AwakeSeconds: 10, MeanSleepSeconds: 40}}
	times := []time.Duration{0, 5 * time.Second, 15 * time.Second, 300 * time.Second}
	var limitedCount, longSleepCount float64
	awakeCounts := make([]float64, len(times))
	for patient := range PatientKey(deviceCount) {
		window := DrawFirstWindow(1, patient, patterns)
		if window.IsUnlimited() {
			require.Equal(t, 1, DrawWakeClass(1, patient, patterns))
			continue
		}
		limitedCount++
		for i, elapsed := range times {
			if window.AdvanceTo(elapsed); window.Start <= elapsed {
				awakeCounts[i]++
			}
			require.Equal(t, 10*time.Second, window.End-window.Start)
		}
		end := window.End
		if window.AdvanceTo(end); window.Start-end > 40*time.Second {
			longSleepCount++
		}
	}
	require.InDelta(t, 0.75, limitedCount/deviceCount, 0.01)
	require.InDelta(t, 0.368, longSleepCount/limitedCount, 0.01)
	for _, count := range awakeCounts {
		require.InDelta(t, 0.2, count/limitedCount, 0.01)
	}
}
