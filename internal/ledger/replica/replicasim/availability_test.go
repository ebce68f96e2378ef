package replicasim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

func TestPartialPartitionIsRelayed(t *testing.T) {
	for _, isSymmetric := range []bool{false, true} {
		forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
			replicas := s.listByRole()
			leader, follower, term := replicas[0], replicas[1], replicas[0].GetStatus().Term
			s.Network.BlockLink(follower.Name, leader.Name)
			if isSymmetric {
				s.Network.BlockLink(leader.Name, follower.Name)
			}
			s.requireWriteWithin(time.Second, follower)
			follower.CrashProcess()
			follower.StartProcess()
			s.requireWriteWithin(time.Second, follower)
			s.checkHistory(s.Replicas...)
			require.Equal(t, term, leader.GetStatus().Term)
		})
	}
}

func TestIsolatedLeaderAnswersNoRead(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
		replicas := s.listByRole()
		s.IsolateReplica(replicas[0])
		replicas[0].SubmitRequest(newHeartbeat(new(v1.HeartbeatRequest)), func(*peerv1.Response) { t.Error("a minority answered a read") })
		s.requireWriteWithin(time.Second, replicas[1])
		s.requireNoWrite(replicas[0])
	})
}

func TestStalledLeaderDiskCausesFailover(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
		leader := s.FindLeader()
		leader.MinDiskLatency = time.Minute
		s.requireWriteWithin(time.Second, leader)
		require.NotEqual(t, leader.Name, s.FindLeader().Name)
	})
}

func TestStalledApplyOfTheLeaderCausesFailover(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
		leader := s.FindLeader()
		leader.CommandApplyLatency = 10 * time.Second
		s.requireWriteWithin(3*time.Second, leader)
		require.NotEqual(t, leader.Name, s.FindLeader().Name)
		leader.CommandApplyLatency = 0
	})
}

func TestSlowApplyOnEveryReplicaCausesNoElection(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
		term := s.FindLeader().GetStatus().Term
		for _, replica := range s.Replicas {
			replica.CommandApplyLatency = 3 * time.Second
			defer func() { replica.CommandApplyLatency = 0 }()
		}
		s.requireWriteWithin(4*time.Second, s.Replicas[0])
		require.Equal(t, term, s.FindLeader().GetStatus().Term)
	})
}

func TestSlowDisksAndLinksCauseNoElection(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
		term := s.FindLeader().GetStatus().Term
		s.Network.MinDelay = 40 * time.Millisecond
		for _, replica := range s.Replicas {
			replica.MinDiskLatency = 700 * time.Millisecond
		}
		s.enrollPatients(s.Replicas[0], 20)
		s.Replicas[1].PauseProcess(200 * time.Millisecond)
		s.enrollPatients(s.Replicas[0], 1)
		require.Equal(t, term, s.FindLeader().GetStatus().Term)
	})
}

func TestElectionCompletesOnSlowDisks(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		for _, replica := range s.Replicas {
			replica.CrashProcess()
			replica.MinDiskLatency = 500 * time.Millisecond
			replica.StartProcess()
		}
		s.waitUntilHealthy()
	})
}

func TestOneWrongClockIsOutvoted(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, offset := range []time.Duration{-year, -time.Second, time.Second, year} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
				leader := s.FindLeader()
				leader.ClockOffset = offset
				for range 30 {
					record := s.commitCommand(leader, s.newEnrollment(s.newID()))
					require.InDelta(t, s.GetTrueTimeMs(), record.TimeMs, consent.MaxClockOffsetMs)
					s.RunFor(500 * time.Millisecond)
				}
			})
		})
	}
}

