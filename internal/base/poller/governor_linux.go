package poller

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	usageSampleInterval = 100 * time.Millisecond
	// The cores grow by half when input has waited for raiseDelay, or at a utilization of raiseUtilization.
	raiseDelay       = 50 * time.Millisecond
	raiseUtilization = 0.97
	// A core is given up after lowerDelay in which the others would have stayed below lowerUtilization.
	lowerDelay       = time.Second
	lowerUtilization = 0.8
)

// governor keeps GOMAXPROCS at the cores that the load needs. Spare ones cost
// CPU time: the scheduler wakes them for every batch, and a connection's state
// moves between their caches. See journal/device-server.md.
type governor struct {
	maxCoreCount int
	// isReduced is set while the process has fewer than maxCoreCount cores.
	isReduced atomic.Bool
	// delayed has capacity 1.
	delayed chan struct{}

	coreCount int
	// sampled is the last sample, and window the first since the last decision.
	sampled, window usageSample
}

type usageSample struct{ wallTime, cpuTime time.Duration }

func newGovernor(maxCoreCount int) *governor {
	return &governor{maxCoreCount: maxCoreCount, coreCount: maxCoreCount, delayed: make(chan struct{}, 1)}
}

// reportDelay takes the time for which input has been waiting.
func (g *governor) reportDelay(delay time.Duration) {
	if delay > raiseDelay {
		select {
		case g.delayed <- struct{}{}:
		default:
		}
	}
}

// runControlLoop has its own goroutine, because a change of GOMAXPROCS waits for a garbage collection in progress.
func (g *governor) runControlLoop(ctx context.Context) {
	defer runtime.GOMAXPROCS(g.maxCoreCount)
	startedAt, ticks := time.Now(), time.Tick(usageSampleInterval)
	for {
		isDelayed := false
		select {
		case <-ctx.Done():
			return
		case <-g.delayed:
			isDelayed = true
		case <-ticks:
		}
		g.chooseCoreCount(usageSample{time.Since(startedAt), timeutil.ReadCPUTime()}, isDelayed)
		runtime.GOMAXPROCS(g.coreCount)
		g.isReduced.Store(g.coreCount < g.maxCoreCount)
		if isDelayed {
			// The added cores need time to show their effect.
			time.Sleep(raiseDelay)
			select {
			case <-g.delayed:
			default:
			}
		}
	}
}

func (g *governor) chooseCoreCount(sample usageSample, isDelayed bool) {
	getBusyCores := func(since usageSample) float64 {
		return float64(sample.cpuTime-since.cpuTime) / float64(sample.wallTime-since.wallTime)
	}
	switch {
	case isDelayed || getBusyCores(g.sampled) > raiseUtilization*float64(g.coreCount):
		g.coreCount, g.window = min(g.coreCount+max(1, g.coreCount/2), g.maxCoreCount), sample
	case sample.wallTime-g.window.wallTime >= lowerDelay:
		g.coreCount, g.window = min(g.coreCount, 1+int(getBusyCores(g.window)/lowerUtilization)), sample
	}
	g.sampled = sample
}
