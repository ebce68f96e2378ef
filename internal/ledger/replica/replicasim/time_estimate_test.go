package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
)

func TestDistantReplicasEstimateLedgerTimeWithWrongClocks(t *testing.T) {
	for _, offset := range []time.Duration{-10 * time.Second, time.Hour} {
		forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
			gateway, leader := s.addGateway(), s.FindLeader()
			follower := s.Replicas[0]
			if follower == leader {
				follower = s.Replicas[1]
			}
			follower.ClockOffset, gateway.ClockOffset = offset, offset
			s.raiseDelay(150*time.Millisecond, func(delay time.Duration) {
				s.Network.NodeDelays = map[string]time.Duration{follower.Name: delay, gateway.Name: delay}
			})
			s.RunFor(15 * time.Second)
			for _, replica := range []*replicasim.Replica{follower, gateway} {
				timeMs, isConfirmed := replica.EstimateLedgerTime()
				require.True(t, isConfirmed && replica.GetStatus().GetClockConfirmed(), replica.Name)
				require.InDelta(t, s.GetTrueTimeMs(), timeMs, consent.MaxClockOffsetMs, replica.Name)
				timeMs, isConfirmed = replica.GetMajorityTime()
				require.True(t, isConfirmed, replica.Name)
				require.InDelta(t, s.GetTrueTimeMs(), timeMs, consent.MaxClockOffsetMs, replica.Name)
			}

			// No two clocks agree.
			leader.ClockOffset = 2 * time.Second
			s.RunFor(15 * time.Second)
			require.False(t, follower.GetStatus().GetClockConfirmed() || gateway.GetStatus().GetClockConfirmed())
			_, isConfirmed := follower.GetMajorityTime()
			require.False(t, isConfirmed)
			leader.ClockOffset, follower.ClockOffset, gateway.ClockOffset, s.Network.NodeDelays = 0, 0, 0, nil
		})
	}
}
