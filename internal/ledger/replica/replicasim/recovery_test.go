package replicasim_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
)

// forEachSeed runs a scenario with several seeds for each replica count.
func forEachSeed(t *testing.T, replicaCounts []int, scenario func(*testing.T, *simulation)) {
	for _, replicaCount := range replicaCounts {
		for seed := range uint64(4) {
			t.Run(fmt.Sprintf("replicas=%d/seed=%d", replicaCount, seed), func(t *testing.T) {
				t.Parallel()
				scenario(t, newSimulation(t, seed, replicaCount))
			})
		}
	}
}

// requireWriteWithin commits a write at replica within limit of simulated time.
func (s *simulation) requireWriteWithin(limit time.Duration, replica *replicasim.Replica) {
	s.t.Helper()
	start := s.GetElapsedTime()
	s.enrollPatients(replica, 1)
	require.LessOrEqual(s.t, s.GetElapsedTime()-start, limit)
}

func (s *simulation) requireNoWrite(replicas ...*replicasim.Replica) {
	s.t.Helper()
	var outcomes []*outcome
	for _, replica := range replicas {
		outcomes = append(outcomes, s.startWrite(replica, s.newEnrollment(s.newID())))
	}
	s.RunFor(20 * time.Second)
	for _, result := range outcomes {
		require.False(s.t, result.isAnswered())
	}
}

func TestWritesResumeAfterLeaderCrash(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		s.enrollPatients(replicas[1], 3)
		replicas[0].CrashProcess()
		s.requireWriteWithin(time.Second, replicas[1])
		replicas[0].StartProcess()
		s.requireWriteWithin(300*time.Millisecond, replicas[0])
		s.checkHistory(s.Replicas...)
	})
}

func TestWritesResumeAfterCrashOfAll(t *testing.T) {
	forEachSeed(t, []int{1, 3, 5}, func(_ *testing.T, s *simulation) {
		s.enrollPatients(s.Replicas[0], 200)
		for _, replica := range s.Replicas {
			replica.CrashProcess()
			replica.StartProcess()
		}
		s.requireWriteWithin(time.Second, s.Replicas[0])
		s.checkHistory(s.Replicas...)
	})
}

func TestReplicaRestartsWhileMinorityIsDead(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		s.enrollPatients(s.Replicas[0], 3)
		survivors := s.Replicas[len(s.Replicas)/2:]
		for _, replica := range s.Replicas[:len(s.Replicas)/2] {
			replica.CrashProcess()
		}
		for _, replica := range survivors {
			s.enrollPatients(replica, 1)
			replica.CrashProcess()
			replica.StartProcess()
			s.requireWriteWithin(2*time.Second, replica)
		}
		s.checkHistory(survivors...)
	})
}

func TestDamagedReplicaRejoinsUnderNewRaftID(t *testing.T) {
	for name, damage := range map[string]func(*replicasim.Replica, replicasim.DiskImage){
		"empty":           func(replica *replicasim.Replica, _ replicasim.DiskImage) { replica.WipeDisk() },
		"corrupt":         func(replica *replicasim.Replica, _ replicasim.DiskImage) { replica.CorruptLog() },
		"restored files":  (*replicasim.Replica).RestoreFiles,
		"restored volume": (*replicasim.Replica).RestoreVolume,
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
				target, other := s.Replicas[0], s.Replicas[1]
				image, previousID := target.CopyDisk(), target.GetStatus().Member.RaftId
				s.enrollPatients(other, 200)
				s.RunFor(time.Second)
				damage(target, image)
				target.ModelsMissing = true
				target.StartProcess()
				s.enrollPatients(target, 1)
				s.RunFor(2 * time.Second)
				require.NotEqual(t, previousID, target.GetStatus().Member.RaftId)
				require.False(t, target.GetStatus().Member.Voter, "promoted before its models were repaired")
				target.ModelsMissing = false
				s.waitUntilHealthy()
				s.checkHistory(s.Replicas...)
			})
		})
	}
}

