// Package usage records the CPU time and memory of server processes during a
// benchmark's timed phase, as the operating system accounts them.
package usage

import (
	"context"
	"fmt"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

// sampleInterval bounds the CPU time that is lost when a process which is not a
// child of this one is killed.
const sampleInterval = 200 * time.Millisecond

// Sampler returns the cumulative usage of servers by name.
type Sampler func() (map[string]localcluster.Usage, error)

// RecordUsage samples throughout the timed phase, by this machine's clock, and
// then records one event per server. The peak RSS includes setup.
func RecordUsage(ctx context.Context, phase history.TimedPhase, sample Sampler, recorder *history.Recorder) error {
	var first, last map[string]localcluster.Usage
	for next := phase.Start; ; next = min(next.Add(sampleInterval), phase.End) {
		err := history.WaitUntil(ctx, next)
		if err == nil {
			last, err = sample()
		}
		if err != nil {
			return fmt.Errorf("measure server usage: %w", err)
		}
		if next == phase.Start {
			first = last
		}
		if next == phase.End {
			break
		}
	}
	for name, final := range last {
		recorder.RecordEvent(&history.ServerUsage{
			Server:       name,
			CPUTime:      time.Duration((final.CPUSeconds - first[name].CPUSeconds) * float64(time.Second)),
			PeakRSSBytes: uint64(final.PeakRSSBytes),
		})
	}
	return nil
}
