// Command writes compares the ledger's consent writes with etcd's puts. Both get
// three new replicas on loopback and the same closed-loop writers, each with its own TLS connection, alternately.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

const (
	replicaCount = 3
	replicaCores = 4
	runTimeout   = 20 * time.Minute
)

type options struct {
	fedfencePath, etcdPath            string
	writerCount, writeCount, runCount int
	gatewayCount                      int
	duration                          time.Duration
	leaderOnly                        bool
}

// writeFunc commits the write with index writeIndex. Each writer has its own.
type writeFunc func(ctx context.Context, writeIndex int) error

// system is a running cluster with one writeFunc per writer.
type system struct {
	writers []writeFunc
	// readUsage returns the usage of each server process so far.
	readUsage func() (map[string]localcluster.Usage, error)
	// cleanups run in reverse order, also after a failed start.
	cleanups []func()
}

type startFunc func(ctx context.Context, s *system, o options, directory string) error

func main() {
	var o options
	flag.StringVar(&o.fedfencePath, "fedfence", "", "`path` of the fedfence binary (default: skip the ledger)")
	flag.StringVar(&o.etcdPath, "etcd", "", "`path` of the etcd binary (default: skip etcd)")
	flag.IntVar(&o.writerCount, "writers", 1024, "number of closed-loop writers")
	flag.IntVar(&o.writeCount, "writes", 3_000_000, "number of prepared writes; a run ends early if it uses them all")
	flag.DurationVar(&o.duration, "duration", time.Minute, "duration of a run")
	flag.IntVar(&o.gatewayCount, "gateways", 0, "number of gateways, which get all writers and an equal share of the same cores")
	flag.IntVar(&o.runCount, "runs", 3, "number of runs of each system")
	flag.BoolVar(&o.leaderOnly, "leader-only", false, "connect all writers to the leader instead of all replicas")
	flag.Parse()
	if err := compareSystems(o); err != nil {
		fmt.Fprintln(os.Stderr, "writes:", err)
		os.Exit(1)
	}
}

func compareSystems(o options) error {
	if o.fedfencePath == "" && o.etcdPath == "" {
		return errors.New("neither -fedfence nor -etcd is set")
	}
	if min(o.writerCount, o.writeCount, o.runCount) < 1 || o.duration <= 0 {
		return errors.New("-writers, -writes, -runs and -duration must be positive")
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for range o.runCount {
		for _, target := range []struct {
			name, path string
			start      startFunc
		}{{"fedfence", o.fedfencePath, startLedger}, {"etcd", o.etcdPath, startEtcd}} {
			if target.path == "" {
				continue
			}
			if err := measureSystem(ctx, o, target.name, target.start); err != nil {
				return fmt.Errorf("%s: %w", target.name, err)
			}
		}
	}
	return nil
}

func measureSystem(ctx context.Context, o options, name string, start startFunc) error {
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	directory, err := os.MkdirTemp("", "fedfence-writes-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	s := new(system)
	defer func() {
		for _, cleanup := range slices.Backward(s.cleanups) {
			cleanup()
		}
	}()
	if err := start(ctx, s, o, directory); err != nil {
		return fmt.Errorf("start: %w", err)
	}
	// One untimed write per writer opens the connections. Its index follows the timed ones.
	var warmup errgroup.Group
	for i, write := range s.writers {
		warmup.Go(func() error { return write(ctx, o.writeCount+i) })
	}
	if err := warmup.Wait(); err != nil {
		return fmt.Errorf("warm up: %w", err)
	}
	return runTimedPhase(ctx, o, name, s)
}

func runTimedPhase(ctx context.Context, o options, name string, s *system) error {
	initialUsage, err := s.readUsage()
	if err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "%s: starting the timed writes\n", name)
	startTime := time.Now()
	latencies, err := runWriters(ctx, s.writers, o.writeCount, startTime.Add(o.duration))
	elapsed := time.Since(startTime)
	finalUsage, usageErr := s.readUsage()
	if err := errors.Join(err, usageErr); err != nil {
		return err
	}
	slices.Sort(latencies)
	writeCount := float64(len(latencies))
	getPercentileMs := func(percent int) float64 { return latencies[len(latencies)*percent/100].Seconds() * 1000 }
	fmt.Printf("%-8s %6.0f writes/s  p50 %5.1f ms  p99 %5.1f ms  in %.1f s  CPU µs per write:",
		name, writeCount/elapsed.Seconds(), getPercentileMs(50), getPercentileMs(99), elapsed.Seconds())
	for _, server := range slices.Sorted(maps.Keys(finalUsage)) {
		if seconds := finalUsage[server].CPUSeconds - initialUsage[server].CPUSeconds; seconds > 0 {
			fmt.Printf(" %s %.0f", server, seconds*1e6/writeCount)
		}
	}
	fmt.Println()
	return nil
}

// runWriters returns the latency of each write. Any failed write fails the run.
func runWriters(ctx context.Context, writers []writeFunc, writeCount int, endTime time.Time) ([]time.Duration, error) {
	latencies := make([]time.Duration, writeCount)
	var startedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for _, write := range writers {
		group.Go(func() error {
			for ctx.Err() == nil && time.Now().Before(endTime) {
				index := int(startedCount.Add(1)) - 1
				if index >= writeCount {
					return nil
				}
				startTime := time.Now()
				if err := write(ctx, index); err != nil {
					return fmt.Errorf("write %d: %w", index, err)
				}
				latencies[index] = time.Since(startTime)
			}
			return ctx.Err()
		})
	}
	err := group.Wait()
	return latencies[:min(int(startedCount.Load()), writeCount)], err
}
