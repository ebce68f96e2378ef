package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// downloadScenario is a round of 10 s whose 100 devices arrive within window, and download 600 kB each.
type downloadScenario struct {
	window time.Duration
	// Downloads get equal parts of linkRate, up to the deviceRates in turn. Both are in bytes per second.
	linkRate    float64
	deviceRates []float64
}

// runRound returns the number of selections, and that of the downloads that end a second before the close.
func (s downloadScenario) runRound(m *Meter) (selectedCount, onTimeCount int) {
	const duration, step, deviceCount, byteCount = 10 * time.Second, 5 * time.Millisecond, 100, 600_000
	type download struct{ remainingBytes, rate float64 }
	var downloads []*download
	var load DownloadLoad
	for now, arrivalCount := step, 0; now <= duration; now += step {
		if arrivalCount < deviceCount && now >= s.window*time.Duration(arrivalCount)/deviceCount {
			if arrivalCount++; m.HasDownloadCapacity(duration - now) {
				m.RecordDownload(byteCount, duration-now)
				downloads = append(downloads, &download{byteCount, s.deviceRates[arrivalCount%len(s.deviceRates)]})
				selectedCount++
			}
		}
		share := s.linkRate / float64(len(downloads))
		load.PendingBytes = 0
		downloads = slices.DeleteFunc(downloads, func(d *download) bool {
			sentBytes := min(min(share, d.rate)*step.Seconds(), d.remainingBytes)
			if d.remainingBytes -= sentBytes; d.remainingBytes == 0 && now <= duration-time.Second {
				onTimeCount++
			}
			load.DeliveredBytes, load.PendingBytes = load.DeliveredBytes+int64(sentBytes), load.PendingBytes+int64(d.remainingBytes)
			return d.remainingBytes == 0 || now == duration
		})
		if load.PendingCount = len(downloads); now%sampleInterval == 0 {
			m.AddSample(Sample{Interval: sampleInterval, Downloads: load})
			load = DownloadLoad{}
		}
	}
	return selectedCount, onTimeCount
}

func TestLargeDownloadsShrinkACohortToTheLinksCapacity(t *testing.T) {
	for _, window := range []time.Duration{500 * time.Millisecond, 4 * time.Second} {
		var m Meter
		// The link carries 50 downloads per round.
		s := downloadScenario{window, 3e6, []float64{1e9}}
		s.runRound(&m)
		for round := range 10 {
			_, onTimeCount := s.runRound(&m)
			require.GreaterOrEqual(t, onTimeCount, 30, "round %d with window %v", round, window)
		}
		_, link := m.GetLimits()
		require.True(t, link.IsRecent())

		s.linkRate *= 8
		s.runRound(&m)
		s.runRound(&m)
		_, onTimeCount := s.runRound(&m)
		require.Equal(t, 100, onTimeCount, "window %v", window)
	}
}

func TestSlowLinksOfDevicesShrinkNoCohort(t *testing.T) {
	for _, deviceRates := range [][]float64{{150_000}, {8000, 1e6, 1e6}, {8000, 300_000, 1e6, 1e7}} {
		for _, window := range []time.Duration{500 * time.Millisecond, 4 * time.Second} {
			var m Meter
			for round := range 5 {
				selectedCount, _ := downloadScenario{window, 1e9, deviceRates}.runRound(&m)
				require.Equal(t, 100, selectedCount, "round %d with window %v and deviceRates %v", round, window, deviceRates)
			}
		}
	}
}
