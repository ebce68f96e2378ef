package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// congestLinks fills a queue of 130 ms that all links share.
func (s *simulation) congestLinks() {
	s.RunFor(time.Second)
	s.Network.MinDelay = 130 * time.Millisecond
	s.RunFor(time.Second)
}

func TestCongestedLinksKeepTheirLeader(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
		leader := s.FindLeader()
		s.congestLinks()
		restarted := s.listByRole()[1]
		restarted.CrashProcess()
		restarted.StartProcess()
		s.waitUntilHealthy()
		for range 5 {
			// The connections stall while the queue drops their retransmissions.
			s.Network.LossProbability = 1
			s.RunFor(3 * time.Second)
			for _, status := range s.listStatuses() {
				require.Equal(t, leader.Name, status.Leader)
			}
			s.Network.LossProbability = 0
			s.RunFor(time.Second)
		}
		s.requireWriteWithin(2*time.Second, s.listByRole()[1])
	})
}

func TestCrashedLeaderIsReplacedOnceTheOthersAnswerPromptly(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		replicas, usualDelay := s.listByRole(), s.Network.MinDelay
		s.congestLinks()
		replicas[0].CrashProcess()
		s.Network.MinDelay = usualDelay
		s.requireWriteWithin(3*time.Second, replicas[1])
	})
}

func TestCrashedLeaderIsReplacedWhileCongestionLasts(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		s.congestLinks()
		replicas[0].CrashProcess()
		s.waitUntil(20*time.Second, s.startWrite(replicas[1], s.newEnrollment(s.newID())).isAnswered)
	})
}

func TestDelayedProposalEntersTheLogOnce(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
		const writeCount = 10
		replicas := s.listByRole()
		s.congestLinks()
		firstIndex := replicas[0].GetLedger().GetState().AppliedIndex
		s.enrollPatients(replicas[1], writeCount)
		s.RunFor(time.Second)
		require.EqualValues(t, writeCount, replicas[0].GetLedger().GetState().AppliedIndex-firstIndex)
	})
}

func TestDistanceDelaysNoElection(t *testing.T) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		s.Network.MinDelay = 100 * time.Millisecond
		for _, replica := range s.Replicas {
			restartProcess(replica)
		}
		s.waitUntilHealthy()
		restartProcess(s.listByRole()[1])
		s.RunFor(15 * time.Second)
		replicas := s.listByRole()
		replicas[0].CrashProcess()
		s.waitUntil(450*time.Millisecond+s.Network.MinDelay, func() bool {
			return replicas[1].GetStatus().Leader == "" && replicas[2].GetStatus().Leader == ""
		})
		s.enrollPatients(replicas[1], 1)
	})
}
