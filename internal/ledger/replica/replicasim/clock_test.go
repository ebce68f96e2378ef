package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
)

func TestTwoWrongClocksOfFiveAreOutvotedWhileTwoReplicasRejoin(t *testing.T) {
	const year = 365 * 24 * time.Hour
	forEachSeed(t, []int{5}, func(t *testing.T, s *simulation) {
		// Without their models the wiped replicas stay learners, which leaves three voters.
		for _, replica := range s.Replicas[3:] {
			replica.WipeDisk()
			replica.ModelsMissing = true
			replica.StartProcess()
		}
		s.RunFor(10 * time.Second)
		for _, replica := range s.Replicas[3:] {
			require.False(t, replica.GetStatus().GetMember().GetVoter())
			replica.CrashProcess()
		}
		s.Replicas[0].ClockOffset, s.Replicas[1].ClockOffset = year, year
		s.RunFor(15 * time.Second)
		record := s.commitCommand(s.Replicas[2], s.newEnrollment(s.newID()))
		require.LessOrEqual(t, record.TimeMs, s.GetTrueTimeMs()+consent.MaxClockOffsetMs)
	})
}

func (s *simulation) readClock(replica *replicasim.Replica) *v1.HeartbeatResponse {
	s.t.Helper()
	return s.callReplica(replica, newHeartbeat(new(v1.HeartbeatRequest))).Heartbeat
}

func TestHalfOfTheClocksDoNotSetLedgerTime(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
			learner := s.AddReplica()
			learner.ModelsMissing = true
			s.callReplica(s.Replicas[0], &peerv1.Request{Kind: &peerv1.Request_AddMember{AddMember: &v1.Member{Name: learner.Name, Address: learner.Address}}})
			s.Replicas[1].CrashProcess()
			s.RunFor(15 * time.Second)
			require.True(t, s.readClock(s.Replicas[0]).ClockConfirmed, "a learner that never started has no clock")
			learner.ClockOffset = offset
			learner.StartProcess()
			s.RunFor(time.Second)
			s.Replicas[2].ClockOffset = offset
			s.RunFor(15 * time.Second)
			clock := s.readClock(s.Replicas[0])
			require.False(t, clock.ClockConfirmed)
			require.Less(t, clock.TimeMs, s.GetTrueTimeMs())
		})
	}
}

func TestLedgerTimeDoesNotDecreaseWithoutClockMajority(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		s.Replicas[1].ClockOffset = time.Second
		s.RunFor(30 * time.Second)
		s.Replicas[2].CrashProcess()
		previous := s.readClock(s.Replicas[0])
		for i := range 30 {
			if s.RunFor(500 * time.Millisecond); i == 25 {
				restartProcess(s.Replicas[0])
				restartProcess(s.Replicas[1])
			}
			clock := s.readClock(s.Replicas[0])
			require.GreaterOrEqual(t, clock.TimeMs, previous.TimeMs)
			previous = clock
		}
		require.False(t, previous.ClockConfirmed)
	})
}

// To a replica, the suspension of its machine is a step of the wall clock in which no monotonic time passes.
func TestNoEarlierTimeIsConfirmedAfterASuspension(t *testing.T) {
	forEachSeed(t, []int{1, 3}, func(t *testing.T, s *simulation) {
		s.RunFor(time.Second)
		resumeTimeMs := s.GetTrueTimeMs() + time.Hour.Milliseconds()
		for _, replica := range s.Replicas {
			replica.ClockOffset = time.Hour
		}
		var clock *v1.HeartbeatResponse
		for range 100 {
			if clock = s.readClock(s.FindLeader()); clock.ClockConfirmed {
				require.GreaterOrEqual(t, clock.TimeMs, resumeTimeMs-consent.MaxClockOffsetMs)
			}
			s.RunFor(5 * time.Millisecond)
		}
		require.True(t, clock.ClockConfirmed)
	})
}

func TestDistantReplicasConfirmTheClock(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		s.Network.MinDelay = 200 * time.Millisecond
		s.RunFor(30 * time.Second)
		require.True(t, s.readClock(s.Replicas[0]).ClockConfirmed)
		s.startRead(s.Replicas[0])
		s.RunFor(requestTimeout)
	})
}

