package config

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockFollowsDriftAndKeepsTheOrderOfLocalTimes(t *testing.T) {
	const driftPerInterval = -160 * time.Microsecond // 80 ppm
	clock, start, random := Clock{drift: new(driftCurve)}, time.Now(), rand.New(rand.NewPCG(1, 0))
	previous := clock.ConvertToRunTime(start.Add(-1))
	for i := range 400 {
		now, actual := start.Add(time.Duration(i)*driftSampleInterval), time.Duration(i)*driftPerInterval
		before := clock.ConvertToRunTime(now)
		noise := time.Duration(random.Int64N(int64(2*time.Millisecond))) - time.Millisecond
		clock.drift.approachTarget(func() time.Time { return now }, actual+noise)
		require.Equal(t, before, clock.ConvertToRunTime(now), "a sample must not change the past")
		require.InDelta(t, actual, clock.drift.getValue(now), float64(2*time.Millisecond))
		for _, elapsed := range []time.Duration{0, time.Microsecond, driftSampleInterval - time.Microsecond} {
			converted := clock.ConvertToRunTime(now.Add(elapsed))
			require.GreaterOrEqual(t, converted, previous)
			previous = converted
		}
	}
}
