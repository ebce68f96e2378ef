package poller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGovernorFollowsTheLoad(t *testing.T) {
	g := newGovernor(6)
	var sample usageSample
	runLoad := func(demandedCores float64, duration time.Duration) int {
		for range duration / usageSampleInterval {
			sample.wallTime += usageSampleInterval
			sample.cpuTime += time.Duration(min(demandedCores, float64(g.coreCount)) * float64(usageSampleInterval))
			g.chooseCoreCount(sample, false)
		}
		return g.coreCount
	}
	require.Equal(t, 6, runLoad(0.5, lowerDelay-usageSampleInterval))
	require.Equal(t, 1, runLoad(0.5, usageSampleInterval))
	require.Equal(t, 2, runLoad(1.2, 5*lowerDelay))
	require.Equal(t, 6, runLoad(10, 3*usageSampleInterval))
	require.Equal(t, 1, runLoad(0, 2*lowerDelay))

	// On a busy machine the process is delayed although it gets little CPU time.
	sample.wallTime += raiseDelay
	g.chooseCoreCount(sample, true)
	require.Equal(t, 2, g.coreCount)
}
