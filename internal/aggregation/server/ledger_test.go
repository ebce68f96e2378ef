package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/machine"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const unmeasuredSilenceTimeout = 1900 * time.Millisecond

func newMockLink(site string, addresses ...string) *ledgerLink {
	var seeds []protocol.Server
	for _, address := range addresses {
		seeds = append(seeds, protocol.Server{Address: address})
	}
	return newLedgerLink(nil, seeds, "aggregator", site, new(node.LinkHealth))
}

// delayedReplica answers a heartbeat after delay. It names leader, or else "a", as the leader. Only "b" is in the site "near".
type delayedReplica struct {
	fedfencev1connect.RoundServiceClient
	delay  time.Duration
	err    error
	leader string
}

func (r delayedReplica) Heartbeat(ctx context.Context, _ *fedfencev1.HeartbeatRequest) (*fedfencev1.HeartbeatResponse, error) {
	members := []*fedfencev1.Member{{Name: "a", Address: "a", Voter: true}}
	if r.leader != "" {
		members = append(members, &fedfencev1.Member{Name: "b", Address: "b", Site: "near", Voter: true})
	}
	return &fedfencev1.HeartbeatResponse{Leader: cmp.Or(r.leader, "a"), Members: members}, errors.Join(timeutil.Sleep(ctx, r.delay), r.err)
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
				link := newMockLink("", "a", "b", "c")
				for i, r := range link.replicas {
					r.rounds = test.replicas[i]
				}
				startTime, first := time.Now(), link.current.calls
				_, _, err := link.sendHeartbeat(t.Context(), nil)
				require.Equal(t, test.expectedDuration, time.Since(startTime))
				if test.expectedAddress == "" {
					require.ErrorIs(t, err, context.DeadlineExceeded)
					return
				}
				require.NoError(t, err)
				time.Sleep(time.Until(startTime.Add(unmeasuredSilenceTimeout)))
				synctest.Wait()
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
		link, recovering := newMockLink("", "a", "b", "c"), new(recoveringReplica)
		link.replicas[0].rounds, link.replicas[1].rounds, link.replicas[2].rounds = delayedReplica{delay: time.Hour}, delayedReplica{delay: time.Hour}, recovering
		for range 3 {
			link.current, link.links = link.replicas[0], new(node.LinkHealth)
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
	load := loads.measureLoad(now, true)
	require.Equal(t, 30*time.Millisecond, load.LocalDelay)
	require.Equal(t, 90*time.Millisecond, load.Delay)
	require.Zero(t, loads.measureLoad(now.Add(time.Second), true).Delay)
}

func TestViewStaysFreshWhileHeartbeatsTakeOverHalfTheBound(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1)
	synctest.Test(t, func(t *testing.T) {
		s := newServer(cluster.Aggregators[0], nil, new(stateFiles))
		s.ledger = newMockLink("", "a")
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

func sendHeartbeats(t *testing.T, link *ledgerLink, count int) {
	for range count {
		_, _, err := link.sendHeartbeat(t.Context(), nil)
		require.NoError(t, err)
		time.Sleep(100 * time.Millisecond)
	}
}

func TestFasterHeartbeatCancelsNoCallAtADistantLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 440 * time.Millisecond
		link := newMockLink("", "a", "b")
		link.replicas[0].rounds, link.replicas[1].rounds = delayedReplica{delay: 3 * roundTrip}, delayedReplica{delay: 2 * roundTrip}
		_, callCtx, cancel := link.startCall(t.Context(), 0)
		defer cancel()
		sendHeartbeats(t, link, 20)
		require.NoError(t, callCtx.Err())
	})
}

func TestCallsAtAPausedLeaderEndSoonWithinOneSite(t *testing.T) {
	for nextLeader, expectedDuration := range map[string]time.Duration{"a": 400 * time.Millisecond, "b": hedgeDelay} {
		synctest.Test(t, func(t *testing.T) {
			link := newMockLink("", "a", "b")
			link.replicas[0].rounds, link.replicas[1].rounds = delayedReplica{}, delayedReplica{leader: nextLeader}
			sendHeartbeats(t, link, 5)
			_, callCtx, cancel := link.startCall(t.Context(), 0)
			defer cancel()
			link.replicas[0].rounds = delayedReplica{delay: time.Hour}
			startTime := time.Now()
			go sendHeartbeats(t, link, 1)
			<-callCtx.Done()
			require.InDelta(t, expectedDuration, time.Since(startTime), float64(time.Millisecond))
			time.Sleep(time.Second)
			current, _, cancel := link.startCall(t.Context(), 0)
			defer cancel()
			require.Equal(t, "b", current.address)
		})
	}
}

func TestAggregatorUsesTheVoterInItsSiteWhileThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, healthy := newMockLink("near", "a", "b"), delayedReplica{leader: "a"}
		link.replicas[0].rounds = healthy
		_, callCtx, cancel := link.startCall(t.Context(), 0)
		defer cancel()
		for _, phase := range []struct {
			near            delayedReplica
			expectedAddress string
		}{{healthy, "b"}, {delayedReplica{err: errors.New("replica is recovering")}, "a"}, {healthy, "b"}} {
			link.replicas[1].rounds = phase.near
			_, streamCtx := link.startStream()
			sendHeartbeats(t, link, 40)
			require.Equal(t, phase.expectedAddress, link.current.address)
			require.Error(t, streamCtx.Err(), "the stream moves to the current replica")
		}
		require.NoError(t, callCtx.Err(), "a call at a healthy replica continues")
	})
}

func TestAggregatorsSpreadOverTheNearMembersOtherThanTheLeader(t *testing.T) {
	members := []*fedfencev1.Member{
		{Name: "leader", Site: "a", Voter: true}, {Name: "follower", Site: "a", Voter: true}, {Name: "learner", Site: "a"},
		{Name: "gateway-0", Site: "a"}, {Name: "remote", Site: "b", Voter: true},
	}
	for _, member := range members {
		member.Address = member.GetName() + ":1"
	}
	listChoices := func(site string, recordCalls func(*node.LinkHealth)) []string {
		names := make(map[string]bool)
		for index := range 64 {
			link := newMockLink(site, "seed")
			link.name = fmt.Sprint("aggregator-", index)
			recordCalls(link.links)
			names[link.choosePreferredMember(&fedfencev1.HeartbeatResponse{Leader: "leader", Members: members}).GetName()] = true
		}
		return slices.Sorted(maps.Keys(names))
	}
	for site, expected := range map[string][]string{"a": {"follower", "gateway-0"}, "b": {"remote"}, "c": {"follower", "gateway-0"}} {
		require.Equal(t, expected, listChoices(site, func(*node.LinkHealth) {}), site)
	}
	require.Equal(t, []string{"leader"}, listChoices("a", func(links *node.LinkHealth) {
		now := time.Now()
		links.StartCall("gateway-0:1", now).RecordFailure(now.Add(time.Minute))
		links.RecordProbe("leader", now.Add(-time.Millisecond), now, true)
		links.RecordProbe("follower", now.Add(-100*time.Millisecond), now, true)
	}), "the gateway has failed a heartbeat, and the follower is distant")
}
