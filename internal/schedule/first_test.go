package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestFirstCohortIsSpreadOverAllMandateIndexes(t *testing.T) {
	const enrolledCount, cohortSize, blockSize, durationMs = 30_000, 3000, 1000, 10_000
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
