// Package generator sends one shard's part of a workload's traffic through the
// public client library, and records what it sent and received. A shard shares
// nothing with the others but the seed, the start time and the ledger.
//
// A failed request is a result, which the history keeps for the checker. Only a
// failure of the generator itself is an error.
package generator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/history"
)

// drainTimeout bounds the wait for consent writes and publications after the
// timed phase and its faults have ended.
const drainTimeout = 30 * time.Second

// maxStartDelay is how long after the start time a generator may be launched. A
// later one would send its backlog at once, and a cluster can run a seed only once.
const maxStartDelay = 30 * time.Second

var errGeneratorFailed = errors.New("generator has failed")

// Options select the shard to run.
type Options struct {
	Shard plan.Shard
	// StatePath is the output of the shard's setup.
	StatePath string
	// HistoryPath receives file Shard.Index of a history of Shard.Count + 1
	// files. The last one holds the ledger's evidence.
	HistoryPath string
	// Progress receives Progress values as JSON lines. It may be nil.
	Progress io.Writer
	// Floor sends only device traffic, to floor servers, and needs no setup.
	Floor bool
}

type generator struct {
	run        *config.Run
	plan       *plan.Plan
	clock      config.Clock
	recorder   *history.Recorder
	phones     *client.Client
	population *population
	scheduler  *scheduler
	progress   progressCounter
	startTime  time.Time

	// phaseContext ends with the timed phase. drainContext outlives it, for
	// the requests that must be retried until they are answered.
	phaseContext, drainContext context.Context
	failRun                    context.CancelCauseFunc
	skippedCount               atomic.Uint64
}

// RunShard generates the shard's traffic from run.StartTimeMs, and writes its history file.
func RunShard(ctx context.Context, run *config.Run, options Options) (err error) {
	if delay := time.Since(time.UnixMilli(run.StartTimeMs)); delay > maxStartDelay {
		return fmt.Errorf("--start-time-ms %d was %v ago, expected a time in the future", run.StartTimeMs, delay.Round(time.Second))
	}
	g := &generator{run: run, plan: plan.New(run.Workload, options.Shard), scheduler: newScheduler()}
	if g.clock, err = run.MeasureClock(ctx); err != nil {
		return err
	}
	dial, err := newServerDialer(run.Cluster)
	if err != nil {
		return err
	}
	g.phones, err = client.New(run.Cluster, client.Options{
		Connections: run.Connections,
		Dial:        dial,
		Now:         func() time.Time { return time.Now().Add(g.clock.Offset) },
	})
	if err != nil {
		return err
	}
	defer g.phones.Close()
	if g.recorder, err = run.CreateHistory(options.HistoryPath, options.Shard.Index, options.Shard.Count+1, g.clock.Uncertainty); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.recorder.Close()) }()

	ctx, g.failRun = context.WithCancelCause(ctx)
	defer g.failRun(nil)
	defer g.createContexts(ctx)()
	go func() {
		if err := run.TrackDrift(g.drainContext, g.clock); err != nil {
			g.failRun(err)
		}
	}()
	if options.Progress != nil {
		go g.progress.writeProgress(g.phaseContext, options.Progress)
	}
	if options.Floor {
		g.prepareFloor()
		g.generateTraffic()
	} else if err := g.runAgainstLedger(options.StatePath); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// createContexts derives the phase and drain contexts, and returns their cleanup.
func (g *generator) createContexts(ctx context.Context) (cleanup func()) {
	w := g.run.Workload
	g.startTime = g.clock.ConvertToLocalTime(g.run.GetTimedPhase().Start)
	lastEnd := w.DurationSeconds
	for _, fault := range w.Faults {
		lastEnd = max(lastEnd, fault.StartSeconds+fault.DurationSeconds)
	}
	var endDrain, endPhase context.CancelFunc
	g.drainContext, endDrain = context.WithDeadline(ctx, g.startTime.Add(lastEnd.ConvertToDuration()+drainTimeout))
	// The phase ends by cancellation, so that its last requests do not count as timeouts.
	g.phaseContext, endPhase = context.WithCancel(ctx)
	timer := time.AfterFunc(time.Until(g.startTime.Add(w.DurationSeconds.ConvertToDuration())), endPhase)
	return func() {
		timer.Stop()
		endPhase()
		endDrain()
	}
}

// generateTraffic runs the scheduler, and the given functions beside it, to completion.
func (g *generator) generateTraffic(companions ...func()) {
	if delay := time.Since(g.startTime); delay > 0 {
		slog.Warn("generator is ready only after the start time", "shard_index", g.plan.Shard.Index, "delay", delay)
	}
	var running sync.WaitGroup
	for _, companion := range companions {
		running.Go(companion)
	}
	g.scheduler.runTasks(g.phaseContext)
	running.Wait()
}

// getPhone returns nil if the patient's key cannot be derived, which fails the run.
func (g *generator) getPhone(p *patient) *phone {
	p.createPhone.Do(func() {
		identity, err := setup.DeriveIdentity(g.run, p.index)
		if err != nil {
			g.failRun(err)
			return
		}
		p.phone = &phone{identity, g.phones.NewPatient(identity.ID, identity.Key), g.phones.NewDevice(identity.Key)}
	})
	return p.phone
}

func (g *generator) newRequest(scheduled time.Time) history.Request {
	return history.Request{Scheduled: g.clock.ConvertToLedgerTime(scheduled)}
}

func (g *generator) getLedgerTimeMs() int64 { return time.Now().Add(g.clock.Offset).UnixMilli() }
