package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Full handshakes for all arrivals would need 1.5 times the link, and declines need a third of it.
func TestHandshakesAloneDoNotFillANarrowLink(t *testing.T) {
	const bytesPerSecond, arrivalGapMs, helloBytes, declineBytes, modelBytes = 500_000, 4, 400, 700, 4500
	const warmUpSampleCount, measuredSampleCount = 120, 240
	for name, turnShare := range map[string]float64{"no valid token": 0, "half at their turn": 0.5, "all at their turn": 1} {
		var m Meter
		var nowMs int64
		var queueBytes, selectedBytes int
		var meanDelay time.Duration
		random, uploadCounts := newRandom(1, 1), make(map[int]int)
		for range minNearbyCount {
			m.AddSample(Sample{Interval: sampleInterval, RoundTripCount: minRoundTripCount, MinRoundTrip: time.Millisecond, MedianRoundTrip: time.Millisecond})
		}
		for index := range warmUpSampleCount + measuredSampleCount {
			if index == warmUpSampleCount {
				selectedBytes, meanDelay = 0, 0
			}
			sample := Sample{Interval: sampleInterval, ReceivedBytes: int64(uploadCounts[index] * modelBytes)}
			queueBytes += int(sample.ReceivedBytes)
			for range sampleInterval.Milliseconds() / arrivalGapMs {
				nowMs += arrivalGapMs
				sample.AcceptedCount++
				sample.RoundTripCount++
				isAdmitted := m.HasHandshakeCapacity(nowMs)
				if random.Float64() < turnShare {
					isAdmitted = m.AdmitsHandshake(nowMs)
				}
				if m.RecordHandshake(helloBytes, !isAdmitted); !isAdmitted {
					sample.ReceivedBytes += helloBytes
					queueBytes += declineBytes
					continue
				}
				m.RecordCheckIn()
				sample.ReceivedBytes += connectionBytes - handshakeBytes - replyBytes
				if queueBytes += connectionBytes; m.HasLinkCapacity(nowMs) {
					m.RecordSelection(modelBytes, modelBytes)
					queueBytes += modelBytes
					selectedBytes += 2 * modelBytes
					uploadCounts[index+4+random.IntN(32)]++
				}
			}
			queueBytes = max(queueBytes-int(bytesPerSecond*sampleInterval.Seconds()), 0)
			delay := time.Duration(queueBytes) * time.Second / bytesPerSecond
			meanDelay += delay / measuredSampleCount
			sample.MinRoundTrip, sample.MedianRoundTrip = delay+time.Millisecond, delay+time.Millisecond
			m.AddSample(sample)
		}
		goodput := float64(selectedBytes) / (measuredSampleCount * sampleInterval).Seconds() / bytesPerSecond
		t.Logf("%s: mean delay %v, goodput %.2f of the link", name, meanDelay, goodput)
		require.Less(t, meanDelay, 80*time.Millisecond, name)
		require.Greater(t, goodput, 0.15, name)
	}
}

func TestLongQueueStopsDownloadsUntilOneFastRoundTrip(t *testing.T) {
	var m Meter
	addSample := func(roundTrip time.Duration, count int) {
		lossCount := 0
		if roundTrip > 30*time.Millisecond {
			lossCount = count / 5 // An overloaded link's queue is constant only if it drops packets.
		}
		m.AddSample(Sample{Interval: sampleInterval, RoundTripCount: count, LossCount: lossCount, MinRoundTrip: roundTrip, MedianRoundTrip: roundTrip})
	}
	addSample(30*time.Millisecond, minRoundTripCount)
	addSample(130*time.Millisecond, minRoundTripCount)
	require.True(t, m.HasLinkCapacity(1000), "one sample may be a burst")
	addSample(130*time.Millisecond, minRoundTripCount)
	require.False(t, m.HasLinkCapacity(2000))
	addSample(30*time.Millisecond, 1)
	require.True(t, m.HasLinkCapacity(3000))
}

// Without losses, only its growth distinguishes a queue from more distant devices.
func TestGrowingQueueWithoutLossesStopsDownloadsUntilOneFastRoundTrip(t *testing.T) {
	var m Meter
	for index, roundTripMs := range []int{30, 100, 115, 130, 130, 130, 30} {
		sample := Sample{Interval: sampleInterval, RoundTripCount: minRoundTripCount, MinRoundTrip: time.Duration(roundTripMs) * time.Millisecond}
		if sample.MedianRoundTrip = sample.MinRoundTrip; index > 0 && roundTripMs == 30 {
			sample.RoundTripCount = 1
		}
		m.AddSample(sample)
		require.Equal(t, roundTripMs < 130, m.HasLinkCapacity(int64(1000*index)), "sample %d", index)
	}
}

func TestOnlyALimitedLinkWithoutDebtHasSpareCapacity(t *testing.T) {
	var m Meter
	require.False(t, m.HasSpareLinkCapacity(1000), "no limit would bound the selections")
	for range engageCount {
		m.AddSample(Sample{Interval: sampleInterval, RoundTripCount: 50, LossCount: 20})
	}
	require.True(t, m.HasSpareLinkCapacity(2000))
	m.RecordSelection(int(m.link.downloads.tokens)+1, 0)
	require.False(t, m.HasSpareLinkCapacity(2000))
	require.True(t, m.HasLinkCapacity(2000), "a planned selection may incur a debt")
	require.True(t, m.HasSpareLinkCapacity(3000))
	m.cpu.Saturated = minSaturatedTime
	require.False(t, m.HasSpareLinkCapacity(3000))
}

// Devices check in only during half of each round, and the limit rises only while it is in use.
func TestKnownBugLinkLimitOutlastsThreeShortRounds(t *testing.T) {
	const congestedBytesPerSecond, roundDuration = 1_000_000, 5 * time.Second
	var m Meter
	addSample := func(bytesPerSecond float64, lossCount int) {
		m.RecordSelection(int(bytesPerSecond*sampleInterval.Seconds()), 0)
		m.AddSample(Sample{Interval: sampleInterval, RoundTripCount: 50, LossCount: lossCount})
	}
	for range 2 * engageCount {
		addSample(congestedBytesPerSecond, 20)
	}
	var recoveryDuration time.Duration
	for ; m.link.rate > 0 && m.link.rate < 8*congestedBytesPerSecond; recoveryDuration += sampleInterval {
		require.LessOrEqual(t, recoveryDuration, episodeGap)
		if recoveryDuration%roundDuration < roundDuration/2 {
			addSample(m.link.rate, 0)
		} else {
			addSample(0, 0)
		}
	}
	t.Log("the limit recovered in", recoveryDuration)
	require.Greater(t, recoveryDuration, 3*roundDuration, "if it now recovers in time, update link-limit-outlasts-short-rounds.md")
}
