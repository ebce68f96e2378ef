package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

func restartWithVersion(replica *replicasim.Replica, version uint32) {
	replica.CrashProcess()
	replica.MaxClusterVersion = version
	replica.StartProcess()
}

func TestClusterVersionRisesOnceEveryMemberSupportsIt(t *testing.T) {
	s := startSimulation(t, replicasim.Options{Seed: 1, ReplicaCount: 3, ClusterVersion: 1})
	requireVersion := func(expected uint32, replicas ...*replicasim.Replica) {
		t.Helper()
		s.RunFor(2 * time.Second)
		for _, replica := range replicas {
			s.enrollPatients(replica, 1)
			require.Equal(t, expected, replica.GetLedger().GetState().ClusterVersion)
		}
	}
	for _, replica := range s.Replicas[:2] {
		restartWithVersion(replica, 2)
		requireVersion(1, s.Replicas...)
	}
	last := s.Replicas[2]
	last.CrashProcess()
	requireVersion(1, s.Replicas[:2]...)
	restartWithVersion(last, 2)
	requireVersion(2, s.Replicas...)

	last.WipeDisk()
	restartWithVersion(last, 1)
	s.requireNoWrite(last)
	require.Contains(t, last.GetStatus().RecoveryState, "supports cluster version 1, and the cluster has version 2")
	restartWithVersion(last, 2)
	s.waitUntilHealthy()
	s.checkHistory(s.Replicas...)
}

// divergeReplicas makes each replica record another actor for one write, and returns the errors with which they halt.
func (s *simulation) divergeReplicas(replicas ...*replicasim.Replica) (haltErrors []error) {
	for _, replica := range replicas {
		replica.AlterCommand = func(command *v1.Command) { command.Actor = replica.Name }
		replica.OnHalt = func(err error) { haltErrors = append(haltErrors, err) }
	}
	s.FindLeader().ProposeCommands([]*v1.Command{s.newEnrollment(s.newID())}, func([]*v1.Result) {})
	s.RunFor(6 * time.Second)
	for _, replica := range replicas {
		replica.AlterCommand, replica.OnHalt = nil, nil
	}
	return haltErrors
}

func TestReplicaWithDifferentRecordsHaltsAndRejoins(t *testing.T) {
	for roleIndex := range 2 {
		forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
			target := s.listByRole()[roleIndex]
			s.enrollPatients(target, 20)
			haltErrors := s.divergeReplicas(target)
			require.Len(t, haltErrors, 1)
			require.ErrorIs(t, haltErrors[0], statemachine.ErrCorrupt)
			require.ErrorContains(t, haltErrors[0], "Merkle root at position 21")
			target.StartProcess()
			s.waitUntilHealthy()
			s.enrollPatients(target, 1)
			s.RunFor(6 * time.Second)
			s.checkHistory(s.Replicas...)
		})
	}
}

func TestNoReplicaIsSetAsideWithoutAnAgreeingMajority(t *testing.T) {
	s := newSimulation(t, 1, 3)
	require.Empty(t, s.divergeReplicas(s.Replicas...))
	require.Equal(t, []string{"ledger-1", "ledger-2"}, s.Replicas[0].GetStatus().DivergedMembers)
}
