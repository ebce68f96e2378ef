package server

import (
	"context"
	"time"
)

const leaderCheckInterval = quorumTimeout / 5

// runWhileMajorityIsReachable calls work with a context that ends once the replica has had no leader
// for quorumTimeout. A leader without a majority steps down, so load alone never ends it.
func (s *server) runWhileMajorityIsReachable(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(leaderCheckInterval, func() {
		var leaderlessTime time.Duration
		for ticks := time.Tick(leaderCheckInterval); ctx.Err() == nil; {
			if leaderlessTime += leaderCheckInterval; s.hasLeader() {
				leaderlessTime = 0
			} else if leaderlessTime >= quorumTimeout {
				cancel(errNoMajority)
			}
			select {
			case <-ticks:
			case <-ctx.Done():
			}
		}
	}).Stop()
	err := work(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
