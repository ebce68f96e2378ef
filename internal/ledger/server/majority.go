package server

import (
	"context"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
)

const (
	leaderCheckInterval = limits.QuorumTimeout / 5
	// Above maxIdleQueueDelay, the load on the link may be what hides the leader.
	maxIdleQueueDelay = 50 * time.Millisecond
)

// majorityMonitor ends the calls for which the replica has had no leader, or has been stalled, for quorumTimeout,
// and those that a replica which has stopped serving would never answer.
// A leader without a majority steps down, and a busy replica still applies entries, so load alone never ends one.
type majorityMonitor struct {
	mutex sync.Mutex
	// calls has a key for each call in progress.
	calls map[*monitoredCall]bool
}

type monitoredCall struct {
	cancel                    context.CancelCauseFunc
	isRelay, waitsForMajority bool
	leaderlessTime            time.Duration
}

// monitorCalls runs the majorityMonitor until ctx ends. Its timer also serves shareMajorityTime.
func (s *server) monitorCalls(ctx context.Context) {
	s.majority.runUntilDone(ctx, func() bool {
		s.shareMajorityTime()
		// A replica that cannot send still receives its leader's heartbeats.
		return s.checkLeader() && s.replica.HasLeaderRoundTrip() || s.replica.GetQueueDelay() > maxIdleQueueDelay
	}, s.replica.IsServing)
}

func (m *majorityMonitor) runUntilDone(ctx context.Context, mayHaveLeader, isServing func() bool) {
	for timeutil.SleepUntilMultiple(ctx, leaderCheckInterval) == nil {
		isLeaderless := !mayHaveLeader()
		m.mutex.Lock()
		for call := range m.calls {
			call.leaderlessTime += leaderCheckInterval
			switch {
			case !call.isRelay && !isServing():
				call.cancel(rpcerror.ErrRecovering)
			case !isLeaderless:
				call.leaderlessTime = 0
			case !call.waitsForMajority && call.leaderlessTime > limits.QuorumTimeout:
				call.cancel(rpcerror.ErrNoMajority)
			}
		}
		m.mutex.Unlock()
	}
}

// runWhileReachable calls work with a context that the monitor may end. A call with protocol.WaitHeader ends only if the replica stops serving.
func (m *majorityMonitor) runWhileReachable(ctx context.Context, work func(context.Context) error) error {
	return m.runCall(ctx, new(monitoredCall), work)
}

// runRelay is runWhileReachable for work that does not need this replica to serve.
func (m *majorityMonitor) runRelay(ctx context.Context, work func(context.Context) error) error {
	return m.runCall(ctx, &monitoredCall{isRelay: true}, work)
}

func (m *majorityMonitor) runCall(ctx context.Context, call *monitoredCall, work func(context.Context) error) error {
	call.waitsForMajority = limits.GetCall(ctx).WaitsForMajority
	ctx, call.cancel = context.WithCancelCause(ctx)
	defer call.cancel(nil)
	m.mutex.Lock()
	m.calls[call] = true
	m.mutex.Unlock()
	err := work(ctx)
	m.mutex.Lock()
	delete(m.calls, call)
	m.mutex.Unlock()
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
