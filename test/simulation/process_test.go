package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

const (
	heartbeatTimeout = 500 * time.Millisecond
	// overlapDelay is the longest time between two heartbeats across sites.
	overlapDelay   = 400 * time.Millisecond
	followInterval = 40 * time.Millisecond
)

var errTimeout = errors.New("no reply within the timeout")

// process is one run of an aggregator, from its start to its crash.
type process struct {
	*exchange
	name        string
	ctx         context.Context
	cancel      context.CancelFunc
	view        *view.View
	links       *node.LinkHealth
	aggregator  *round.Aggregator
	coordinator *coordinator.Coordinator
	pausedUntil time.Duration
	// replicaIndex selects the replica for all ledger calls.
	replicaIndex int
	// confirmedAt is the request time of the last answered heartbeat.
	confirmedAt time.Duration
	driverCount int
	// unstagedStudy is a study whose models this process cannot stage, or 0.
	unstagedStudy uint32
	// viewWaiters run at the next change of the view.
	viewWaiters []func()
	tasks       []*task
	// taskContext is that of the running task, for the calls that have no context.
	taskContext context.Context
	// startHeartbeat ends the wait for the next heartbeat, and isReadRequested skips it.
	isReadRequested bool
	startHeartbeat  func()
}

// task is a coroutine of a process.
type task struct {
	resume func() (struct{}, bool)
	stop   func()
	yield  func(struct{}) bool
}

type taskKey struct{}

// startAggregator starts the aggregator with the given index, unless it is running.
func (e *exchange) startAggregator(index int) {
	if e.processes[index] != nil && e.processes[index].ctx.Err() == nil {
		return
	}
	store, err := retention.NewStore(0, "")
	require.NoError(e.t, err)
	p := &process{exchange: e, name: getAggregatorName(index), view: view.New(), links: new(node.LinkHealth), replicaIndex: index}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	config := round.Config{Name: p.name, ProcessID: e.Random.Uint64(), View: p.view, Retention: store, Links: p.links, Environment: p}
	binary.BigEndian.PutUint64(config.ScheduleKey[:], e.jitterSeed)
	p.coordinator = coordinator.New(coordinator.Config{
		Name: p.name, Site: e.getSite(p.name), Links: p.links, View: p.view, Environment: p, Logger: slog.New(slog.DiscardHandler),
		ConfiguredNames: []string{getAggregatorName(0), getAggregatorName(1), getAggregatorName(2)},
		PlanRound: func(study *fedfencev1.Study, timeMs int64) *fedfencev1.RoundPlan {
			return p.aggregator.PlanRound(study, timeMs)
		},
	})
	config.GetGrantedQuota = p.coordinator.GetGrantedQuota
	p.aggregator = round.New(config)
	e.processes[index] = p
	p.spawnTask(p.runHeartbeats)
	p.spawnTask(p.runStream)
	p.spawnTask(p.runProbes)
	p.spawnTask(p.runAdoption)
	p.spawnTask(p.runMirrorRepair)
}

// crashProcess may be called from one of the process's own tasks.
func (p *process) crashProcess() {
	p.cancel()
	p.ScheduleAction(0, func() {
		for _, t := range slices.Clone(p.tasks) {
			t.stop()
		}
	})
}

func (p *process) pauseProcess(duration time.Duration) {
	p.pausedUntil = p.GetElapsedTime() + duration
}

// deliverInput runs an input once the process is not paused, and never after its crash.
func (p *process) deliverInput(input func()) {
	if wait := p.pausedUntil - p.GetElapsedTime(); wait > 0 {
		p.ScheduleAction(wait, func() { p.deliverInput(input) })
	} else if p.ctx.Err() == nil {
		input()
	}
}

func (p *process) spawnTask(run func(context.Context)) {
	p.ScheduleAction(0, func() {
		p.deliverInput(func() {
			t := new(task)
			t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
				t.yield = yield
				p.taskContext = context.WithValue(p.ctx, taskKey{}, t)
				run(p.taskContext)
				p.tasks = slices.DeleteFunc(p.tasks, func(other *task) bool { return other == t })
			})
			p.tasks = append(p.tasks, t)
			t.resume()
		})
	})
}

// awaitCallback suspends the task until start's callback first runs, which must be in a
// later event, or until timeout. It returns an error after a timeout or a crash.
func (p *process) awaitCallback(ctx context.Context, timeout time.Duration, start func(finish func())) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	t, isDone := ctx.Value(taskKey{}).(*task), false
	var result error
	finish := func(err error) {
		p.deliverInput(func() {
			if !isDone {
				isDone, result = true, err
				t.resume()
			}
		})
	}
	p.ScheduleAction(timeout, func() { finish(errTimeout) })
	start(func() { finish(nil) })
	t.yield(struct{}{})
	p.taskContext = ctx
	return errors.Join(result, ctx.Err())
}

// suspendTask reports whether the process is still running.
func (p *process) suspendTask(ctx context.Context, duration time.Duration) bool {
	_ = p.awaitCallback(ctx, duration, func(func()) {})
	return ctx.Err() == nil
}

func (e *exchange) transmitWithLinkDelay(from, to string, deliver func()) {
	if delay := e.linkDelays[[2]string{from, to}]; delay > 0 {
		e.ScheduleAction(delay, func() { e.TransmitMessage(from, to, deliver) })
	} else {
		e.TransmitMessage(from, to, deliver)
	}
}

// sendRequest delivers a request to a node, and its reply back. Either may be lost or duplicated.
func sendRequest[T any](p *process, to string, handle func(reply func(T)), receive func(T)) {
	if p.blockedCalls[[2]string{p.name, to}] {
		return
	}
	p.transmitWithLinkDelay(p.name, to, func() {
		handle(func(response T) { p.transmitWithLinkDelay(to, p.name, func() { receive(response) }) })
	})
}

