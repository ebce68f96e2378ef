package schedule

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
)

const (
	sampleInterval    = 250 * time.Millisecond
	testTransferBytes = 24_000
	uploadBytes       = testTransferBytes / 3
)

func newDemand(deviceCount int, nextOpenMs int64) Demand {
	return Demand{Round: rotation.Round{Plan: rotation.Plan{CohortSize: math.MaxUint32}, DueMs: nextOpenMs, DurationMs: 10_000}, DeviceCount: deviceCount}
}

func newSaturatedServer(name string, rate float64) Server {
	return Server{Name: name, CPU: Limit{Rate: rate / probeFactor, Saturated: time.Minute}}
}

func TestShortageShrinksOverlappingCohortsEqually(t *testing.T) {
	// The first three studies ask for 1,800 devices per second together. The last has its window to itself.
	demands := []Demand{newDemand(6000, 0), newDemand(2000, 0), newDemand(100, 0), newDemand(1000, 5000)}
	servers := []Server{newSaturatedServer("a", 300), newSaturatedServer("b", 105)}
	for i, expected := range []int{1350, 450, 60, Unlimited} {
		require.InDelta(t, expected, AllocateCapacity(demands[i], 60, ComputeLoad(demands[i], demands), servers).Capacity, 1)
	}
}

func TestBriefOrPastSaturationReducesNoCohort(t *testing.T) {
	demands := []Demand{newDemand(4000, 0)}
	for _, limit := range []Limit{{Rate: 100, Saturated: 500 * time.Millisecond}, {Rate: 100, Saturated: time.Minute, Unsaturated: 20 * time.Second}} {
		require.Equal(t, Unlimited, AllocateCapacity(demands[0], 1, ComputeLoad(demands[0], demands), []Server{{Name: "a", CPU: limit}}).Capacity)
	}
}

func TestSlowAggregatorGetsFewerDevices(t *testing.T) {
	demands := []Demand{newDemand(4000, 0)}
	allocation := AllocateCapacity(demands[0], 1, ComputeLoad(demands[0], demands), []Server{{Name: "a"}, newSaturatedServer("slow", 113), {Name: "c"}})
	require.Equal(t, Unlimited, allocation.Capacity)
	require.InDelta(t, 0.108, allocation.GetFraction("slow"), 0.001)
	counts := make(map[string]int)
	const deviceCount = 1_000_000
	for i := range deviceCount {
		counts[allocation.ChooseServer(Draw{Server: (float64(i) + 0.5) / deviceCount})]++
	}
	require.InDeltaMapValues(t, map[string]int{"a": 446_000, "slow": 108_000, "c": 446_000}, counts, deviceCount/500)
	require.NotEmpty(t, AllocateCapacity(newDemand(0, 0), 1, Load{}, []Server{newSaturatedServer("a", 1)}).ChooseServer(Draw{Server: 0.5}))
}

func TestStallDoesNotLowerTheCPUCapacity(t *testing.T) {
	var m Meter
	for i := range 16 {
		sample, count := Sample{Interval: sampleInterval}, 250
		if i >= 8 {
			sample.InputDelay, count = time.Second, 10
		}
		for range count {
			m.RecordSelection(0, 0)
		}
		m.AddSample(sample)
	}
	cpu, link := m.GetLimits()
	require.Equal(t, Limit{Rate: 1000, Saturated: 2 * time.Second}, cpu)
	require.Zero(t, link.Rate)
	for range 12 {
		m.RecordSelection(0, 0)
		m.AddSample(Sample{Interval: time.Second, InputDelay: time.Minute})
	}
	cpu, _ = m.GetLimits()
	require.InDelta(t, 1, cpu.Rate, 0, "lasting saturation shows the capacity")
}

func TestRareBurstsDoNotAddUpToAShortage(t *testing.T) {
	var m Meter
	for i := range 1000 {
		m.RecordSelection(0, 0)
		m.AddSample(Sample{Interval: sampleInterval, InputDelay: time.Duration(i%10/9) * time.Second})
	}
	cpu, _ := m.GetLimits()
	require.Equal(t, sampleInterval, cpu.Saturated)
}

// simulatedLink is a shared link with a queue, behind which devices have round trips of their own.
type simulatedLink struct {
	Meter
	random                     *rand.Rand
	nowMs                      int64
	bytesPerSecond, queueBytes float64
	// uploadCounts is keyed by arrival time.
	uploadCounts map[int64]int64
}

