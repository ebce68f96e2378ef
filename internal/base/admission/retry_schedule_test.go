package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetriesFollowTheServiceRateForAnyBacklog(t *testing.T) {
	const servedPerSecond, rateFactor = 200, 1.25
	for _, backlogCount := range []int{1000, 200_000} {
		var schedule RetrySchedule
		now := time.Now()
		for range 10 * servedPerSecond {
			now = now.Add(time.Second / servedPerSecond)
			schedule.RecordService(now)
		}
		countsBySecond := map[int]int{}
		for range backlogCount {
			countsBySecond[int(schedule.ScheduleRetry(now, rateFactor, 25).Seconds())]++
		}
		for second := 1; second < len(countsBySecond); second++ {
			require.InDelta(t, rateFactor*servedPerSecond, countsBySecond[second], 2, "second %d", second)
		}
		require.Less(t, schedule.ScheduleRetry(now.Add(scheduleTimeout), rateFactor, 25), 2*minRetryDelay, "a later overload starts a new schedule")
	}
}