func callNode[T any](ctx context.Context, p *process, to string, timeout time.Duration, handle func(reply func(T))) (response T, err error) {
	var received T
	if err := p.awaitCallback(ctx, timeout, func(finish func()) { sendRequest(p, to, handle, func(value T) { received = value; finish() }) }); err != nil {
		return response, err
	}
	return received, nil
}

func (p *process) getReplica() *replicasim.Replica { return p.Replicas[p.replicaIndex%len(p.Replicas)] }

// submitRequest makes a request that the replica forwards to its leader.
func (p *process) submitRequest(ctx context.Context, timeout time.Duration, request *peerv1.Request) (*peerv1.Response, error) {
	replica := p.getReplica()
	return callNode(ctx, p, replica.Name, timeout, func(reply func(*peerv1.Response)) {
		p.ScheduleAction(timeout, replica.SubmitRequest(&peerv1.Request{Kind: request.GetKind()}, reply))
	})
}

func (p *process) runProbes(ctx context.Context) {
	probeNode := func(name string, runInput func(input func())) {
		p.spawnTask(func(ctx context.Context) {
			startTime := p.ReadClock()
			_, err := callNode(ctx, p, name, node.ProbeTimeout, func(reply func(bool)) { runInput(func() { reply(true) }) })
			p.coordinator.RecordProbe(name, startTime, err)
		})
	}
	for p.suspendTask(ctx, node.ProbeInterval) {
		for _, replica := range p.Replicas {
			probeNode(replica.Name, func(input func()) {
				if replica.IsRunning() && !replica.IsPaused() {
					input()
				}
			})
		}
		for _, peer := range p.view.GetPresence().ListReady() {
			if peer.Name != p.name {
				probeNode(peer.Name, func(input func()) { p.findProcess(peer.Name).deliverInput(input) })
			}
		}
	}
}

func (p *process) runHeartbeats(ctx context.Context) {
	for delay := time.Duration(0); ctx.Err() == nil; {
		if !p.isReadRequested {
			_ = p.awaitCallback(ctx, delay, func(finish func()) { p.startHeartbeat = finish })
		}
		if p.isReadRequested = false; len(p.sites) == 0 {
			delay = p.sendHeartbeat(ctx)
			continue
		}
		delay = 0
		_ = p.awaitCallback(ctx, overlapDelay, func(finish func()) {
			p.spawnTask(func(ctx context.Context) { p.ScheduleAction(p.sendHeartbeat(ctx), finish) })
		})
		// As a real aggregator does, it returns to the replica in its site.
		if index := slices.Index(p.sites, p.getSite(p.name)); isAnswering(p.Replicas[index]) {
			p.replicaIndex = index
		}
	}
}

// sendHeartbeat returns the delay of the next one.
func (p *process) sendHeartbeat(ctx context.Context) time.Duration {
	request, delay := &fedfencev1.HeartbeatRequest{KnownPosition: p.view.GetPosition()}, followInterval
	if _, fresh := p.view.GetTime(p.ReadClock()); fresh {
		request.Presence = p.coordinator.NewPresence()
		p.aggregator.GetReplicator().FillPresence(request.Presence)
		delay = view.HeartbeatInterval
	}
	requestedAt, sentAt, timeout := p.ReadClock(), p.GetElapsedTime(), heartbeatTimeout
	if len(p.sites) > 0 {
		timeout = view.FreshnessBound
	}
	response, err := p.submitRequest(ctx, timeout, &peerv1.Request{Kind: &peerv1.Request_Heartbeat{Heartbeat: request}})
	if err != nil {
		p.replicaIndex++
		return 0
	}
	if sentAt >= p.confirmedAt {
		p.confirmedAt = sentAt
		p.updateView(func() { p.view.ConfirmFreshness(response.GetHeartbeat(), requestedAt, p.ReadClock()) })
	}
	return delay
}

// runStream polls, which delivers the same messages as a stream that breaks at any point between them.
func (p *process) runStream(ctx context.Context) {
	for p.suspendTask(ctx, p.DrawDuration(2*followInterval)) {
		replica, position := p.getReplica(), p.view.StartStream()
		messages, _ := callNode(ctx, p, replica.Name, p.addRoundTrips(heartbeatTimeout/2, 2), func(reply func([]*fedfencev1.FollowResponse)) {
			if !isAnswering(replica) {
				return
			}
			var messages []*fedfencev1.FollowResponse
			_, err := replica.GetLedger().SendChanges(context.Background(), position, func(message *fedfencev1.FollowResponse) error {
				messages = append(messages, message)
				return nil
			})
			p.checkNoError(err)
			reply(messages)
		})
		for _, message := range messages {
			p.updateView(func() { p.checkNoError(p.aggregator.ApplyChanges(message)) })
		}
	}
}

func (p *process) updateView(update func()) {
	changed := p.view.WatchChanges()
	update()
	select {
	case <-changed:
	default:
		return
	}
	for _, wake := range p.viewWaiters {
		p.ScheduleAction(0, wake)
	}
	p.viewWaiters = nil
	for _, studyID := range p.view.ListStudyIDs()[p.driverCount:] {
		p.driverCount++
		p.spawnTask(func(ctx context.Context) { p.runDriver(ctx, p.coordinator.NewDriver(studyID)) })
	}
}

func (p *process) runDriver(ctx context.Context, driver *coordinator.Driver) {
	for ctx.Err() == nil {
		changed := p.view.WatchChanges()
		if wait := driver.RunStep(ctx); changed == p.view.WatchChanges() {
			_ = p.awaitCallback(ctx, min(wait, time.Minute), func(wake func()) { p.viewWaiters = append(p.viewWaiters, wake) })
		}
	}
}