// offerLoad sends one check-in per millisecond, and returns the link's utilization and mean queueing delay.
func (l *simulatedLink) offerLoad(duration time.Duration) (utilization float64, meanDelay time.Duration) {
	sampleCount := duration / sampleInterval
	for range sampleCount {
		var roundTrips []time.Duration
		var receivedBytes int64
		for i := range sampleInterval.Milliseconds() {
			l.nowMs++
			l.RecordCheckIn()
			if l.queueBytes += connectionBytes; l.HasLinkCapacity(l.nowMs) {
				l.RecordSelection(testTransferBytes-uploadBytes, uploadBytes)
				l.queueBytes += testTransferBytes - uploadBytes
				l.uploadCounts[l.nowMs+1000+l.random.Int64N(8000)]++
			}
			receivedBytes += connectionBytes - handshakeBytes - replyBytes + uploadBytes*l.uploadCounts[l.nowMs]
			l.queueBytes += uploadBytes * float64(l.uploadCounts[l.nowMs])
			delete(l.uploadCounts, l.nowMs)
			sentBytes := min(l.queueBytes, l.bytesPerSecond/1000)
			l.queueBytes, utilization = l.queueBytes-sentBytes, utilization+sentBytes/l.bytesPerSecond/duration.Seconds()
			delay := time.Duration(l.queueBytes / l.bytesPerSecond * float64(time.Second))
			meanDelay += delay / time.Duration(duration.Milliseconds())
			if i%4 == 0 {
				roundTrips = append(roundTrips, delay+time.Duration((10+60*l.random.ExpFloat64())*float64(time.Millisecond)))
			}
		}
		slices.Sort(roundTrips)
		l.AddSample(Sample{
			Interval: sampleInterval, AcceptedCount: int(sampleInterval.Milliseconds()), ReceivedBytes: receivedBytes,
			RoundTripCount: len(roundTrips), MinRoundTrip: roundTrips[0], MedianRoundTrip: roundTrips[len(roundTrips)/2],
		})
	}
	return utilization, meanDelay
}

func TestLinkLimitFollowsTheLinksCapacity(t *testing.T) {
	const demand = 1000 * (connectionBytes + testTransferBytes)
	l := &simulatedLink{random: newRandom(1, 1), bytesPerSecond: 2 * demand, uploadCounts: make(map[int64]int64)}
	l.offerLoad(10 * time.Second)
	utilization, _ := l.offerLoad(10 * time.Minute)
	require.InDelta(t, 0.5, utilization, 1e-4, "the devices' own delays must not limit anything")

	l.bytesPerSecond = demand / 3
	l.offerLoad(30 * time.Second)
	utilization, delay := l.offerLoad(time.Minute)
	t.Logf("utilization %.3f, mean delay %v", utilization, delay)
	require.Greater(t, utilization, 0.85)
	require.Less(t, delay, 80*time.Millisecond)
	_, link := l.GetLimits()
	require.InEpsilon(t, l.bytesPerSecond, link.Rate, 0.15)

	l.bytesPerSecond = 2 * demand
	l.offerLoad(15 * time.Second)
	utilization, _ = l.offerLoad(30 * time.Second)
	require.InDelta(t, 0.5, utilization, 1e-3)
	require.Zero(t, l.link.rate)
}

func TestSaturatedAggregatorRedirectsExactlyTheDevicesOfAddedOnes(t *testing.T) {
	demands := []Demand{newDemand(4000, 0)}
	allocate := func(servers ...Server) Allocation {
		return AllocateCapacity(demands[0], 1, ComputeLoad(demands[0], demands), servers)
	}
	a, b := newSaturatedServer("a", 200), newSaturatedServer("b", 200)
	before, after, unsaturated := allocate(a, b), allocate(a, b, Server{Name: "added"}), allocate(Server{Name: "a"}, Server{Name: "b"}, Server{Name: "added"})
	redirectCount := 0
	for i := range 1000 {
		computeDraw := func() Draw { return Draw{Server: float64(i) / 1000} }
		home := before.ChooseServer(computeDraw())
		require.Empty(t, before.ChooseRedirect("a", computeDraw))
		require.Empty(t, unsaturated.ChooseRedirect(home, computeDraw))
		if target := after.ChooseRedirect(home, computeDraw); target != "" {
			require.Equal(t, "added", target)
			home, redirectCount = target, redirectCount+1
		}
		require.Equal(t, home, after.ChooseServer(computeDraw()), "no device moves between the earlier aggregators")
	}
	require.Greater(t, redirectCount, 333)
}