// A and B commit a write while C is cut off. A dies, and B returns from an older copy.
func TestRolledBackReplicaDoesNotLoseWrite(t *testing.T) {
	type restoreFunc func(s *simulation, b, c *replicasim.Replica, image replicasim.DiskImage)
	for name, restore := range map[string]restoreFunc{
		"file metadata shows the copy": func(_ *simulation, b, _ *replicasim.Replica, image replicasim.DiskImage) {
			b.RestoreFiles(image)
		},
		"the evidence survives another restart": func(s *simulation, b, _ *replicasim.Replica, image replicasim.DiskImage) {
			b.RestoreFiles(image)
			b.StartProcess()
			s.RunFor(time.Second)
			b.CrashProcess()
		},
		"a peer remembers the longer log": func(s *simulation, b, c *replicasim.Replica, image replicasim.DiskImage) {
			s.Network.UnblockLinks()
			s.Network.BlockLink(c.Name, b.Name)
			s.RunFor(time.Second)
			b.RestoreVolume(image)
		},
		"an aggregator remembers the position": func(s *simulation, b, c *replicasim.Replica, image replicasim.DiskImage) {
			b.RestoreVolume(image)
			c.SubmitRequest(newHeartbeat(&v1.HeartbeatRequest{KnownPosition: s.maxPosition}), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
				replicas := s.listByRole()
				a, b, c := replicas[0], replicas[1], replicas[2]
				s.enrollPatients(a, 3)
				s.RunFor(time.Second)
				image := b.CopyDisk()
				s.IsolateReplica(c)
				s.enrollPatients(b, 1)
				s.RunFor(time.Second)
				a.CrashProcess()
				restore(s, b, c, image)
				s.Network.UnblockLinks()
				b.StartProcess()
				s.requireNoWrite(b, c)
				a.StartProcess()
				s.enrollPatients(c, 1)
				s.waitUntilHealthy()
				s.checkHistory(s.Replicas...)
			})
		})
	}
}

func TestColdStartElectsBestLogDespiteCopiedFiles(t *testing.T) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		a, b, c := replicas[0], replicas[1], replicas[2]
		image := b.CopyDisk()
		s.IsolateReplica(c)
		s.enrollPatients(a, 1)
		a.RestoreFiles(a.CopyDisk())
		b.RestoreFiles(image)
		c.RestoreFiles(c.CopyDisk())
		s.Network.UnblockLinks()
		for _, replica := range s.Replicas {
			replica.StartProcess()
		}
		s.enrollPatients(b, 1)
		s.checkHistory(s.Replicas...)
	})
}

func TestEmptyMajorityNeverStartsNewHistory(t *testing.T) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		s.enrollPatients(s.Replicas[0], 1)
		for _, replica := range s.Replicas[1:] {
			replica.WipeDisk()
			replica.StartProcess()
		}
		s.requireNoWrite(s.Replicas...)
	})
}

// Three of five commit a write while two are cut off. The leader dies, and the other two return from older copies.
func TestTwoRolledBackReplicasOfFiveDoNotLoseWrite(t *testing.T) {
	forEachSeed(t, []int{5}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		s.enrollPatients(replicas[0], 3)
		s.RunFor(time.Second)
		images := []replicasim.DiskImage{replicas[1].CopyDisk(), replicas[2].CopyDisk()}
		s.IsolateReplica(replicas[3])
		s.IsolateReplica(replicas[4])
		s.enrollPatients(replicas[1], 1)
		replicas[0].CrashProcess()
		for i, image := range images {
			replicas[1+i].RestoreFiles(image)
			replicas[1+i].StartProcess()
		}
		s.Network.UnblockLinks()
		s.requireNoWrite(replicas[1:]...)
		replicas[0].StartProcess()
		s.waitUntilHealthy()
		s.checkHistory(s.Replicas...)
	})
}

func TestWritesResumeAfterCrashOfMajority(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		majority, minority := replicas[:len(replicas)/2+1], replicas[len(replicas)/2+1:]
		s.enrollPatients(minority[0], 50)
		for _, replica := range majority {
			replica.CrashProcess()
		}
		s.requireNoWrite(minority...)
		// One follower completes a majority. The former leader stays down.
		majority[1].StartProcess()
		s.requireWriteWithin(2*time.Second, minority[0])
		s.checkHistory(append(minority, majority[1])...)
	})
}

// startAsLearner wipes replica, which then stays a learner until ModelsMissing is cleared.
func (s *simulation) startAsLearner(replica *replicasim.Replica) {
	replica.WipeDisk()
	replica.ModelsMissing = true
	replica.StartProcess()
	s.enrollPatients(replica, 1)
}

func TestCopiedReplicaBesideLearnerDoesNotLowerQuorum(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		learner, copied := replicas[len(replicas)-1], replicas[len(replicas)-2]
		s.startAsLearner(learner)
		copied.RestoreFiles(copied.CopyDisk())
		copied.ModelsMissing = true
		copied.StartProcess()
		s.RunFor(5 * time.Second)
		s.enrollPatients(replicas[0], 1)
		for _, replica := range replicas[len(replicas)/2:] {
			s.IsolateReplica(replica)
		}
		s.requireNoWrite(replicas...)
		s.Network.UnblockLinks()
		learner.ModelsMissing, copied.ModelsMissing = false, false
		s.waitUntilHealthy()
		s.checkHistory(s.Replicas...)
	})
}

func TestRemovalBesideLearnerDoesNotLowerQuorum(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
		replicas := s.listByRole()
		s.startAsLearner(replicas[1])
		require.Contains(t, s.callReplica(replicas[0], newRemoval(replicas[2].Name)).Refusal, "fewer than a majority")
		replicas[1].ModelsMissing = false
		s.waitUntilHealthy()
		s.RunFor(time.Second)
		require.Empty(t, s.callReplica(replicas[0], newRemoval(replicas[2].Name)).Refusal)
	})
}

