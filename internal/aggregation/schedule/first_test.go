package schedule

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule/rotation"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var testCluster = &protocol.Cluster{Aggregators: []protocol.Server{{Name: "a"}}}

func TestAlignedStudiesInviteFewerDevicesToTheirFirstRounds(t *testing.T) {
	// Each study asks for 700 check-ins per second.
	for studyCount, expectedCohortCount := range map[int]float64{1: 3.37, 4: 1.69, 20: 1.185} {
		demands := slices.Repeat([]Demand{newDemand(3000, 0)}, studyCount)
		allocation := AllocateCapacity(demands[0], 0, ComputeLoad(demands[0], demands), make([]Server, 1))
		first := NewFirstAppointments(testCluster, 1, 60_000, rotation.Limits{CohortSize: 3000, FirstOverbooking: allocation.FirstOverbooking}, testStartMs, 10_000)
		count := 0
		for index := range uint32(60_000) {
			if first.Get(index, getDeviceID(index)).DelayMs < 10_000 {
				count++
			}
		}
		require.InEpsilon(t, expectedCohortCount*3000, count, 0.03)
	}
}

func TestFirstAppointmentsWithoutAnAllowanceStayInTheFirstHalfOfConsecutiveRounds(t *testing.T) {
	const durationMs, patientCount = 4000, 15_000
	first := NewFirstAppointments(testCluster, 1, patientCount, rotation.Limits{CohortSize: 1500, FirstOverbooking: 2.3}, testStartMs, durationMs)
	findLatestOffsetMs := func() (offsetMs uint32) {
		for index := range uint32(patientCount) {
			offsetMs = max(offsetMs, first.Get(index, getDeviceID(index)).DelayMs%durationMs)
		}
		return offsetMs
	}
	require.Greater(t, findLatestOffsetMs(), uint32(durationMs/2))
	first.OmitAllowance()
	require.Less(t, findLatestOffsetMs(), uint32(durationMs/2))
}
