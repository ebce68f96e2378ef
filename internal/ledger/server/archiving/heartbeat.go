package archiving

import (
	"context"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// writeHeartbeats runs until ctx ends. It also keeps the archive's cluster file and leader preference current, and attaches the ledger.
func (s *session) writeHeartbeats(ctx context.Context) error {
	var storedCluster *protocol.Cluster
	var storedSequence uint64
	var refreshTime time.Time
	writeOnce := func() error {
		if time.Since(refreshTime) >= scrubInterval { // Writing them again repairs any damage.
			storedCluster, storedSequence, refreshTime = nil, 0, time.Now()
		}
		writeContext, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if cluster := s.config.Node.GetCluster(); cluster != storedCluster {
			if err := s.writer.WriteCluster(writeContext, cluster); err != nil {
				return err
			}
			storedCluster = cluster
		}
		if preference := s.config.Replica.GetStatus().GetLeaderPreference(); preference.GetSequence() > storedSequence {
			if err := s.writer.WriteLeaderPreference(writeContext, preference); err != nil {
				return err
			}
			storedSequence = preference.GetSequence()
		}
		return s.writeHeartbeat(ctx)
	}
	for {
		startTime := time.Now()
		s.failures.reportResult(ctx, heartbeatTask, writeOnce())
		if err := timeutil.Sleep(ctx, logarchive.HeartbeatInterval-time.Since(startTime)); err != nil {
			return err
		}
	}
}

func (s *session) writeHeartbeat(ctx context.Context) (err error) {
	startTime, heartbeat := s.lag.clock.ReadTime(), logarchive.Heartbeat{Term: s.term, WallTimeMs: s.config.Node.ReadClock().UnixMilli()}
	heartbeat.TimeMs, _ = s.config.Replica.GetLedgerTime()
	if err := s.config.Replica.ReadBarrier(ctx); err != nil {
		return err
	}
	state := s.ledger.GetState()
	heartbeat.Position, heartbeat.IsAttached = state.Position, state.LogArchive.GetAttached()
	if heartbeat.TreeHash, err = s.ledger.GetTreeHash(state.Position); err != nil {
		return err
	}
	for s.getConfirmedPosition() < state.Position {
		if err := timeutil.Sleep(ctx, minTailInterval); err != nil {
			return err
		}
	}
	if !s.isCurrent(state.LogArchive) {
		return nil
	}
	writeContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// Only an archive that has caught up well within the timeout is attached.
	if err := s.writer.WriteHeartbeat(writeContext, heartbeat); err != nil || s.lag.clock.ReadTime()-startTime > s.detachTimeout*3/4 {
		return err
	}
	return s.attachIfDue(ctx)
}