func TestWritesCommitAtUnchangedTimeWithoutClockMajority(t *testing.T) {
	s := newSimulation(t, 1, 3)
	faultTimeMs := s.commitCommand(s.Replicas[0], s.newEnrollment(s.newID())).TimeMs
	s.Replicas[0].ClockOffset, s.Replicas[1].ClockOffset = time.Hour, -time.Hour
	s.RunFor(11 * time.Second)
	timeMs := s.readClock(s.Replicas[0]).TimeMs
	require.InDelta(t, faultTimeMs, timeMs, 10_000, "ledger time stops within 10 s")
	s.RunFor(time.Minute)
	require.Equal(t, timeMs, s.commitCommand(s.Replicas[0], s.newEnrollment(s.newID())).TimeMs)
	require.False(t, s.callReplica(s.Replicas[0], newHeartbeat(new(v1.HeartbeatRequest))).Heartbeat.ClockConfirmed)
}

func TestHeartbeatListsRecentAggregators(t *testing.T) {
	s := newSimulation(t, 1, 3)
	sendHeartbeat := func(name string) []*v1.AggregatorPresence {
		return s.callReplica(s.listByRole()[1], newHeartbeat(&v1.HeartbeatRequest{Presence: &v1.AggregatorPresence{Name: name}})).Heartbeat.Aggregators
	}
	sendHeartbeat("aggregator-1")
	s.RunFor(40 * time.Second)
	aggregators := sendHeartbeat("aggregator-0")
	require.Len(t, aggregators, 2)
	require.Equal(t, "aggregator-1", aggregators[1].Name)
	require.InDelta(t, 40_000, aggregators[1].AgeMs, 50)
	s.RunFor(30 * time.Second)
	require.Len(t, sendHeartbeat("aggregator-0"), 1)
}

func newRemoval(name string) *peerv1.Request {
	return &peerv1.Request{Kind: &peerv1.Request_RemoveMember{RemoveMember: name}}
}

func TestMembersAreAddedAndRemoved(t *testing.T) {
	forEachSeed(t, []int{1, 3}, func(t *testing.T, s *simulation) {
		leader := s.FindLeader()
		s.enrollPatients(leader, 200)
		added := s.AddReplica()
		added.StartProcess()
		s.RunFor(time.Second)
		require.Contains(t, added.GetStatus().RecoveryState, "not a member")
		addition := &peerv1.Request{Kind: &peerv1.Request_AddMember{AddMember: &v1.Member{Name: added.Name, Address: added.Address}}}
		require.Empty(t, s.callReplica(leader, addition).Refusal)
		s.waitUntilHealthy()
		require.True(t, added.GetStatus().Member.Voter)

		require.Empty(t, s.callReplica(leader, newRemoval(leader.Name)).Refusal)
		s.enrollPatients(added, 1)
		s.checkHistory(added)
		s.requireNoWrite(leader)
		require.False(t, leader.GetStatus().Serving)
	})
}

func TestReadsInFlightCompleteWhenTheLastPeerIsRemoved(t *testing.T) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		var readCount int
		var startRead func(*peerv1.Response)
		startRead = func(*peerv1.Response) {
			readCount++
			s.ScheduleAction(100*time.Microsecond, func() { replicas[0].SubmitRequest(newHeartbeat(new(v1.HeartbeatRequest)), startRead) })
		}
		startRead(nil)
		s.callReplica(replicas[0], newRemoval(replicas[2].Name))
		s.callReplica(replicas[0], newRemoval(replicas[1].Name))
		targetCount := readCount + 10
		s.waitUntil(requestTimeout, func() bool { return readCount >= targetCount })
	})
}

func TestRemovalKeepsReachableMajority(t *testing.T) {
	s := newSimulation(t, 1, 3)
	replicas := s.listByRole()
	replicas[2].CrashProcess()
	s.RunFor(time.Second)
	require.Contains(t, s.callReplica(replicas[0], newRemoval(replicas[1].Name)).Refusal, "1 reachable voters")
	require.Empty(t, s.callReplica(replicas[0], newRemoval(replicas[2].Name)).Refusal)
	require.Empty(t, s.callReplica(replicas[0], newRemoval(replicas[1].Name)).Refusal)
	require.Contains(t, s.callReplica(replicas[0], newRemoval(replicas[0].Name)).Refusal, "0 reachable voters")
}
