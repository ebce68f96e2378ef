package schedule

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMixOfNearbyAndDistantDevicesIsNotCongestion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var detector congestionDetector
	for range 2000 {
		// With 40% of the devices nearby, they are the majority of about one sample in five.
		median := 30 * time.Millisecond
		if random.IntN(5) == 0 {
			median = time.Millisecond
		}
		detector.addSample(Sample{RoundTripCount: minRoundTripCount, MinRoundTrip: time.Millisecond, MedianRoundTrip: median})
		require.Zero(t, detector.congestedCount)
	}
}
