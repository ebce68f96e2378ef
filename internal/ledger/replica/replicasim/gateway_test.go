package replicasim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (s *simulation) addGateway() *replicasim.Replica {
	gateway := s.AddReplica()
	gateway.Name = fmt.Sprint(protocol.GatewayNamePrefix, len(s.Replicas))
	gateway.MaxClusterVersion = statemachine.MaxClusterVersion
	gateway.StartProcess()
	return gateway
}

func (s *simulation) waitUntilServing(replicas ...*replicasim.Replica) {
	s.t.Helper()
	s.waitUntil(time.Minute, func() bool {
		return !slices.ContainsFunc(replicas, func(r *replicasim.Replica) bool {
			return !r.GetStatus().GetServing() || r.GetStatus().GetMember().GetVoter() == protocol.IsGateway(r.Name)
		})
	})
}

// runWithGateways runs scenario on three voters, which five gateways outnumber.
func runWithGateways(t *testing.T, scenario func(t *testing.T, s *simulation, voters, gateways []*replicasim.Replica)) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		voters := s.listByRole()
		s.enrollPatients(voters[0], 3)
		for range 5 {
			s.addGateway()
		}
		s.waitUntilServing(s.Replicas...)
		scenario(t, s, voters, s.Replicas[len(voters):])
	})
}

func TestGatewaysServeAndNeverVote(t *testing.T) {
	runWithGateways(t, func(_ *testing.T, s *simulation, voters, gateways []*replicasim.Replica) {
		voters[0].CrashProcess()
		s.requireWriteWithin(2*time.Second, gateways[0])
		s.startRead(gateways[1])
		s.RunFor(5 * time.Second)
		s.checkHistory(gateways...)
		voters[1].CrashProcess()
		s.requireNoWrite(gateways...)
	})
}

func TestGatewayThatOnlyReceivesHasNoLeaderRoundTrip(t *testing.T) {
	runWithGateways(t, func(t *testing.T, s *simulation, _, gateways []*replicasim.Replica) {
		s.waitUntil(time.Minute, gateways[0].HasLeaderRoundTrip)
		for _, r := range s.Replicas {
			s.Network.BlockLink(gateways[0].Name, r.Name)
		}
		s.RunFor(time.Second)
		require.False(t, gateways[0].HasLeaderRoundTrip())
		s.Network.UnblockLinks()
		s.waitUntil(time.Minute, gateways[0].HasLeaderRoundTrip)
	})
}

func TestGatewaysDoNotDelayTheReplacementOfADisk(t *testing.T) {
	runWithGateways(t, func(_ *testing.T, s *simulation, voters, gateways []*replicasim.Replica) {
		for _, replica := range []*replicasim.Replica{voters[1], gateways[0]} {
			replica.WipeDisk()
			replica.StartProcess()
		}
		s.waitUntilServing(s.Replicas...)
		s.checkHistory(s.Replicas...)
	})
}

func TestColdStartFromCopiesNeedsNoGateway(t *testing.T) {
	runWithGateways(t, func(_ *testing.T, s *simulation, voters, _ []*replicasim.Replica) {
		for _, replica := range s.Replicas {
			replica.CrashProcess()
		}
		for _, voter := range voters {
			voter.RestoreFiles(voter.CopyDisk())
			voter.StartProcess()
		}
		s.waitUntilServing(voters...)
		s.checkHistory(voters...)
	})
}

func TestClocksOfGatewaysDoNotCount(t *testing.T) {
	runWithGateways(t, func(t *testing.T, s *simulation, voters, gateways []*replicasim.Replica) {
		for _, changeGateway := range []func(*replicasim.Replica){
			func(gateway *replicasim.Replica) { gateway.ClockOffset = time.Hour }, (*replicasim.Replica).CrashProcess,
		} {
			for _, gateway := range gateways {
				changeGateway(gateway)
			}
			s.RunFor(20 * time.Second)
			record := s.commitCommand(voters[0], s.newEnrollment(s.newID()))
			require.InDelta(t, s.GetTrueTimeMs(), record.GetTimeMs(), 250)
		}
	})
}

func TestGatewayJoinsOnlyAfterTheUpgrade(t *testing.T) {
	s := startSimulation(t, replicasim.Options{ReplicaCount: 3, ClusterVersion: 1})
	voters := s.listByRole()
	gateway := s.addGateway()
	s.RunFor(10 * time.Second)
	require.Contains(t, gateway.GetStatus().GetRecoveryState(), "a gateway needs cluster version 2")
	for _, voter := range voters {
		restartWithVersion(voter, statemachine.MaxClusterVersion)
		s.waitUntilServing(voter)
	}
	s.waitUntilServing(gateway)
}

func TestMajorityFormsAfterAllReplicasMove(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		s.enrollPatients(s.Replicas[0], 3)
		for _, replica := range s.Replicas {
			replica.CrashProcess()
			s.MoveReplica(replica, replica.Name+":2")
		}
		for _, replica := range s.Replicas {
			replica.StartProcess()
		}
		s.waitUntilServing(s.Replicas...)
		s.waitUntilHealthy()
		s.checkHistory(s.Replicas...)
	})
}

func TestRandomFaultsWithGateway(t *testing.T) {
	testprogram.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed, 3)
			gateway := s.addGateway()
			s.waitUntilServing(s.Replicas...)
			const duration = 20 * time.Second
			for delay := time.Duration(0); delay < duration; delay += 100 * time.Millisecond {
				s.ScheduleAction(delay, func() {
					s.startWrite(s.Replicas[s.Random.IntN(len(s.Replicas))], s.newEnrollment(s.newID()))
					s.startRead(gateway)
				})
			}
			s.RunWithOverlappingRecoveries(duration)
			s.RunFor(10 * time.Second)
			s.waitUntilServing(s.Replicas...)
			s.enrollPatients(gateway, 1)
			s.checkHistory(s.Replicas...)
		})
	}
}
