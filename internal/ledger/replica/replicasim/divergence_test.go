package replicasim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// loseWrites commits lostCount writes that the majority then forgets through a volume snapshot,
// without evidence. The majority commits 20 others. The replica with the lost writes stays isolated.
func (s *simulation) loseWrites(lostCount int) (diverged *replicasim.Replica, majority []*replicasim.Replica) {
	replicas := s.listByRole()
	diverged, majority = replicas[0], replicas[1:]
	s.enrollPatients(diverged, 3)
	s.RunFor(time.Second)
	majority[1].CrashProcess()
	image, acknowledged, maxPosition := majority[0].CopyDisk(), s.acknowledged, s.maxPosition
	s.enrollPatients(diverged, lostCount)
	s.acknowledged, s.maxPosition = acknowledged, maxPosition
	s.IsolateReplica(diverged)
	majority[0].RestoreVolume(image)
	s.RunFor(time.Second)
	for _, replica := range majority {
		replica.StartProcess()
	}
	s.enrollPatients(majority[0], 20)
	return diverged, majority
}

func TestReplicaWithOtherCommittedEntriesHalts(t *testing.T) {
	for _, lostCount := range []int{5, 200} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("lost=%d/restarted=%t", lostCount, isRestarted), func(t *testing.T) {
				forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
					diverged, majority := s.loseWrites(lostCount)
					var haltErr error
					diverged.OnHalt = func(err error) { haltErr = err }
					if isRestarted {
						diverged.CrashProcess()
						diverged.StartProcess()
					}
					s.Network.UnblockLinks()
					s.waitUntil(requestTimeout, func() bool {
						require.False(t, isRestarted && diverged.GetStatus().GetServing(), "the diverged replica serves")
						return haltErr != nil
					})
					require.ErrorIs(t, haltErr, statemachine.ErrCorrupt)
					s.enrollPatients(majority[0], 1)
					diverged.OnHalt = nil
					diverged.StartProcess()
					s.waitUntilHealthy()
					s.checkHistory(s.Replicas...)
				})
			})
		}
	}
}

// The logs are equal, so only the Merkle roots show the difference.
func TestReplicaWithMoreRecordsThanTheMajorityHalts(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
		replicas, enrolled := s.listByRole(), s.newID()
		s.commitCommand(replicas[0], s.newEnrollment(enrolled))
		var haltErr error
		replicas[1].OnHalt = func(err error) { haltErr = err }
		replicas[1].AlterCommand = func(command *v1.Command) { command.Kind = s.newEnrollment(s.newID()).Kind }
		replicas[0].ProposeCommands([]*v1.Command{s.newEnrollment(s.newID()), s.newEnrollment(enrolled)}, func([]*v1.Result) {})
		s.waitUntil(requestTimeout, func() bool { return replicas[1].GetStatus().Position == 3 })
		s.waitUntil(6*time.Second, func() bool { return haltErr != nil })
		require.ErrorContains(t, haltErr, "Merkle root at position 2")
	})
}

func TestPositionReportedByAggregatorSurvivesRestart(t *testing.T) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		holder, rolledBack, uninformed := replicas[0], replicas[1], replicas[2]
		uninformed.CrashProcess()
		image := rolledBack.CopyDisk()
		s.enrollPatients(holder, 1)
		holder.CrashProcess()
		rolledBack.RestoreVolume(image)
		s.RunFor(time.Second)
		uninformed.StartProcess()
		uninformed.SubmitRequest(newHeartbeat(&v1.HeartbeatRequest{KnownPosition: s.maxPosition}), nil)
		s.RunFor(time.Second)
		uninformed.CrashProcess()
		uninformed.StartProcess()
		rolledBack.StartProcess()
		s.requireNoWrite(rolledBack, uninformed)
		holder.StartProcess()
		s.waitUntilHealthy()
		s.checkHistory(s.Replicas...)
	})
}

func TestColdStartWithoutAllReplicasReusesNoForgottenTerm(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		replicas := s.listByRole()
		image := replicas[1].CopyDisk()
		replicas[0].CrashProcess()
		s.enrollPatients(replicas[2], 1)
		forgottenTerm := replicas[2].GetStatus().GetTerm()
		s.acknowledged, s.maxPosition = nil, 0
		replicas[2].CrashProcess()
		replicas[1].RestoreVolume(image)
		s.RunFor(time.Second)
		replicas[0].StartProcess()
		replicas[1].StartProcess()
		s.enrollPatients(replicas[0], 1)
		require.Greater(t, replicas[0].GetStatus().GetTerm(), forgottenTerm)
	})
}
