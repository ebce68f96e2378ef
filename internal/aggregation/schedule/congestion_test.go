package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMixOfNearbyAndDistantDevicesIsNotCongestion(t *testing.T) {
	random := newRandom(1, 0)
	var detector congestionDetector
	for range 2000 {
		// With 40% of the devices nearby, they are the majority of about one sample in five.
		median := 30 * time.Millisecond
		if random.IntN(5) == 0 {
			median = time.Millisecond
		}
		detector.addSample(Sample{RoundTripCount: minRoundTripCount, MinRoundTrip: time.Millisecond, MedianRoundTrip: median})
		require.Zero(t, detector.delayedCount)
	}
}

// addRoundTrips adds 5 s of lossless handshakes whose round trips range from minRoundTrip to twice that.
func addRoundTrips(m *Meter, minRoundTrip time.Duration) {
	for range 20 {
		m.AddSample(Sample{Interval: sampleInterval, RoundTripCount: minRoundTripCount, MinRoundTrip: minRoundTrip, MedianRoundTrip: 3 * minRoundTrip / 2})
	}
}

func TestStudiesWithDifferentRoundTripsAreNotCongestion(t *testing.T) {
	for _, followsCongestion := range []bool{false, true} {
		var m Meter
		if addRoundTrips(&m, 20*time.Millisecond); followsCongestion {
			for range engageCount {
				m.AddSample(Sample{Interval: sampleInterval, RoundTripCount: 60, LossCount: 30, MinRoundTrip: time.Second, MedianRoundTrip: time.Second})
			}
			require.Positive(t, m.link.rate)
		}
		for cycle := range 20 {
			for _, roundTripMs := range []int{20, 80, 300} {
				if addRoundTrips(&m, time.Duration(roundTripMs)*time.Millisecond); !followsCongestion || cycle > 2 {
					require.Zero(t, m.link.rate, "cycle %d with followsCongestion %v", cycle, followsCongestion)
				}
			}
		}
	}
}

// A stall of the link causes one burst of retransmissions. The distant study's windows have
// handshakeCount handshakes per sample, so the smaller count gives fewer than stableDecisionCount decisions.
func TestOneStallDoesNotMakeDistantDevicesCountAsCongestion(t *testing.T) {
	for _, handshakeCount := range []int{5, minRoundTripCount} {
		var m Meter
		for round := range 12 {
			if addRoundTrips(&m, 20*time.Millisecond); round == 1 {
				m.AddSample(Sample{Interval: sampleInterval, RoundTripCount: 60, LossCount: 40, MinRoundTrip: time.Second, MedianRoundTrip: time.Second})
			}
			for index := range 20 {
				m.AddSample(Sample{Interval: sampleInterval, RoundTripCount: handshakeCount, MinRoundTrip: 80 * time.Millisecond, MedianRoundTrip: 120 * time.Millisecond})
				if round > 2 || index*handshakeCount > stableDecisionCount*minRoundTripCount {
					require.Zero(t, m.link.congestedCount, "sample %d of round %d with handshakeCount %d", index, round, handshakeCount)
				}
			}
		}
		require.Zero(t, m.link.rate, "handshakeCount %d", handshakeCount)
	}
}

func TestQueueThatFillsWithinOneSampleIsCongestionIfItDelaysHeartbeats(t *testing.T) {
	const queueingDelay = 130 * time.Millisecond
	for _, test := range []struct {
		roundTrip, heartbeatDelay time.Duration
		isLimited                 bool
	}{{queueingDelay, queueingDelay, true}, {queueingDelay, 0, false}, {time.Millisecond, queueingDelay, false}} {
		var m Meter
		addRoundTrips(&m, time.Millisecond)
		for range 2 * stableDecisionCount {
			m.AddSample(Sample{
				Interval: sampleInterval, RoundTripCount: minRoundTripCount, MinRoundTrip: test.roundTrip, MedianRoundTrip: test.roundTrip,
				HeartbeatDelay: test.heartbeatDelay,
			})
		}
		require.Equal(t, test.isLimited, !m.HasLinkCapacity(10_000), "%+v", test)
	}
}
