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
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// DrainTimeout bounds the wait for consent writes, audits and publications after the timed phase.
const DrainTimeout = time.Minute

// maxRunningTaskCount bounds the calls in flight of each scheduler, and so the
// generator's memory. Further tasks start late, which the report shows as lag.
const maxRunningTaskCount = 50_000

// maxStartDelay is how long after the start time a generator may be launched. A
// later one would send its backlog at once, and a cluster can run a seed only once.
const maxStartDelay = 30 * time.Second

// garbageCollectionPercent makes collections rare, because each one delays the calls that are due.
const garbageCollectionPercent = 300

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
	run      *config.Run
	plan     *plan.Plan
	clock    config.Clock
	recorder *history.Recorder
	dialer   *dialer
	// slowDevices never pools connections: each of its patients has a link of their own.
	devices, slowDevices *client.Client
	population           *population
	// controlTasks are consent events and version reads, which a backlog of deviceTasks must not delay.
	controlTasks, deviceTasks *scheduler
	progress                  progressCounter
	startTime, endTime        time.Time

	// phaseContext ends with the timed phase. drainContext outlives it, for the requests
	// that must be retried until they are answered. runContext ends only at a failure.
	phaseContext, drainContext, runContext context.Context
	failRun                                context.CancelCauseFunc
	skippedCount                           atomic.Uint64
}

// RunShard generates the shard's traffic from run.StartTimeMs, and writes its history file.
func RunShard(ctx context.Context, run *config.Run, options Options) (err error) {
	if delay := time.Since(time.UnixMilli(run.StartTimeMs)); delay > maxStartDelay {
		return fmt.Errorf("--start-time-ms %d was %v ago, expected a time in the future", run.StartTimeMs, delay.Round(time.Second))
	}
	debug.SetGCPercent(garbageCollectionPercent)
	g := &generator{
		run: run, plan: plan.New(run.Workload, options.Shard),
		controlTasks: newScheduler(maxRunningTaskCount), deviceTasks: newScheduler(maxRunningTaskCount),
	}
	g.deviceTasks.isSaturated = newSaturationProbe()
	if g.clock, err = run.MeasureClock(ctx); err != nil {
		return err
	}
	if err := g.createClients(); err != nil {
		return err
	}
	defer g.devices.Close()
	defer g.slowDevices.Close()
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
	go g.dialer.deviceConnections.runSweeps(g.phaseContext)
	if options.Progress != nil {
		go g.progress.writeProgress(g.phaseContext, options.Progress)
	}
	if options.Floor {
		g.prepareFloor()
		g.generateTraffic()
	} else if err := g.runAgainstLedger(options.StatePath); err != nil {
		return err
	}
	g.recorder.RecordEvent(&history.GeneratorCounts{
		SkippedArrivalCount: g.skippedCount.Load(), MaxSchedulerLag: max(g.controlTasks.maxLag, g.deviceTasks.maxLag),
		DeviceConnectionCount: g.dialer.deviceConnectionCount.Load(), ExhaustedDialCount: g.dialer.exhaustedCount.Load(),
	})
	return context.Cause(ctx)
}

func (g *generator) createClients() (err error) {
	if g.dialer, err = newDialer(g.run.Cluster); err != nil {
		return err
	}
	options := client.Options{Dial: g.dialer.dialThroughLink, Now: func() time.Time { return time.Now().Add(g.clock.Offset) }}
	if g.slowDevices, err = client.New(g.run.Cluster, options); err != nil {
		return err
	}
	options.Connections = g.run.Connections
	g.devices, err = client.New(g.run.Cluster, options)
	return err
}

// createContexts derives the phase and drain contexts, and returns their cleanup.
func (g *generator) createContexts(ctx context.Context) (cleanup func()) {
	g.startTime = g.clock.ConvertToLocalTime(g.run.GetTimedPhase().Start)
	g.endTime = g.startTime.Add(g.run.Workload.DurationSeconds.ConvertToDuration())
	g.runContext = ctx
	var endDrain, endPhase context.CancelFunc
	g.drainContext, endDrain = context.WithDeadline(ctx, g.endTime.Add(DrainTimeout))
	// The phase ends by cancellation, so that its last requests do not count as timeouts.
	g.phaseContext, endPhase = context.WithCancel(ctx)
	timer := time.AfterFunc(time.Until(g.endTime), endPhase)
	return func() {
		timer.Stop()
		endPhase()
		endDrain()
	}
}

// generateTraffic runs the schedulers, and the given functions beside them, to completion.
func (g *generator) generateTraffic(companions ...func()) {
	if delay := time.Since(g.startTime); delay > 0 {
		slog.Warn("generator is ready only after the start time", "shard_index", g.plan.Shard.Index, "delay", delay)
	}
	var running sync.WaitGroup
	for _, companion := range companions {
		running.Go(companion)
	}
	running.Go(func() { g.deviceTasks.runTasks(g.phaseContext, g.endTime) })
	// Every consent event of the timed phase is sent or recorded as unanswered, however late.
	g.controlTasks.runTasks(g.runContext, g.endTime)
	running.Wait()
}

func (g *generator) newRequest(scheduled time.Time) history.Request {
	return history.Request{Scheduled: g.clock.ConvertToLedgerTime(scheduled)}
}

func (g *generator) getLedgerTimeMs() int64 { return time.Now().Add(g.clock.Offset).UnixMilli() }
