package replicasim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A backlog takes 2 s to apply.
const (
	backlogCount        = 10_000
	commandApplyLatency = 200 * time.Microsecond
)

func (s *simulation) slowApplies() {
	for _, replica := range s.Replicas {
		replica.CommandApplyLatency = commandApplyLatency
	}
}

func (s *simulation) startWrites(replica *replicasim.Replica, count int, newCommand func() *v1.Command) (countAnswers func() int) {
	outcomes := make([]*outcome, count)
	for i := range outcomes {
		outcomes[i] = s.startWrite(replica, newCommand())
	}
	return func() int {
		outcomes = slices.DeleteFunc(outcomes, (*outcome).isAnswered)
		return count - len(outcomes)
	}
}

func (s *simulation) startEnrollments(replica *replicasim.Replica, count int) (countAnswers func() int) {
	return s.startWrites(replica, count, func() *v1.Command { return s.newEnrollment(s.newID()) })
}

// startRevocations sends revocations that each would end the mandate of patient 0 in study 1.
func (f *holdFixture) startRevocations(count int) (countAnswers func() int) {
	return f.startWrites(f.follower, count, func() *v1.Command {
		return &v1.Command{Kind: &v1.Command_Revocation{Revocation: f.signPayload(&protocol.Revocation{Header: f.newHeader(0), Study: 1})}}
	})
}

func TestRoundsAndRevocationsPassABacklog(t *testing.T) {
	f := newHoldFixture(t)
	f.slowApplies()
	countEnrollments := f.startEnrollments(f.follower, backlogCount)
	revocation := f.startRevocation(0, 1)
	f.waitUntil(requestTimeout, revocation.isAnswered)
	require.Equal(t, []uint32{0}, f.holdMandates(1, 0, 1))
	f.publishManifest(1, 1)
	require.Less(t, countEnrollments(), backlogCount/2)
}

func TestOtherWritesKeepTheirShareInARevocationStorm(t *testing.T) {
	f := newHoldFixture(t)
	f.slowApplies()
	countRevocations, countEnrollments := f.startRevocations(backlogCount), f.startEnrollments(f.follower, backlogCount)
	f.RunFor(2 * time.Second)
	require.InDelta(t, 4, float64(countRevocations())/float64(countEnrollments()), 1)
}

func TestBacklogIsSentOnce(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.slowApplies()
	follower := s.listByRole()[1]
	countEnrollments := s.startEnrollments(follower, backlogCount)
	s.RunFor(3 * time.Second)
	require.Equal(t, backlogCount, countEnrollments())
	// The simulated network reorders requests, which looks like loss.
	require.Less(t, follower.SentRequestCount, backlogCount*5/4)
}

func TestCanceledBacklogIsNotCommitted(t *testing.T) {
	s := newSimulation(t, 1, 3)
	s.slowApplies()
	for range backlogCount {
		cancel := s.Replicas[0].ProposeCommands([]*v1.Command{s.newEnrollment(s.newID())}, func([]*v1.Result) {})
		s.ScheduleAction(50*time.Millisecond, cancel)
	}
	s.RunFor(3 * time.Second)
	require.Less(t, s.Replicas[0].GetStatus().Position, uint64(backlogCount/4))
}

func TestHeldWritesDoNotDelayOtherRevocations(t *testing.T) {
	f := newHoldFixture(t)
	f.holdMandates(1, 0)
	countHeld := f.startRevocations(3000)
	require.True(t, f.startRevocation(1, 1).isAnswered())
	require.Zero(t, countHeld())
}

func TestSlowReplicationDoesNotLimitTheRateOfRevocations(t *testing.T) {
	const roundTrip, countPerReplica = 100 * time.Millisecond, 1300
	f := newHoldFixture(t)
	f.Network.MinDelay = roundTrip / 2
	f.RunFor(5 * time.Second)
	var counters []func() int
	for _, f.follower = range f.Replicas {
		counters = append(counters, f.startRevocations(countPerReplica))
	}
	// Forwarding takes one round trip, and replication another.
	f.RunFor(3 * roundTrip)
	for _, countAnswers := range counters {
		require.Equal(t, countPerReplica, countAnswers())
	}
}

// limitLinkRate makes each direction of each link a queue that is served at bitsPerSecond.
func (s *simulation) limitLinkRate(bitsPerSecond time.Duration) {
	idleTimes := map[[2]string]time.Duration{}
	s.Network.MaxDelay = 0
	s.Network.GetLinkDelay = func(from, to string, sizeBytes int) time.Duration {
		link, now := [2]string{from, to}, s.GetElapsedTime()
		idleTimes[link] = max(idleTimes[link], now) + time.Duration(8*sizeBytes)*time.Second/bitsPerSecond
		return idleTimes[link] - now
	}
}

func TestHoldIsAnsweredWithinItsTimeoutWhileRevocationsSaturateTheLinks(t *testing.T) {
	testprogram.SkipIfShort(t)
	f := newHoldFixture(t)
	f.limitLinkRate(4_000_000)
	f.RunFor(time.Second)
	const countPerReplica = 5000
	replicas := f.listByRole()
	var counters []func() int
	for _, f.follower = range replicas {
		counters = append(counters, f.startRevocations(countPerReplica))
	}
	f.follower = replicas[0]
	// The first full log measures the links.
	f.RunFor(4 * time.Second)
	for range 3 {
		startTime := f.GetElapsedTime()
		f.holdMandates(1, 1)
		require.Less(t, f.GetElapsedTime()-startTime, holdTimeout)
		f.RunFor(300 * time.Millisecond)
	}
	require.Less(t, counters[0]()+counters[1]()+counters[2](), 3*countPerReplica, "the backlog ended before the last hold")
}

func TestQueuedWriteThatAnotherReplicaRepeatsEntersTheLogOnce(t *testing.T) {
	const writeCount = 2000
	f := newHoldFixture(t)
	f.slowApplies()
	var originals, copies []*outcome
	replicas, startTime := f.listByRole(), f.GetElapsedTime()
	for range writeCount {
		command := &v1.Command{Kind: &v1.Command_Revocation{Revocation: f.signPayload(&protocol.Revocation{Header: f.newHeader(0), Study: 1})}}
		originals, copies = append(originals, f.startWrite(replicas[1], command)), append(copies, f.startWrite(replicas[2], command))
	}
	for i := range writeCount {
		f.waitUntil(requestTimeout, func() bool { return originals[i].isAnswered() && copies[i].isAnswered() })
		require.Equal(t, originals[i].Record.GetPosition(), copies[i].Record.GetPosition())
	}
	require.Less(t, f.GetElapsedTime()-startTime, writeCount*commandApplyLatency*3/2)
}
