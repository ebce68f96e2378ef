package server

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/machine"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// delayedReplica answers a heartbeat after delay, and names "a" as the leader.
type delayedReplica struct {
	fedfencev1connect.RoundServiceClient
	delay time.Duration
	err   error
}

func (r delayedReplica) Heartbeat(ctx context.Context, _ *fedfencev1.HeartbeatRequest) (*fedfencev1.HeartbeatResponse, error) {
	return &fedfencev1.HeartbeatResponse{Leader: "a", Members: []*fedfencev1.Member{{Name: "a", Address: "a"}}}, errors.Join(timeutil.Sleep(ctx, r.delay), r.err)
}

func TestHeartbeatSucceedsWhileAnyReplicaAnswers(t *testing.T) {
	slow, paused, down := delayedReplica{delay: 900 * time.Millisecond}, delayedReplica{delay: time.Hour}, delayedReplica{err: errors.New("connection refused")}
	for name, test := range map[string]struct {
		replicas [3]delayedReplica
		// expectedAddress is "" if the heartbeat fails.
		expectedAddress  string
		expectedDuration time.Duration
	}{
		"all slow":   {[3]delayedReplica{slow, slow, slow}, "a", slow.delay},
		"one paused": {[3]delayedReplica{paused}, "b", hedgeDelay},
		"two paused": {[3]delayedReplica{paused, paused}, "c", 2 * hedgeDelay},
		"one down":   {[3]delayedReplica{slow, down, slow}, "a", slow.delay},
		"two down":   {[3]delayedReplica{down, down}, "c", 0},
		"all paused": {[3]delayedReplica{paused, paused, paused}, "", 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := newLedgerLink(nil, []protocol.Server{{Address: "a"}, {Address: "b"}, {Address: "c"}})
				for i, r := range link.replicas {
					r.rounds = test.replicas[i]
				}
				startTime, first := time.Now(), link.current
				_, _, err := link.sendHeartbeat(t.Context(), nil)
				require.Equal(t, test.expectedDuration, time.Since(startTime))
				if test.expectedAddress == "" {
					require.ErrorIs(t, err, context.DeadlineExceeded)
					return
				}
				require.NoError(t, err)
				require.Equal(t, test.expectedAddress, link.current.address)
				require.Equal(t, test.expectedAddress == "a", first.ctx.Err() == nil, "calls in progress end only with their replica")
			})
		})
	}
}

// recoveringReplica refuses each heartbeat, and records when it arrived.
type recoveringReplica struct {
	fedfencev1connect.RoundServiceClient
	arrivalTimes []time.Time
}

func (r *recoveringReplica) Heartbeat(context.Context, *fedfencev1.HeartbeatRequest) (*fedfencev1.HeartbeatResponse, error) {
	r.arrivalTimes = append(r.arrivalTimes, time.Now())
	return nil, errors.New("replica is recovering")
}

func TestSilentReplicasDoNotDelayEvidenceForRecoveringOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, recovering := newLedgerLink(nil, []protocol.Server{{Address: "a"}, {Address: "b"}, {Address: "c"}}), new(recoveringReplica)
		link.replicas[0].rounds, link.replicas[1].rounds, link.replicas[2].rounds = delayedReplica{delay: time.Hour}, delayedReplica{delay: time.Hour}, recovering
		for range 3 {
			link.startSessionLocked(link.replicas[0])
			link.replicas[1].failedAt = time.Time{}
			_, _, err := link.sendHeartbeat(t.Context(), nil)
			require.Error(t, err)
		}
		for i, arrivalTime := range recovering.arrivalTimes[1:] {
			require.Less(t, arrivalTime.Sub(recovering.arrivalTimes[i]), 100*time.Millisecond)
		}
	})
}

func TestLoadSeparatesLocalReplicasAndExpiresReports(t *testing.T) {
	loads, now := newLedgerLoads(false), time.Now()
	loads.meter.Cores = machine.CoreSet{BootID: "local", Indexes: []uint64{0}}
	for bootID, delayMs := range map[string]uint32{"local": 30, "remote": 90} {
		loads.addReport(bootID, &fedfencev1.WatchLoadResponse{BootId: bootID, CoreIndexes: []uint64{0}}, now)
		loads.addReport(bootID, &fedfencev1.WatchLoadResponse{ConsentDelayMs: delayMs}, now)
	}
	load := loads.measureLoad(now)
	require.Equal(t, 30*time.Millisecond, load.LocalDelay)
	require.Equal(t, 90*time.Millisecond, load.Delay)
	require.Zero(t, loads.measureLoad(now.Add(time.Second)).Delay)
}

func TestViewStaysFreshWhileHeartbeatsTakeOverHalfTheBound(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1)
	synctest.Test(t, func(t *testing.T) {
		s := newServer(cluster.Aggregators[0], nil, new(stateFiles))
		s.ledger = newLedgerLink(nil, []protocol.Server{{Address: "a"}})
		s.ledger.replicas[0].rounds = delayedReplica{delay: 1300 * time.Millisecond}
		require.NoError(t, s.view.ApplyMessage(&fedfencev1.FollowResponse{SnapshotStart: true, Position: new(uint64)}))
		go s.runHeartbeats(t.Context())
		time.Sleep(3 * time.Second)
		for range 200 {
			time.Sleep(50 * time.Millisecond)
			_, refusal := s.aggregator.CheckAdmission()
			require.Nil(t, refusal)
		}
	})
}

// This is an expected failure: it passes while journal/bugs/distant-leader-cancels-commits.md is open.
func TestKnownBugHeartbeatCancelsCallsAtADistantLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 440 * time.Millisecond
		link := newLedgerLink(nil, []protocol.Server{{Address: "a"}, {Address: "b"}})
		link.replicas[0].rounds, link.replicas[1].rounds = delayedReplica{delay: 3 * roundTrip}, delayedReplica{delay: 2 * roundTrip}
		_, callCtx, cancel := link.startCall(t.Context(), 0)
		defer cancel()
		_, _, err := link.sendHeartbeat(t.Context(), nil)
		require.NoError(t, err)
		synctest.Wait()
		require.ErrorIs(t, callCtx.Err(), context.Canceled, "if the call now continues, update distant-leader-cancels-commits.md")
	})
}
