package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestColdStartSendsASlowSnapshotOnce(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Second, 40 * time.Second} {
		forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
			sender, recipient := s.Replicas[0], s.Replicas[1]
			recipient.CrashProcess()
			s.enrollPatients(sender, 600)
			s.RunFor(5 * time.Second)
			s.Replicas[2].CrashProcess()
			sender.SnapshotDelay = delay
			restartProcess(sender)
			recipient.StartProcess()
			s.waitUntil(5*delay+requestTimeout, func() bool { return sender.GetStatus().Serving && recipient.GetStatus().Serving })
			require.Equal(t, 1, recipient.ReceivedSnapshotCount)
			s.checkHistory(sender, recipient)
		})
	}
}

func TestFollowerWithoutItsSnapshotIsStalled(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		replicas := s.listByRole()
		leader, follower := replicas[0], replicas[1]
		follower.RefusesSnapshots = true
		s.IsolateReplica(follower)
		s.enrollPatients(leader, 600)
		s.RunFor(5 * time.Second)
		s.Network.UnblockLinks()
		s.waitUntil(12*time.Second, func() bool { return follower.GetStatus().Stalled })
		require.False(t, leader.GetStatus().Stalled)
		follower.RefusesSnapshots = false
		s.waitUntil(time.Minute, func() bool { return follower.ReceivedSnapshotCount > 0 && !follower.GetStatus().Stalled })
	})
}

func TestLeaderThatCreatesNoCheckpointPassesTheLeadershipOn(t *testing.T) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		leader, follower := replicas[0], replicas[1]
		leader.FailsCheckpoints = true
		follower.CrashProcess()
		s.enrollPatients(leader, 600)
		s.RunFor(5 * time.Second)
		follower.StartProcess()
		s.waitUntil(30*time.Second, func() bool { return follower.ReceivedSnapshotCount > 0 })
		s.checkHistory(s.Replicas...)
	})
}
