package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const servedPerSecond, rateFactor = 200, 1.25

// runBacklog has arrivalsPerSecond clients arrive for a minute at a server without a queue. It returns the
// number of retries in each second, until all are served. The server serves nothing in the first outageSeconds.
func runBacklog(arrivalsPerSecond, outageSeconds int) (retryCounts []int) {
	var schedule RetrySchedule
	returnCounts, startTime := map[int]int{}, time.Now()
	for second := 0; second < 60 || len(returnCounts) > 0; second++ {
		now, count := startTime.Add(time.Duration(second)*time.Second), returnCounts[second]
		retryCounts = append(retryCounts, count)
		if delete(returnCounts, second); second < 60 {
			count += arrivalsPerSecond
		}
		for i := range count {
			if i < servedPerSecond && second >= outageSeconds {
				schedule.RecordService(now)
			} else {
				returnCounts[second+int(schedule.ScheduleRetry(now, rateFactor, 25).Seconds())]++
			}
		}
	}
	return retryCounts
}

func TestRetriesOfABacklogFallToTheServiceRateAndLeaveLittleIdleTime(t *testing.T) {
	for _, test := range []struct{ arrivalsPerSecond, outageSeconds int }{{400, 0}, {400, 60}, {3334, 0}, {3334, 60}} {
		retryCounts := runBacklog(test.arrivalsPerSecond, test.outageSeconds)
		minSeconds := test.outageSeconds + 60*test.arrivalsPerSecond/servedPerSecond
		require.Less(t, len(retryCounts), minSeconds*5/4, "%+v", test)
		for _, count := range retryCounts[minSeconds*3/4:] {
			require.Less(t, count, 3*servedPerSecond, "%+v", test)
		}
	}
}

func TestCongestionAfterAnOutageStartsWithShortDelays(t *testing.T) {
	var schedule RetrySchedule
	now := time.Now()
	for range 180_000 {
		now = now.Add(time.Second / 3000)
		schedule.ScheduleRetry(now, 3, 2000)
	}
	for range 10_000 {
		require.LessOrEqual(t, schedule.ScheduleRetry(now, rateFactor, 25), baseMaxRetryDelay)
	}
}
