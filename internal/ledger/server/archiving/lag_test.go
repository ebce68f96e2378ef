package archiving

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
)

// pollUntilTimeout returns the time until the record at position 1000 exceeds the timeout.
func pollUntilTimeout(meter *lagMeter, getArchivedPosition func(elapsed time.Duration) uint64) time.Duration {
	startTime := time.Now()
	for !meter.measureLag(1000, getArchivedPosition(time.Since(startTime))).exceedsTimeout(logarchive.DetachTimeout) {
		time.Sleep(pollInterval)
	}
	return time.Since(startTime)
}

func TestTimeoutOmitsPausesOfTheProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := new(lagMeter)
		meter.measureLag(1000, 0)
		time.Sleep(time.Minute)
		require.Equal(t, time.Minute, meter.measureLag(1000, 0).age)
		require.Equal(t, 1900*time.Millisecond, pollUntilTimeout(meter, func(time.Duration) uint64 { return 0 }))
	})
}

func TestTimeoutStartsAtTheLastProgressOfTheArchive(t *testing.T) {
	for stepCount, expected := range map[uint64]time.Duration{0: 2 * time.Second, 1: 3 * time.Second, 100: 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			actual := pollUntilTimeout(new(lagMeter), func(elapsed time.Duration) uint64 { return min(uint64(elapsed/time.Second), stepCount) })
			require.Equal(t, expected, actual, "%d steps", stepCount)
		})
	}
}
