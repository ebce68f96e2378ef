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

// majorityMonitor ends the calls for which the replica has had no leader, or has been stalled, for quorumTimeout.
// A leader without a majority steps down, and a busy replica still applies entries, so load alone never ends one.
type majorityMonitor struct {
	mutex sync.Mutex
	// leaderlessTimes has a key for each call in progress.
	leaderlessTimes map[*context.CancelCauseFunc]time.Duration
}

func (m *majorityMonitor) runUntilDone(ctx context.Context, mayHaveLeader func() bool) {
	for timeutil.SleepUntilMultiple(ctx, leaderCheckInterval) == nil {
		isLeaderless := !mayHaveLeader()
		m.mutex.Lock()
		for cancel := range m.leaderlessTimes {
			if m.leaderlessTimes[cancel] += leaderCheckInterval; !isLeaderless {
				m.leaderlessTimes[cancel] = 0
			} else if m.leaderlessTimes[cancel] > limits.QuorumTimeout {
				(*cancel)(rpcerror.ErrNoMajority)
			}
		}
		m.mutex.Unlock()
	}
}

// runWhileReachable calls work with a context that the monitor may end, unless the call has protocol.WaitHeader.
func (m *majorityMonitor) runWhileReachable(ctx context.Context, work func(context.Context) error) error {
	if limits.GetCall(ctx).WaitsForMajority {
		return work(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	m.mutex.Lock()
	m.leaderlessTimes[&cancel] = 0
	m.mutex.Unlock()
	err := work(ctx)
	m.mutex.Lock()
	delete(m.leaderlessTimes, &cancel)
	m.mutex.Unlock()
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