// With two voters every write is on both, so the loss of one loses nothing.
func TestVoterWipedBesideLearnerRecovers(t *testing.T) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		s.startAsLearner(replicas[2])
		replicas[0].WipeDisk()
		replicas[0].StartProcess()
		s.IsolateReplica(replicas[2])
		s.requireNoWrite(replicas...)
		s.Network.UnblockLinks()
		s.enrollPatients(replicas[0], 1)
		replicas[2].ModelsMissing = false
		s.waitUntilHealthy()
		s.checkHistory(s.Replicas...)
	})
}

func TestReclaimedRaftIDDoesNotCountAsLog(t *testing.T) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		s.startAsLearner(replicas[2])
		replicas[0].WipeDisk()
		replicas[0].StartProcess()
		s.waitUntil(requestTimeout, func() bool { return replicas[0].GetStatus().Member.RaftId != 0 })
		replicas[1].WipeDisk()
		replicas[1].StartProcess()
		s.requireNoWrite(replicas...)
	})
}

// The copy acknowledges its own replacement, and then has the only log with the last write.
func TestLearnerSuppliesEntriesThatTheVotersLack(t *testing.T) {
	t.Run("leader rolled back", func(t *testing.T) { runReplacementWithoutOtherVoter(t, (*replicasim.Replica).RestoreFiles) })
	t.Run("leader wiped", func(t *testing.T) {
		runReplacementWithoutOtherVoter(t, func(leader *replicasim.Replica, _ replicasim.DiskImage) { leader.WipeDisk() })
	})
}

func TestVotersThatLackCommittedEntriesWaitForTheLearnersSnapshot(t *testing.T) {
	runReplacementWithSnapshotDelay(t, 5*time.Second, (*replicasim.Replica).RestoreFiles)
}

func runReplacementWithoutOtherVoter(t *testing.T, damageLeader func(*replicasim.Replica, replicasim.DiskImage)) {
	runReplacementWithSnapshotDelay(t, 0, damageLeader)
}

func runReplacementWithSnapshotDelay(t *testing.T, snapshotDelay time.Duration, damageLeader func(*replicasim.Replica, replicasim.DiskImage)) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		leader, copied, behind := replicas[0], replicas[1], replicas[2]
		s.IsolateReplica(behind)
		leaderImage := leader.CopyDisk()
		s.enrollPatients(leader, 3)
		copied.RestoreFiles(copied.CopyDisk())
		copied.StartProcess()
		s.RunFor(3 * time.Second)
		behind.MinDiskLatency = time.Hour
		image := behind.CopyDisk()
		s.Network.UnblockLinks()
		s.waitUntilLearnerIsAdmitted(leader)
		s.RunFor(100 * time.Millisecond)
		for _, voter := range []*replicasim.Replica{leader, behind} {
			voter.RefusesSnapshots = true
			s.ScheduleAction(snapshotDelay, func() { voter.RefusesSnapshots = false })
		}
		damageLeader(leader, leaderImage)
		leader.StartProcess()
		behind.RestoreVolume(image)
		behind.MinDiskLatency = 0
		behind.StartProcess()
		s.waitUntilHealthy()
		s.checkHistory(s.Replicas...)
	})
}

// The leader admits a learner, and loses its disk before the other voter stores that the change is committed.
func TestLearnerRemembersTheMembershipThatAdmittedIt(t *testing.T) {
	t.Run("running", func(t *testing.T) { runAdmissionWithLostLeader(t, func(*replicasim.Replica) {}) })
	t.Run("restarted", func(t *testing.T) { runAdmissionWithLostLeader(t, (*replicasim.Replica).CrashProcess) })
}

func runAdmissionWithLostLeader(t *testing.T, stopLearner func(*replicasim.Replica)) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		leader, copied, other := replicas[0], replicas[1], replicas[2]
		s.enrollPatients(leader, 3)
		s.RunFor(time.Second)
		previousID := copied.GetStatus().Member.RaftId
		copied.RestoreFiles(copied.CopyDisk())
		copied.StartProcess()
		s.waitUntilLearnerIsAdmitted(leader)
		other.CrashProcess()
		s.waitUntil(requestTimeout, func() bool { return copied.GetStatus().Member.RaftId != previousID })
		leader.WipeDisk()
		s.RunFor(100 * time.Millisecond)
		stopLearner(copied)
		for _, replica := range replicas {
			replica.StartProcess()
		}
		s.waitUntilHealthy()
		s.checkHistory(s.Replicas...)
	})
}

func (s *simulation) waitUntilLearnerIsAdmitted(leader *replicasim.Replica) {
	s.waitUntil(requestTimeout, func() bool {
		return slices.ContainsFunc(leader.GetLedger().GetState().Membership.Members, func(member *v1.Member) bool { return !member.Voter })
	})
}
