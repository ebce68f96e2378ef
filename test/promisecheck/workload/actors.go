package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// At peak traffic, consent writes and check-ins are this many times as frequent.
	peakWriteFactor, peakCheckInFactor = 8, 3
	// archivedStudyDeviceCount bounds the check-ins that the shortest rounds cause.
	archivedStudyDeviceCount = 10
)

// actorGroup runs goroutines that repeat a step at random intervals.
type actorGroup struct {
	*run
	// Ending loadCtx stops the actors. Their calls in progress continue under callCtx.
	loadCtx, callCtx context.Context
	goroutines       sync.WaitGroup
	actorCount       uint64
}

// runActors applies load until wait returns.
func (r *run) runActors(ctx context.Context, wait func() error) error {
	loadCtx, stopLoad := context.WithCancel(ctx)
	g := &actorGroup{run: r, loadCtx: loadCtx, callCtx: ctx}
	defer g.goroutines.Wait()
	defer stopLoad()
	g.goroutines.Go(g.measureStalls)
	for index, p := range r.patients {
		g.startPatient(index, p)
	}
	for _, replica := range r.listReplicas() {
		for range 3 {
			g.startActor(30*time.Millisecond, 1, r.limitConcurrency(r.newReader(replica.Name).runStep))
		}
	}
	g.startActor(500*time.Millisecond, peakWriteFactor, r.writeBatch)
	g.startActor(3*time.Second, 1, r.changeStudy)
	g.startActor(500*time.Millisecond, 1, r.reviewPrivateStudy)
	g.startActor(500*time.Millisecond, 1, r.manageStudy)
	g.startActor(50*time.Millisecond, 1, r.sendRevokedCall)
	g.startActor(300*time.Millisecond, 1, r.sendForbiddenCall)
	if r.cluster.Witness != nil {
		g.startActor(100*time.Millisecond, 1, r.confirmRevocation)
	}
	return wait()
}

func (g *actorGroup) startActor(meanInterval time.Duration, peakFactor int64, step func(context.Context, *rand.Rand)) {
	g.actorCount++
	random := rand.New(rand.NewPCG(g.options.Seed, g.actorCount))
	drawInterval := func() time.Duration {
		interval := random.Int64N(int64(2 * meanInterval))
		if g.isPeak.Load() {
			interval /= peakFactor
		}
		return time.Duration(interval)
	}
	g.goroutines.Go(func() {
		for sleepUnlessCanceled(g.loadCtx, drawInterval()) {
			stepCtx, cancel := context.WithTimeout(g.callCtx, recoveryTimeout)
			step(stepCtx, random)
			cancel()
		}
	})
}

func (r *run) acquireSlot() (release func()) {
	_ = r.slots.Acquire(context.Background(), 1) // The context never ends.
	return func() { r.slots.Release(1) }
}

func (r *run) limitConcurrency(step func(context.Context, *rand.Rand)) func(context.Context, *rand.Rand) {
	return func(ctx context.Context, random *rand.Rand) {
		defer r.acquireSlot()()
		step(ctx, random)
	}
}

func (g *actorGroup) startPatient(index int, p *patient) {
	// One patient in 20 writes so often that every fault interrupts writes.
	meanInterval := 2500 * time.Millisecond
	if index%20 == 19 {
		meanInterval = 50 * time.Millisecond
	}
	g.startActor(meanInterval, peakWriteFactor, g.limitConcurrency(p.runStep))
	var devices []*device
	for _, study := range g.trace.Studies {
		if study.GetId() != g.archivedStudy || index < archivedStudyDeviceCount {
			d := p.newDevice(study)
			devices = append(devices, d)
			g.startActor(time.Duration(d.roundMs)*time.Millisecond/3, peakCheckInFactor, d.runStep)
		}
	}
	if index%5 == 0 {
		g.startActor(2*time.Second, peakCheckInFactor, (&sessionDevice{patient: p, studies: devices}).runStep)
	}
}

func (g *actorGroup) measureStalls() {
	const interval = 20 * time.Millisecond
	for start := time.Now(); sleepUnlessCanceled(g.loadCtx, interval); start = time.Now() {
		g.trace.MaxStall = max(g.trace.MaxStall, time.Since(start)-interval)
	}
}
