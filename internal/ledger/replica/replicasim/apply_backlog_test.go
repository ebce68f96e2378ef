package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVoterWithStalledAppliesKeepsAcknowledging(t *testing.T) {
	s := newSimulation(t, 1, 3)
	replicas := s.listByRole()
	leader, stalled, healthy := replicas[0], replicas[1], replicas[2]
	stalled.CommandApplyLatency, stalled.RefusesSnapshots = 5*time.Minute, true
	s.enrollPatients(leader, 3000)
	leader.CrashProcess()
	s.waitForWrite(6*time.Second, healthy)
}

func TestGatewayThatAppliesSlowlyGetsABoundedLog(t *testing.T) {
	s := newSimulation(t, 1, 3)
	replicas := s.listByRole()
	leader, slow := replicas[0], s.addGateway()
	s.waitUntil(time.Minute, func() bool { return slow.GetStatus().GetServing() })
	slow.CommandApplyLatency, slow.RefusesSnapshots = 5*time.Minute, true
	s.enrollPatients(leader, 2000)
	slow.ReceivedRaftBytes, leader.ReceivedRaftBytes, replicas[2].ReceivedRaftBytes = 0, 0, 0
	s.enrollPatients(leader, 1000)
	require.Less(t, slow.ReceivedRaftBytes, replicas[2].ReceivedRaftBytes/4)
	slow.CommandApplyLatency, slow.RefusesSnapshots = 0, false
	s.RunFor(5 * time.Minute)
	s.checkHistory(s.Replicas...)
}

func TestMajorityThatNeedsASlowFollowerKeepsCommitting(t *testing.T) {
	s := newSimulation(t, 1, 3)
	replicas := s.listByRole()
	replicas[1].CommandApplyLatency = 50 * time.Millisecond
	replicas[2].CrashProcess()
	for range 2000 {
		// With the simulation's small bound, one ApplyTask has the whole backlog.
		s.waitForWrite(time.Minute, replicas[0])
	}
	replicas[1].CommandApplyLatency = 0
	s.RunFor(time.Minute)
	s.checkHistory(replicas[:2]...)
}

func TestLeaderWithALongApplyLagPassesTheLeadershipOn(t *testing.T) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		leader, slow, fast := replicas[0], replicas[1], replicas[2]
		slow.CommandApplyLatency = time.Second
		s.enrollPatients(leader, 100)
		// Only the slow follower has the last entry, so it wins the election.
		s.IsolateReplica(fast)
		s.enrollPatients(leader, 1)
		leader.CrashProcess()
		s.Network.UnblockLinks()
		s.waitForWrite(6*time.Second, fast)
	})
}

func TestKnownBugVoterWithStalledAppliesGetsAnUnboundedLog(t *testing.T) {
	s := newSimulation(t, 1, 3)
	replicas := s.listByRole()
	leader, stalled, healthy := replicas[0], replicas[1], replicas[2]
	stalled.CommandApplyLatency = 5 * time.Minute
	s.enrollPatients(leader, 2000)
	stalled.ReceivedRaftBytes, healthy.ReceivedRaftBytes = 0, 0
	s.enrollPatients(leader, 1000)
	require.Greater(t, stalled.ReceivedRaftBytes, healthy.ReceivedRaftBytes/2, "if the log is now bounded, update unapplied-log-exhausts-memory.md")
}
