package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

func TestDistantReplicasCommitAfterARestartAndALeaderCrash(t *testing.T) {
	for _, roundTrip := range []time.Duration{600 * time.Millisecond, time.Second, 1600 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
				requireCommit := func() {
					s.waitUntil(5*time.Minute, func() bool { return s.FindLeader() != nil })
					result := s.startWrite(s.listByRole()[0], s.newEnrollment(s.newID()))
					s.waitUntil(5*time.Minute, result.isAnswered)
				}
				s.Network.MinDelay = roundTrip / 2
				for _, replica := range s.Replicas {
					replica.CrashProcess()
				}
				for _, replica := range s.Replicas {
					replica.StartProcess()
				}
				requireCommit()
				s.waitUntil(5*time.Minute, s.IsHealthy)
				leader := s.FindLeader()
				leader.CrashProcess()
				requireCommit()
				leader.StartProcess()
				s.waitUntil(5*time.Minute, s.IsHealthy)
				s.Network.MinDelay = 0
			})
		})
	}
}

func TestReadAtADistantLeaderWaitsForOneRoundTrip(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	s := newSimulation(t, 1, 3)
	s.Network.MinDelay = roundTrip / 2
	s.RunFor(5 * time.Second)
	leader := s.FindLeader()
	s.startRead(leader)
	s.RunFor(roundTrip / 10)
	isAnswered := false
	leader.SubmitRequest(&peerv1.Request{Kind: &peerv1.Request_Read{Read: new(peerv1.Read)}}, func(*peerv1.Response) { isAnswered = true })
	s.RunFor(roundTrip * 13 / 10)
	require.True(t, isAnswered)
}
