// Package generator sends one shard's part of a workload's traffic through the
// public client library, and records what it sent and received. A shard shares
// nothing with the others but the seed, the start time and the ledger.
//
// A failed request is a result, which the history keeps for the checker. Only a
// failure of the generator itself is an error.
//
//   - Load is open-loop: arrival times do not depend on responses.
//   - Every device is a loop around the library's Session with its defaults, which decides when it checks in, times out
//     and retries. Setup gives a device that is always awake its first appointments, but no token and no TLS session.
//   - Every device is a linked device that knows its initial mandates, and its periodic read of the ledger has a random
//     phase. After a grant, the app asks for one read as soon as the device is awake. The device learns of the mandate
//     only from the ledger.
//   - An offline device misses its appointment, and tries again within a round until it is online.
//   - Devices do not enforce consent: after a revocation they keep their appointments, and upload if selected.
//   - A download that is not the round's model ends the run with an error. For a rounded one, only its structure and
//     the aggregators' agreement are checked.
//   - Consent writes and audits are retried until a minute after the timed phase.
//   - A shard has at most 50,000 device calls and 50,000 other calls in flight. Further ones start late. If it lacks
//     CPU time, device calls start late, so that consent writes do not wait behind other phones' handshakes. The report
//     warns if a generator lagged, or ran out of ports or file descriptors.
//   - A pooled shard has 256 connections to each server for devices, and as many for patients. An attempt's wait for
//     one counts in its latency, but not in its timeout or in the interval that the invariants use.
//   - A shard owns the patients whose index modulo the shard count is its index. Enrollment, availability and device
//     behavior do not depend on the shard count. Each shard selects an event's patients among its own.
//
// Execution windows are separated by exponential sleeps. They are drawn from the seed, and time 0 is a random point of
// each device's cycle. At a window's end all connections drop, and an upload that is not yet due is neither sent nor
// eligible. Consent events are not affected.
//
// The generator emulates each slow link, with its TCP handshake. Four round trips and the transfer time are subtracted
// from that patient's latencies, and added to an upload's scheduled time to decide its eligibility. Such a patient
// never shares connections, even in pooled mode.
//
// A patient's connections to the servers of another site have the round trip of that site link, TCP handshake included,
// and no rate limit. Nothing is subtracted for them. Each site has its own connection pools. The floor ignores sites.
package generator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/model/tensor"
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
	// clientsBySite has one entry, with the key "", if the workload has no sites.
	clientsBySite map[string]*siteClients
	isFloor       bool
	population    *population
	// controlTasks are consent events and version reads, which a backlog of deviceTasks must not delay.
	controlTasks, deviceTasks *scheduler
	progress                  progressCounter
	startTime, endTime        time.Time

	// phaseContext ends with the timed phase. drainContext outlives it, for the requests
	// that must be retried until they are answered. runContext ends only at a failure.
	phaseContext, drainContext, runContext context.Context
	failRun                                context.CancelCauseFunc
	// deviceContext outlasts the timed phase for as long as a selection over a slow link could count as one in it.
	deviceContext context.Context

	skippedCount, deviceLedgerCallCount atomic.Uint64
}

// RunShard generates the shard's traffic from run.StartTimeMs, and writes its history file.
func RunShard(ctx context.Context, run *config.Run, options Options) (err error) {
	if delay := time.Since(time.UnixMilli(run.StartTimeMs)); delay > maxStartDelay {
		return fmt.Errorf("--start-time-ms %d was %v ago, expected a time in the future", run.StartTimeMs, delay.Round(time.Second))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectionPercent)
	}
	g := &generator{
		isFloor: options.Floor, run: run,
		controlTasks: newScheduler(maxRunningTaskCount), deviceTasks: newScheduler(maxRunningTaskCount),
	}
	g.deviceTasks.isSaturated = newSaturationProbe()
	if g.clock, err = run.MeasureClock(ctx); err != nil {
		return err
	}
	g.plan = plan.New(run.Workload, options.Shard)
	if g.dialer, err = newDialer(run.Cluster); err != nil {
		return err
	}
	defer g.closeClients()
	if err := g.createClients(); err != nil {
		return err
	}
	file := config.HistoryFile{Path: options.HistoryPath, Index: options.Shard.Index, Count: options.Shard.Count + 1, ClockUncertainty: g.clock.Uncertainty}
	if g.recorder, err = run.CreateHistory(file); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, g.recorder.Close()) }()

	ctx, g.failRun = context.WithCancelCause(ctx)
	defer g.failRun(nil)
	defer g.createContexts(ctx)()
	go func() {
		// Every shard observes the same steps, so only the first records them.
		var stepRecorder *history.Recorder
		if options.Shard.Index == 0 {
			stepRecorder = g.recorder
		}
		if err := run.TrackClock(g.drainContext, g.clock, stepRecorder); err != nil {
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
		DeviceByteCount: g.dialer.deviceConnections.byteCount.Load(), DeviceLedgerCallCount: g.deviceLedgerCallCount.Load(),
	})
	return context.Cause(ctx)
}

// createContexts derives the phase and drain contexts, and returns their cleanup.
func (g *generator) createContexts(ctx context.Context) (cleanup func()) {
	g.startTime = g.clock.ConvertToLocalTime(g.run.StartTimeMs)
	g.endTime = g.startTime.Add(g.run.Workload.DurationSeconds.ConvertToDuration())
	g.runContext = ctx
	var endDrain, endPhase, endDevices context.CancelFunc
	g.drainContext, endDrain = context.WithDeadline(ctx, g.endTime.Add(DrainTimeout))
	g.phaseContext, endPhase = cancelAt(ctx, g.endTime)
	var maxAllowance time.Duration
	for _, group := range g.run.Workload.StudyGroups {
		downloadBytes, _ := tensor.EstimateTransferSizes(group.ParameterCount)
		for _, link := range g.run.Workload.DeviceBehavior.Links {
			maxAllowance = max(maxAllowance, link.ComputeAllowance(downloadBytes))
		}
	}
	g.deviceContext, endDevices = cancelAt(g.drainContext, g.endTime.Add(maxAllowance))
	return func() {
		endDevices()
		endPhase()
		endDrain()
	}
}

// cancelAt differs from context.WithDeadline in that the last requests do not count as timeouts.
func cancelAt(ctx context.Context, cancelTime time.Time) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	time.AfterFunc(time.Until(cancelTime), cancel)
	return ctx, cancel
}

// startDevices passes each device that has something to do in the timed phase to setAppointments, and starts its sessions.
func (g *generator) startDevices(setAppointments func(*simulatedDevice)) {
	g.plan.VisitPatients(func(localIndex int, patientIndex uint32) {
		readTime := g.startTime.Add(g.plan.DrawReadPhase(patientIndex, client.MandateReadInterval))
		if g.isFloor {
			readTime = g.endTime.Add(DrainTimeout)
		}
		if p := &g.population.patients[localIndex]; len(p.memberships) > 0 || readTime.Before(g.endTime) {
			d := g.getDevice(p)
			setAppointments(d)
			d.startSessions(readTime)
		}
	})
}

func (g *generator) getFirstOpenTime(s *study) time.Time {
	return g.startTime.Add(s.FirstOpenSeconds.ConvertToDuration())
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
	return history.Request{Scheduled: g.clock.ConvertToRunTime(scheduled)}
}
