package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestOfflineDeviceRepeatsItsStandbyUntilItsTurn(t *testing.T) {
	var study studySchedule
	startTime := time.Now()
	study.setAppointment(protocol.Appointment{RoundMs: 10_000, FallbackMs: 28_000}, startTime)
	for _, expectedSeconds := range []float64{10, 20, 28, 38} {
		study.missAppointment(study.CheckInTime)
		require.Equal(t, expectedSeconds, study.CheckInTime.Sub(startTime).Seconds())
	}
}

func TestNewDeviceOfASmallStudyTriesInEveryQuarterRound(t *testing.T) {
	now := time.Now()
	for range 100 {
		study := studySchedule{Appointment: protocol.Appointment{RoundMs: 40_000}, mandateIndex: 3000}
		require.Less(t, study.drawStartDelay(), 10*time.Second)
		study.missAppointment(now)
		require.WithinRange(t, study.CheckInTime, now, now.Add(10*time.Second))
	}
}

func TestRepeatedTimeoutsBackOffOverRounds(t *testing.T) {
	// The appointment was six rounds ahead, which bounds the wait.
	var maxRoundCounts [3]time.Duration
	for range 200 {
		var study studySchedule
		now := time.Now()
		study.setAppointment(protocol.Appointment{DelayMs: 6 * 60_000, RoundMs: 60_000}, now.Add(-6*time.Minute))
		for i := range maxRoundCounts {
			study.recordResult(nil, new(UnavailableError), now)
			maxRoundCounts[i] = max(maxRoundCounts[i], study.CheckInTime.Sub(now)/time.Minute)
		}
	}
	require.Equal(t, [3]time.Duration{1, 4, 6}, maxRoundCounts)
}

func TestDeclinedDeviceReturnsWithinThreeRounds(t *testing.T) {
	delays := make(map[time.Duration]bool)
	for range 100 {
		var study studySchedule
		now := time.Now()
		study.setAppointment(protocol.Appointment{RoundMs: 60_000}, now)
		study.recordResult(nil, &protocol.Refusal{Code: protocol.CodeNotDue}, now)
		delays[study.CheckInTime.Sub(now)] = true
	}
	require.Equal(t, map[time.Duration]bool{time.Minute: true, 2 * time.Minute: true, 3 * time.Minute: true}, delays)
}
