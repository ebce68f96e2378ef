// Package governor keeps GOMAXPROCS at the cores that the load needs. Spare ones cost CPU time: the scheduler wakes
// a thread for every goroutine that becomes runnable, and data moves between their caches. With one core,
// the scheduler is an event loop. See journal/decisions/device-server.md and journal/decisions/replica-loop.md.
package governor

import (
	"context"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// Policy trades CPU time against the delay of a rising load.
type Policy struct {
	sampleInterval time.Duration
	// The cores grow by raiseFactor after a request, or after a sample above raiseUtilization.
	raiseFactor, raiseUtilization float64
	// A core is given up after lowerDelay in which the others would have stayed below lowerUtilization.
	lowerDelay       time.Duration
	lowerUtilization float64
	// A sample that is later than maxLateness, unless that is 0, is a request that lasts for latenessHoldTime. It shows what
	// utilization does not: a goroutine that occupies the core with system calls, or other processes that take the core away.
	maxLateness, latenessHoldTime time.Duration
}

var (
	// Throughput suits input that may wait for 50 ms.
	Throughput = Policy{sampleInterval: 100 * time.Millisecond, raiseFactor: 1.5, raiseUtilization: 0.97, lowerDelay: time.Second, lowerUtilization: 0.8}
	// Latency keeps one core only while that is mostly idle: from half of it, a replica's p99 rose by up to 13 ms.
	// Work that is known to be long, or to wait for the disk, must call RequestCores.
	Latency = Policy{
		sampleInterval: 50 * time.Millisecond, raiseFactor: 1 << 10, raiseUtilization: 0.35, lowerDelay: 80 * time.Millisecond, lowerUtilization: 0.2,
		maxLateness: 5 * time.Millisecond, latenessHoldTime: 500 * time.Millisecond,
	}
)

var (
	// governedCoreCount is the maxCoreCount of the running governor, or 0.
	governedCoreCount atomic.Int64
	isReduced         atomic.Bool
	requests          = make(chan struct{}, 1)
)

// GetMaxCoreCount returns GOMAXPROCS as it would be without the governor.
func GetMaxCoreCount() int { return max(runtime.GOMAXPROCS(0), int(governedCoreCount.Load())) }

// IsReduced reports whether the governor withholds a core.
func IsReduced() bool { return isReduced.Load() }

// RequestCores announces work that has waited, or that would make other work wait. It does not block.
func RequestCores() {
	select {
	case requests <- struct{}{}:
		if IsReduced() {
			runtime.Gosched() // The governor needs the caller's core.
		}
	default:
	}
}

type governor struct {
	Policy
	maxCoreCount, coreCount int
	// sampled is the last sample, and window the first since the last decision.
	sampled, window usageSample
	// No core is given up before the wall time holdEndTime.
	holdEndTime time.Duration
}

type usageSample struct{ wallTime, cpuTime time.Duration }

// RunUntilDone needs its own goroutine, because a change of GOMAXPROCS waits for a garbage collection in progress.
func RunUntilDone(ctx context.Context, policy Policy) {
	maxCoreCount := GetMaxCoreCount()
	g := &governor{Policy: policy, maxCoreCount: maxCoreCount, coreCount: maxCoreCount}
	governedCoreCount.Store(int64(maxCoreCount))
	defer governedCoreCount.Store(0)
	defer func() { g.setCoreCount(g.maxCoreCount) }()
	startedAt, ticker := time.Now(), time.NewTicker(g.sampleInterval)
	for {
		var isRequested bool
		select {
		case <-ctx.Done():
			return
		case <-requests:
			isRequested = true
		case tickTime := <-ticker.C:
			isRequested = g.recordLateness(time.Since(tickTime))
		}
		g.chooseCoreCount(usageSample{time.Since(startedAt), timeutil.ReadCPUTime()}, isRequested)
		g.setCoreCount(g.coreCount)
		if isRequested {
			// The added cores need time to show their effect.
			time.Sleep(g.sampleInterval / 2)
			select {
			case <-requests:
			default:
			}
			select {
			case <-ticker.C: // A tick during the sleep is not late. The ticker keeps its phase, which other timers may share.
			default:
			}
		}
	}
}

func (g *governor) recordLateness(lateness time.Duration) (isLate bool) {
	if isLate = g.maxLateness > 0 && lateness > g.maxLateness; isLate {
		g.holdEndTime = g.sampled.wallTime + lateness + g.latenessHoldTime
	}
	return isLate
}

// setCoreCount returns GOMAXPROCS to the runtime while it withholds no core, so that it follows the container's CPU limit and the affinity mask.
func (g *governor) setCoreCount(count int) {
	switch {
	case count < g.maxCoreCount:
		runtime.GOMAXPROCS(count)
	case IsReduced() && os.Getenv("GOMAXPROCS") == "":
		runtime.SetDefaultGOMAXPROCS()
	case IsReduced():
		runtime.GOMAXPROCS(count)
	}
	if isReduced.Store(count < g.maxCoreCount); !IsReduced() {
		g.maxCoreCount = runtime.GOMAXPROCS(0)
		g.coreCount = g.maxCoreCount
		governedCoreCount.Store(int64(g.maxCoreCount))
	}
}

func (g *governor) chooseCoreCount(sample usageSample, isRequested bool) {
	getBusyCores := func(since usageSample) float64 {
		return float64(sample.cpuTime-since.cpuTime) / float64(sample.wallTime-since.wallTime)
	}
	switch {
	case isRequested || getBusyCores(g.sampled) > g.raiseUtilization*float64(g.coreCount):
		g.coreCount, g.window = min(max(g.coreCount+1, int(g.raiseFactor*float64(g.coreCount))), g.maxCoreCount), sample
	case sample.wallTime-g.window.wallTime >= g.lowerDelay && sample.wallTime >= g.holdEndTime:
		g.coreCount, g.window = min(g.coreCount, 1+int(getBusyCores(g.window)/g.lowerUtilization)), sample
	}
	g.sampled = sample
}
