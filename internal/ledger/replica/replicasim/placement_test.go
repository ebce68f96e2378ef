package replicasim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
)

// forEachSiteSeed runs scenario with replicas in hanoi and saigon, which are 30 ms apart, and in remote, which is distantRoundTrip from both.
func forEachSiteSeed(t *testing.T, distantRoundTrip time.Duration, scenario func(t *testing.T, s *simulation, hanoi, saigon, remote *replicasim.Replica)) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprintf("%v/seed=%d", distantRoundTrip, seed), func(t *testing.T) {
			t.Parallel()
			s := startSimulation(t, replicasim.Options{Seed: seed, ReplicaCount: 3, Sites: []string{"hanoi", "saigon", "remote"}})
			s.Network.GetLinkDelay = func(from, to string, _ int) time.Duration {
				if slices.Contains([]string{from, to}, s.Replicas[2].Name) {
					return distantRoundTrip / 2
				}
				return 15 * time.Millisecond
			}
			// New processes measure the round trips from the start.
			for _, replica := range s.Replicas {
				replica.CrashProcess()
			}
			for _, replica := range s.Replicas {
				replica.StartProcess()
			}
			s.waitUntil(time.Minute, s.IsHealthy)
			scenario(t, s, s.Replicas[0], s.Replicas[1], s.Replicas[2])
		})
	}
}

// requireStableLeader waits until one of expected leads, and requires that it keeps its term.
func (s *simulation) requireStableLeader(expected ...*replicasim.Replica) {
	s.t.Helper()
	s.waitUntil(30*time.Second, func() bool { return slices.Contains(expected, s.FindLeader()) })
	leader := s.FindLeader()
	term := leader.GetStatus().GetTerm()
	s.RunFor(30 * time.Second)
	s.enrollPatients(leader, 1)
	require.Equal(s.t, term, leader.GetStatus().GetTerm())
}

func TestLeaderFollowsThePreferenceAndOtherwiseLeavesADistantSite(t *testing.T) {
	for _, roundTrip := range []time.Duration{200 * time.Millisecond, 490 * time.Millisecond} {
		forEachSiteSeed(t, roundTrip, func(_ *testing.T, s *simulation, hanoi, saigon, remote *replicasim.Replica) {
			hanoi.SetLeaderPreference("remote")
			s.requireStableLeader(remote)
			saigon.SetLeaderPreference()
			s.requireStableLeader(hanoi, saigon)
			remote.SetLeaderPreference(saigon.Name, "hanoi")
			s.requireStableLeader(saigon)
		})
	}
}

func TestLeaderReturnsToThePreferredSite(t *testing.T) {
	forEachSiteSeed(t, 200*time.Millisecond, func(t *testing.T, s *simulation, hanoi, saigon, _ *replicasim.Replica) {
		hanoi.SetLeaderPreference("hanoi")
		s.requireStableLeader(hanoi)
		hanoi.CrashProcess()
		s.waitUntil(2*time.Second, func() bool { return s.FindLeader() != nil })
		require.Equal(t, saigon.Name, s.FindLeader().Name, "the election itself prefers the near voter")
		s.requireStableLeader(saigon)
		hanoi.StartProcess()
		s.requireStableLeader(hanoi)
	})
}

// The crashed leader's last probe is still recent when its successor is elected.
func TestSuccessorOfAPreferredLeaderCommitsAtOnce(t *testing.T) {
	forEachSiteSeed(t, 20*time.Millisecond, func(_ *testing.T, s *simulation, hanoi, saigon, _ *replicasim.Replica) {
		hanoi.SetLeaderPreference("hanoi")
		s.requireStableLeader(hanoi)
		hanoi.CrashProcess()
		s.waitUntil(time.Second, func() bool { return s.FindLeader() != nil })
		s.RunFor(100 * time.Millisecond)
		s.requireWriteWithin(150*time.Millisecond, saigon)
	})
}

func TestPreferredReplicaThatKeepsCrashingLeadsLessAndLessOften(t *testing.T) {
	forEachSiteSeed(t, 50*time.Millisecond, func(t *testing.T, s *simulation, hanoi, _, _ *replicasim.Replica) {
		hanoi.SetLeaderPreference("hanoi")
		s.RunFor(time.Second) // A simulated replica does not store the preference.
		crashCount := 0
		for endTime := s.GetElapsedTime() + 5*time.Minute; s.RunUntil(endTime-s.GetElapsedTime(), func() bool { return s.FindLeader() == hanoi }); crashCount++ {
			hanoi.CrashProcess()
			s.RunFor(2 * time.Second)
			hanoi.StartProcess()
		}
		require.Greater(t, crashCount, 2)
		require.LessOrEqual(t, crashCount, 12, "without the backoff it would lead about 40 times")
	})
}

func TestLeaderStaysAmongEquallyPlacedVoters(t *testing.T) {
	forEachSiteSeed(t, 20*time.Millisecond, func(_ *testing.T, s *simulation, hanoi, saigon, remote *replicasim.Replica) {
		s.Network.MaxDelay = 10 * time.Millisecond
		s.requireStableLeader(hanoi, saigon, remote)
	})
}
