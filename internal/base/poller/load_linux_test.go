package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongBusyPeriodShortensThePollIntervalBeforeItCountsAsOverload(t *testing.T) {
	load := loadTracker{eventCount: fullBatchEventCount}
	// The idle time before a busy period is not part of it.
	const start = time.Minute
	load.recordPoll(start, true, true)
	require.Equal(t, pollInterval, load.getPollInterval(start))

	now := start + saturationPeriod + 1
	load.recordPoll(now, true, true)
	require.Equal(t, saturatedPollInterval, load.getPollInterval(now))
	require.False(t, load.isOverloaded)

	now = start + overloadPeriod + 1
	load.recordPoll(now, true, true)
	require.True(t, load.isOverloaded)

	load.recordPoll(now+1, false, true)
	require.False(t, load.isOverloaded)
	require.Equal(t, saturatedPollInterval, load.getPollInterval(now+1))
	require.Equal(t, pollInterval, load.getPollInterval(now+saturationHoldTime))
	load.eventCount /= 2
	require.Equal(t, pollInterval/2, load.getPollInterval(now+saturationHoldTime))
	load.eventCount = 1
	require.Equal(t, lightPollInterval, load.getPollInterval(now+saturationHoldTime))
}

func TestBusyPeriodIsNoOverloadWhileTheGovernorCanAddCores(t *testing.T) {
	load := loadTracker{eventCount: fullBatchEventCount}
	load.recordPoll(0, true, false)
	load.recordPoll(2*overloadPeriod, true, false)
	require.Equal(t, 2*overloadPeriod, load.busyPeriod)
	require.False(t, load.isOverloaded)
	require.Equal(t, pollInterval, load.getPollInterval(2*overloadPeriod))
}
