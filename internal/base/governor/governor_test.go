package governor

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runLoad returns the core count after a constant load.
func (g *governor) runLoad(demandedCores float64, duration time.Duration) int {
	for range duration / g.sampleInterval {
		cpuTime := time.Duration(min(demandedCores, float64(g.coreCount)) * float64(g.sampleInterval))
		g.chooseCoreCount(usageSample{g.sampled.wallTime + g.sampleInterval, g.sampled.cpuTime + cpuTime}, false)
	}
	return g.coreCount
}

// requestWithoutLoad is a delay on a busy machine, where the process gets little CPU time.
func (g *governor) requestWithoutLoad() int {
	g.chooseCoreCount(usageSample{g.sampled.wallTime + g.sampleInterval/2, g.sampled.cpuTime}, true)
	return g.coreCount
}

func TestThroughputPolicyFollowsTheLoad(t *testing.T) {
	g := &governor{Policy: Throughput, maxCoreCount: 6, coreCount: 6}
	require.Equal(t, 6, g.runLoad(0.5, g.lowerDelay-g.sampleInterval))
	require.Equal(t, 1, g.runLoad(0.5, g.sampleInterval))
	require.Equal(t, 2, g.runLoad(1.2, 5*g.lowerDelay))
	require.Equal(t, 6, g.runLoad(10, 3*g.sampleInterval))
	require.Equal(t, 1, g.runLoad(0, 2*g.lowerDelay))
	require.Equal(t, 2, g.requestWithoutLoad())
}

func TestLatencyPolicyTakesAllCoresBeforeSaturation(t *testing.T) {
	g := &governor{Policy: Latency, maxCoreCount: 6, coreCount: 6}
	require.Equal(t, 1, g.runLoad(0.15, time.Second))
	require.Equal(t, 6, g.runLoad(0.4, g.sampleInterval))
	require.Equal(t, 3, g.runLoad(0.5, time.Second))
	require.Equal(t, 1, g.runLoad(0.1, time.Second))
	require.Equal(t, 6, g.requestWithoutLoad())
}

func TestLateSampleKeepsTheCoresOfAnIdleProcess(t *testing.T) {
	g := &governor{Policy: Latency, maxCoreCount: 6, coreCount: 6}
	require.False(t, g.recordLateness(g.maxLateness))
	require.True(t, g.recordLateness(2*g.maxLateness))
	require.Equal(t, 6, g.runLoad(0.1, g.latenessHoldTime))
	require.Equal(t, 1, g.runLoad(0.1, g.sampleInterval))
	require.False(t, (&governor{Policy: Throughput}).recordLateness(time.Second))
}

// The runtime's default differs from the governor's limit, as after a change of the container's.
func TestGovernorAdoptsTheRuntimeLimitWhenItWithholdsNoCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer governedCoreCount.Store(0)
	runtime.SetDefaultGOMAXPROCS()
	defaultCount := runtime.GOMAXPROCS(0)
	for variable, expectedCount := range map[string]int{"": defaultCount, "set": defaultCount + 1} {
		t.Setenv("GOMAXPROCS", variable)
		g := &governor{maxCoreCount: defaultCount + 1}
		g.setCoreCount(1)
		g.setCoreCount(g.maxCoreCount)
		require.Equal(t, expectedCount, GetMaxCoreCount())
		require.Equal(t, expectedCount, g.maxCoreCount)
	}
}

func TestRequestRestoresTheCoresOfAnIdleProcess(t *testing.T) {
	maxCoreCount := runtime.GOMAXPROCS(0)
	if maxCoreCount == 1 {
		t.Skip("GOMAXPROCS is 1")
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	policy := Latency
	policy.raiseUtilization, policy.maxLateness = 2, 0
	group.Go(func() { RunUntilDone(ctx, policy) })
	require.Eventually(t, IsReduced, time.Minute, time.Millisecond)
	require.Equal(t, maxCoreCount, GetMaxCoreCount())
	require.Eventually(t, func() bool { RequestCores(); return !IsReduced() }, time.Minute, time.Millisecond)
	require.Eventually(t, IsReduced, time.Minute, time.Millisecond)
	cancel()
	group.Wait()
	require.Equal(t, maxCoreCount, runtime.GOMAXPROCS(0))
}
