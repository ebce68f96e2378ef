package replica_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// measureWriters returns the acknowledged enrollments per second of writerCount closed-loop
// writers, and the longest latency of the commands that a coordinator sends meanwhile.
func (c *testCluster) measureWriters(writerCount int, duration time.Duration) (rate float64, maxLatency time.Duration) {
	ctx, cancel := context.WithTimeout(c.ctx, duration)
	defer cancel()
	var writers sync.WaitGroup
	var acknowledgedCount atomic.Int64
	for i := range writerCount {
		writers.Go(func() {
			for time.Sleep(rand.N(duration / 20)); ctx.Err() == nil; {
				if _, err := c.servers[i%len(c.servers)].ProposeCommands(ctx, c.newEnrollment(protocol.NewID())); err == nil {
					acknowledgedCount.Add(1)
				}
			}
		})
	}
	for i := 0; timeutil.Sleep(ctx, 100*time.Millisecond) == nil; i++ {
		start, requestID := time.Now(), protocol.NewID()
		// An error means that the load has ended.
		_, _ = c.servers[i%len(c.servers)].ProposeCommands(ctx, &v1.Command{
			RequestId: requestID[:], Actor: "aggregator", Kind: &v1.Command_AcquireEpoch{AcquireEpoch: &v1.AcquireEpoch{StudyId: 1}},
		})
		maxLatency = max(maxLatency, time.Since(start))
	}
	writers.Wait()
	return float64(acknowledgedCount.Load()) / duration.Seconds(), maxLatency
}

// BenchmarkOverload keeps twice as many writes in progress as three front ends admit. Run it with -benchtime 1x.
func BenchmarkOverload(b *testing.B) {
	c := newTestCluster(b, 3, nil)
	capacity, _ := c.measureWriters(1024, 3*time.Second)
	term := c.servers[0].GetStatus().Term
	rate, maxLatency := c.measureWriters(48_000, 8*time.Second)
	b.ReportMetric(capacity, "capacity/s")
	b.ReportMetric(rate, "writes/s")
	b.ReportMetric(float64(maxLatency.Milliseconds()), "max-round-ms")
	b.ReportMetric(float64(c.servers[0].GetStatus().Term-term), "elections")
}
