package schedule

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestFirstCohortIsSpreadOverAllMandateIndexes(t *testing.T) {
	const enrolledCount, cohortSize, blockSize, durationMs = 4000, 400, 1000, 10_000
	first := NewFirstAppointments(new(protocol.Cluster), 1, cohortSize, durationMs, enrolledCount)
	counts, totalCount := make([]int, enrolledCount/blockSize), 0
	for index := range uint32(enrolledCount) {
		if booking := first.getBooking(index, Draw{}); booking.TimeMs < durationMs && booking.StandbyLead == 0 {
			counts[index/blockSize]++
			totalCount++
		}
	}
	require.Equal(t, cohortSize, totalCount)
	for _, count := range counts {
		require.InDelta(t, cohortSize/len(counts), count, 40) // 4 standard deviations.
	}
}

func TestAlignedStudiesHaveFewerDevicesOnFirstStandby(t *testing.T) {
	// Each study asks for 750 check-ins per second.
	for studyCount, expectedCount := range map[int]int{1: 960, 4: 240, 20: 91} {
		demands := slices.Repeat([]Demand{newDemand(3000, 0)}, studyCount)
		first := NewFirstAppointments(new(protocol.Cluster), 1, 480, 10_000, 9000)
		first.AssumedLoad = AllocateCapacity(demands[0], 0, ComputeLoad(demands[0], demands), make([]Server, 1)).AssumedLoad
		count := 0
		for index := range uint32(9000) {
			if booking := first.getBooking(index, Draw{}); booking.StandbyLead != 0 && first.timing.getStandbyTime(booking) < 10_000 {
				count++
			}
		}
		require.InDelta(t, expectedCount, count, 1)
	}
}
