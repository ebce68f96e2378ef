package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	runSampleInterval = 500 * time.Millisecond
	// minPauseMs between two samples means that the process or its machine was suspended.
	minPauseMs = 2000
)

// RunMeter records when the process did not run, and so could not have noticed an answer of the ledger.
// Its times are those of the wall clock, because the monotonic clock may stop while a machine is suspended.
// The zero value has not run yet. It is safe for concurrent use.
type RunMeter struct {
	mutex        sync.Mutex
	sampleTimeMs int64
	// pauses are in chronological order. The first one ends at the start of the process.
	pauses []pause
}

type pause struct{ startMs, endMs int64 }

// RunUntilDone samples the clock periodically.
func (m *RunMeter) RunUntilDone(ctx context.Context, readClock func() time.Time) {
	for m.RecordSample(readClock()); timeutil.SleepUntilMultiple(ctx, runSampleInterval) == nil; {
		m.RecordSample(readClock())
	}
}

// RecordSample states that the process runs at now.
func (m *RunMeter) RecordSample(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.UnixMilli()-m.sampleTimeMs >= minPauseMs {
		m.pauses = append(m.pauses, pause{m.sampleTimeMs, now.UnixMilli()})
	}
	m.sampleTimeMs = now.UnixMilli()
}

// MeasureRun returns for how long the process ran from start until its next pause, or until now. That is 0 if it did not run at start.
func (m *RunMeter) MeasureRun(start, now time.Time) time.Duration {
	m.RecordSample(now)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	endMs := now.UnixMilli()
	if index := slices.IndexFunc(m.pauses, func(p pause) bool { return p.endMs > start.UnixMilli() }); index >= 0 {
		endMs = m.pauses[index].startMs
	}
	return time.Duration(max(endMs-start.UnixMilli(), 0)) * time.Millisecond
}
