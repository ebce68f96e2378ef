package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRunEndsAtTheFirstPauseAfterItsStart(t *testing.T) {
	var meter RunMeter
	getTime := func(seconds int64) time.Time { return time.Unix(1_000_000+seconds, 0) }
	for _, seconds := range []int64{10, 11, 12, 13, 20, 21, 22, 30, 31} {
		meter.RecordSample(getTime(seconds))
	}
	for startSeconds, expectedSeconds := range map[int64]int64{9: 0, 10: 3, 13: 0, 15: 0, 21: 1, 30: 2} {
		require.EqualValues(t, expectedSeconds*1000, meter.MeasureRun(getTime(startSeconds), getTime(32)).Milliseconds(), startSeconds)
	}
}
