package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
)

// The simulation's durability checker also requires each write on a majority of all members.
func TestVoterOfAnEvenMembershipRejoinsWithAnEmptyDisk(t *testing.T) {
	forEachSeed(t, []int{4, 6}, func(t *testing.T, s *simulation) {
		s.enrollPatients(s.Replicas[0], 200)
		stopLoad := s.startRandomLoad()
		for _, target := range s.listByRole()[:2] {
			previousID := target.GetStatus().Member.RaftId
			target.WipeDisk()
			target.StartProcess()
			s.waitUntilHealthy()
			require.NotEqual(t, previousID, target.GetStatus().Member.RaftId)
		}
		stopLoad()
		s.checkHistory(s.Replicas...)
	})
}

// startDuplicate starts a replica with an empty disk and the name of original, at another address.
func (s *simulation) startDuplicate(original *replicasim.Replica) *replicasim.Replica {
	duplicate := s.AddReplica()
	duplicate.Name = original.Name
	duplicate.StartProcess()
	return duplicate
}

func TestProcessAtAnotherAddressDoesNotReplaceARunningVoter(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		replicas := s.listByRole()
		leader, original := replicas[0], replicas[1]
		expectedMember := original.GetStatus().Member.String()
		duplicate := s.startDuplicate(original)
		s.RunFor(10 * time.Second)
		for _, replica := range replicas {
			replica.PauseProcess(10 * time.Second)
		}
		s.RunFor(15 * time.Second)
		require.Equal(t, expectedMember, original.GetStatus().Member.String())
		require.Contains(t, duplicate.GetStatus().RecoveryState, "has the address "+original.Address)
		leader.CrashProcess()
		s.requireWriteWithin(2*time.Second, original)
		s.checkHistory(replicas[1:]...)
	})
}

func TestReplacedMachineDoesNotDisplaceItsSuccessor(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		replicas := s.listByRole()
		replicas[1].CrashProcess()
		successor := s.startDuplicate(replicas[1])
		s.waitUntilHealthy()
		expectedMember := successor.GetStatus().Member.String()
		replicas[1].StartProcess()
		s.RunFor(15 * time.Second)
		require.Equal(t, expectedMember, successor.GetStatus().Member.String())
		replicas[0].CrashProcess()
		s.requireWriteWithin(2*time.Second, successor)
		s.checkHistory(successor, replicas[2])
	})
}