func TestLedgerTimeThatIsAheadAdvancesAndConverges(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		const offset = 10 * time.Second
		s.Replicas[0].ClockOffset, s.Replicas[1].ClockOffset = offset, offset
		s.RunFor(time.Second)
		for _, replica := range s.Replicas {
			replica.ClockOffset = 0
			restartProcess(replica)
		}
		s.waitUntilHealthy()
		startTimeMs := s.readClock(s.Replicas[0]).TimeMs
		s.RunFor(2 * time.Second)
		require.InDelta(t, 1800, s.readClock(s.Replicas[0]).TimeMs-startTimeMs, 50)
		require.Greater(t, s.Replicas[0].GetStatus().TimeAheadMs, offset.Milliseconds()/2)
		s.RunFor(10 * offset)
		require.InDelta(t, s.GetTrueTimeMs(), s.readClock(s.Replicas[0]).TimeMs, 20)
		require.Zero(t, s.Replicas[0].GetStatus().TimeAheadMs)
	})
}

func TestStoppedLearnerDoesNotStopLedgerTime(t *testing.T) {
	forEachSeed(t, []int{1, 3}, func(t *testing.T, s *simulation) {
		learner := s.AddReplica()
		learner.ModelsMissing = true
		learner.StartProcess()
		s.callReplica(s.Replicas[0], &peerv1.Request{Kind: &peerv1.Request_AddMember{AddMember: &v1.Member{Name: learner.Name, Address: learner.Address}}})
		s.waitUntil(requestTimeout, func() bool { return learner.GetStatus().Serving })
		halfCount := len(s.Replicas) / 2
		for _, replica := range s.Replicas[halfCount:] {
			replica.ClockOffset = time.Hour
		}
		s.RunFor(15 * time.Second)
		require.False(t, s.readClock(s.Replicas[0]).ClockConfirmed, "half of the clocks disagree")
		for _, replica := range s.Replicas[halfCount:] {
			replica.CrashProcess()
		}
		s.RunFor(15 * time.Second)
		clock := s.readClock(s.Replicas[0])
		require.True(t, clock.ClockConfirmed)
		require.InDelta(t, s.GetTrueTimeMs(), clock.TimeMs, consent.MaxClockOffsetMs)
	})
}

// raiseDelay raises a one-way delay in steps, because a single step would exceed the election timeout.
func (s *simulation) raiseDelay(delay time.Duration, setDelay func(time.Duration)) {
	for step := range 10 {
		setDelay(delay * time.Duration(step+1) / 10)
		s.RunFor(300 * time.Millisecond)
	}
}

func TestDistantLeaderTransfersToAVoterThatConfirmsTheClock(t *testing.T) {
	for _, delay := range []time.Duration{280 * time.Millisecond, 600 * time.Millisecond} {
		forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
			distant := s.FindLeader()
			s.raiseDelay(delay, func(delay time.Duration) { s.Network.NodeDelays = map[string]time.Duration{distant.Name: delay} })
			for range 100 {
				s.ScheduleAction(requestTimeout, distant.ProposeCommands([]*v1.Command{s.newEnrollment(s.newID())}, func([]*v1.Result) {}))
				s.RunFor(100 * time.Millisecond)
			}
			clock := s.readClock(s.FindLeader())
			require.True(t, clock.ClockConfirmed)
			require.InDelta(t, s.GetTrueTimeMs(), clock.TimeMs, consent.MaxClockOffsetMs)
			s.Network.NodeDelays = nil
		})
	}
}

func TestLeaderStaysIfNoVoterConfirmsTheClock(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		term := s.FindLeader().GetStatus().GetTerm()
		s.raiseDelay(280*time.Millisecond, func(delay time.Duration) { s.Network.MinDelay = delay })
		s.RunFor(30 * time.Second)
		require.False(t, s.readClock(s.Replicas[0]).ClockConfirmed)
		require.Equal(t, term, s.FindLeader().GetStatus().GetTerm())
		s.Network.MinDelay = 0
	})
}
