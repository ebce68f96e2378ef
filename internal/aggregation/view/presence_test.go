package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestStallIsNotAnotherAggregatorsSilence(t *testing.T) {
	v, now, age := New(), time.Unix(100, 0), time.Duration(0)
	isReadyAfter := func(interval time.Duration) bool {
		now, age = now.Add(interval), age+interval
		peer := &fedfencev1.AggregatorPresence{Name: "peer", AgeMs: uint32(age.Milliseconds())}
		v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{LeaderTenureMs: 60_000, Aggregators: []*fedfencev1.AggregatorPresence{peer}}, now, now)
		return len(v.GetPresence().ListReady()) == 1
	}
	require.True(t, isReadyAfter(0))
	require.Equal(t, now.Add(time.Second), v.GetStallEndTime(now.Add(time.Second)))
	require.True(t, isReadyAfter(6*time.Second))
	stallEndTime := now
	require.True(t, isReadyAfter(2*HeartbeatInterval))
	require.False(t, isReadyAfter(HeartbeatInterval))
	require.Equal(t, stallEndTime, v.GetStallEndTime(now))
	require.False(t, isReadyAfter(6*time.Second), "a stall revives no aggregator")

	age = 0
	require.True(t, isReadyAfter(0))
	for range 3 {
		require.True(t, isReadyAfter(time.Second))
	}
	require.False(t, isReadyAfter(time.Second), "repeated stalls hide no failure")
}

func TestStallBeyondTheLeadersMemoryForgetsNoAggregator(t *testing.T) {
	v, now := New(), time.Unix(100, 0)
	v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{LeaderTenureMs: 600_000, Aggregators: []*fedfencev1.AggregatorPresence{{Name: "peer"}}}, now, now)
	confirmAfter := func(interval time.Duration) Presence {
		now = now.Add(interval)
		v.ConfirmFreshness(&fedfencev1.HeartbeatResponse{LeaderTenureMs: 900_000}, now, now)
		return v.GetPresence()
	}
	require.Len(t, confirmAfter(2*forgetTimeout).ListReady(), 1)
	require.Len(t, confirmAfter(HeartbeatInterval).ListReady(), 1)
	for range forgetTimeout / HeartbeatInterval {
		confirmAfter(HeartbeatInterval)
	}
	require.Empty(t, v.GetPresence().Aggregators)
}
