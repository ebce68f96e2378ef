package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkRevocations commits one revocation per call, spread over three
// replicas in this process. Signatures are checked before ProposeCommands, so not here.
func BenchmarkRevocations(b *testing.B) {
	for _, writerCount := range []int{1, 64, 1024} {
		b.Run(fmt.Sprintf("writers=%d", writerCount), func(b *testing.B) {
			c := newTestCluster(b, 3, nil)
			latencies := make([]time.Duration, b.N)
			var startedCount atomic.Int64
			var writers sync.WaitGroup
			b.ResetTimer()
			for writer := range writerCount {
				writers.Go(func() {
					s, patient := c.servers[writer%len(c.servers)], protocol.NewID()
					_, err := s.ProposeCommands(c.ctx, c.newEnrollment(patient))
					for i := startedCount.Add(1); err == nil && i <= int64(b.N); i = startedCount.Add(1) {
						latencies[i-1], err = measureRevocation(c, s, patient)
					}
					if err != nil {
						b.Error(err)
					}
				})
			}
			writers.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "writes/s")
			reportLatencies(b, latencies)
		})
	}
}

func measureRevocation(c *testCluster, s *testServer, patient protocol.PatientID) (time.Duration, error) {
	payload, err := (&protocol.Revocation{Header: protocol.Header{Nonce: protocol.NewID(), Patient: patient, KeyGeneration: 1}}).Marshal()
	if err != nil {
		return 0, err
	}
	signed := &v1.SignedPayload{Payload: payload, Signature: make([]byte, protocol.SignatureSize)}
	start := time.Now()
	results, err := s.ProposeCommands(c.ctx, &v1.Command{Kind: &v1.Command_Revocation{Revocation: signed}})
	if err == nil && results[0].Rejection != nil {
		err = fmt.Errorf("revocation rejected: %v", results[0].Rejection)
	}
	return time.Since(start), err
}

// BenchmarkFailover measures the time from stopping the leader to the next acknowledged write.
func BenchmarkFailover(b *testing.B) {
	c := newTestCluster(b, 3, nil)
	var latencies []time.Duration
	for b.Loop() {
		servers := c.listByRole()
		start := time.Now()
		c.stopServer(servers[0])
		c.enrollPatients(servers[1], 1)
		latencies = append(latencies, time.Since(start))
		c.startServer(servers[0])
		require.NoError(b, servers[0].ReadBarrier(c.ctx))
	}
	reportLatencies(b, latencies)
}

func getCPUMs(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e6
}

// BenchmarkCPUAtRate measures the CPU time of three replicas under Poisson
// arrivals of revocations. One iteration is one second.
func BenchmarkCPUAtRate(b *testing.B) {
	for _, writesPerSecond := range []int{0, 300, 2000} {
		b.Run(fmt.Sprintf("writes=%d", writesPerSecond), func(b *testing.B) {
			c, patient := newTestCluster(b, 3, nil), protocol.NewID()
			_, err := c.servers[0].ProposeCommands(c.ctx, c.newEnrollment(patient))
			require.NoError(b, err)
			// The first second includes the allocation of a log segment.
			time.Sleep(time.Second)
			var latencies []time.Duration
			startMs := getCPUMs(b)
			for b.Loop() {
				latencies = append(latencies, sendForOneSecond(c, patient, writesPerSecond)...)
			}
			b.ReportMetric((getCPUMs(b)-startMs)/b.Elapsed().Seconds(), "cpu-ms/s")
			if len(latencies) > 0 {
				reportLatencies(b, latencies)
			}
		})
	}
}

func sendForOneSecond(c *testCluster, patient protocol.PatientID, count int) []time.Duration {
	latencies := make([]time.Duration, count)
	var writers sync.WaitGroup
	for i := range count {
		writers.Go(func() {
			time.Sleep(rand.N(time.Second))
			var err error
			if latencies[i], err = measureRevocation(c, c.servers[i%len(c.servers)], patient); err != nil {
				c.t.Error(err)
			}
		})
	}
	time.Sleep(time.Second)
	writers.Wait()
	return latencies
}
