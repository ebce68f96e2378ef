package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
)

// Each replica ends with an uncommitted entry of its own term. The last leader has the best log, and then stalls.
func TestKnownBugColdStartWaitsForAStalledFollowerWhoseLogConflictsWithAllOthers(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		replicas := s.listByRole()
		first, second, stalled := replicas[0], replicas[1], replicas[2]
		isLeader := func(replica *replicasim.Replica) bool { return replica.GetStatus().GetLeader() == replica.Name }
		appendUncommittedEntry := func(leader *replicasim.Replica) {
			s.IsolateReplica(leader)
			s.startWrite(leader, s.newEnrollment(s.newID()))
			s.RunFor(200 * time.Millisecond)
			leader.CrashProcess()
			s.Network.UnblockLinks()
		}
		s.enrollPatients(first, 3)
		appendUncommittedEntry(first)
		s.enrollPatients(second, 3)
		if isLeader(stalled) {
			second, stalled = stalled, second
		}
		appendUncommittedEntry(second)
		first.StartProcess()
		s.waitUntil(time.Minute, func() bool { return isLeader(stalled) })
		first.CrashProcess()
		s.RunFor(200 * time.Millisecond)
		// After a restart, it no longer knows that it proposed its last entry itself.
		stalled.CrashProcess()
		stalled.StartProcess()
		s.RunFor(time.Second)

		stalled.DiskStalled = true
		first.StartProcess()
		second.StartProcess()
		write := s.startWrite(second, s.newEnrollment(s.newID()))
		require.False(t, s.RunUntil(time.Minute, write.isAnswered), "if the healthy majority now elects a leader, update stalled-follower-with-longest-log.md")

		stalled.CrashProcess()
		s.waitUntil(time.Minute, write.isAnswered)
		s.checkHistory(first, second)
	})
}

func TestKnownBugProcessWithADuplicateNameReplacesAPausedVoter(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		original := s.listByRole()[1]
		duplicate := s.startDuplicate(original)
		s.RunFor(10 * time.Second)
		require.False(t, duplicate.GetStatus().GetServing())
		original.PauseProcess(8 * time.Second)
		s.RunFor(20 * time.Second)
		require.True(t, duplicate.GetStatus().GetServing(), "if the voter now keeps its membership, update init-add-reuses-voter-name.md")
		require.Equal(t, duplicate.Address, duplicate.GetStatus().GetMember().GetAddress())
	})
}

// measureMaxTimeLagMs gives replica a round trip of 600 ms and a clock that is an hour behind.
// It returns how far getTime lags the true time at most.
func (s *simulation) measureMaxTimeLagMs(replica *replicasim.Replica, getTime func() (timeMs int64, confirmed bool)) (maxLagMs int64) {
	replica.ClockOffset = -time.Hour
	s.raiseDelay(300*time.Millisecond, func(delay time.Duration) { s.Network.NodeDelays = map[string]time.Duration{replica.Name: delay} })
	s.RunFor(15 * time.Second)
	for range 100 {
		s.RunFor(100 * time.Millisecond)
		timeMs, _ := getTime()
		maxLagMs = max(maxLagMs, s.GetTrueTimeMs()-timeMs)
	}
	require.True(s.t, replica.GetStatus().GetServing())
	replica.ClockOffset, s.Network.NodeDelays = 0, nil
	return maxLagMs
}

func TestKnownBugDistantGatewayWithASlowClockReadsByALaggingTime(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		gateway := s.addGateway()
		s.waitUntilServing(gateway)
		require.Greater(t, s.measureMaxTimeLagMs(gateway, gateway.EstimateLedgerTime), int64(4000), "if the lag is gone, update distant-replica-has-no-time.md")
	})
}

func TestKnownBugDistantFollowerWithASlowClockExpiresCredentialsLate(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		follower := s.listByRole()[1]
		require.Greater(t, s.measureMaxTimeLagMs(follower, follower.GetMajorityTime), int64(4000), "if the lag is gone, update slow-clock-replica-serves-expired-credential.md")
	})
}

func TestKnownBugRestartedReplicaDoesNotRejoinAfterItsRouteHasLengthened(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		distant := s.listByRole()[1]
		s.raiseDelay(500*time.Millisecond, func(delay time.Duration) { s.Network.NodeDelays = map[string]time.Duration{distant.Name: delay} })
		distant.CrashProcess()
		distant.StartProcess()
		isServing := func() bool { return distant.GetStatus().GetServing() }
		require.False(t, s.RunUntil(time.Minute, isServing), "if it now rejoins, update distant-replicas-elect-no-leader.md")
		s.Network.NodeDelays = nil
		s.waitUntil(time.Minute, isServing)
	})
}
