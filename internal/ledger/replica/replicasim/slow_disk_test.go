package replicasim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
)

// waitForWrite is requireWriteWithin for a limit above requestTimeout.
func (s *simulation) waitForWrite(limit time.Duration, replica *replicasim.Replica) {
	s.t.Helper()
	s.waitUntil(limit, s.startWrite(replica, s.newEnrollment(s.newID())).isAnswered)
}

func (s *simulation) removeMember(replica *replicasim.Replica, name string) (refusal string) {
	s.t.Helper()
	var response *peerv1.Response
	replica.SubmitRequest(newRemoval(name), func(received *peerv1.Response) { response = received })
	s.waitUntil(recoveryTimeout, func() bool { return response != nil })
	return response.Refusal
}

func restartProcess(replica *replicasim.Replica) {
	replica.CrashProcess()
	replica.StartProcess()
}

func TestFollowerRestartsBesideFollowersThatCannotAppend(t *testing.T) {
	for name, injectFault := range map[string]func(*simulation, *replicasim.Replica){
		"stalled disk": func(_ *simulation, follower *replicasim.Replica) { follower.DiskStalled = true },
		"refused snapshot": func(s *simulation, follower *replicasim.Replica) {
			follower.RefusesSnapshots = true
			s.IsolateReplica(follower)
			s.enrollPatients(s.FindLeader(), 500)
			s.Network.UnblockLinks()
			s.RunFor(time.Second)
			require.Zero(s.t, follower.GetStatus().Position/500)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
				replicas := s.listByRole()
				injectFault(s, replicas[2])
				if len(replicas) == 5 {
					replicas[3].CrashProcess()
				}
				s.enrollPatients(replicas[0], 3)
				s.callReplica(replicas[0], newHeartbeat(&v1.HeartbeatRequest{KnownPosition: s.maxPosition}))
				restartProcess(replicas[1])
				s.requireWriteWithin(4*time.Second, replicas[0])
				s.checkHistory(replicas[:2]...)
			})
		})
	}
}

// A and B commit a write while the disk of C is stalled. B then returns from an older copy.
func TestOldCopyBesideStalledFollowerDoesNotCountTowardMajority(t *testing.T) {
	for name, restore := range map[string]func(*replicasim.Replica, replicasim.DiskImage){
		"files": (*replicasim.Replica).RestoreFiles, "volume": (*replicasim.Replica).RestoreVolume,
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
				replicas := s.listByRole()
				a, b, c := replicas[0], replicas[1], replicas[2]
				s.RunFor(time.Second)
				image := b.CopyDisk()
				c.DiskStalled = true
				s.enrollPatients(a, 3)
				s.RunFor(time.Second)
				restore(b, image)
				b.StartProcess()
				require.False(s.t, a.GetStatus().Stalled)
				s.requireNoWrite(a, b, c)
				require.True(s.t, a.GetStatus().Stalled && c.GetStatus().Stalled)
				a.CrashProcess()
				restartProcess(c)
				c.DiskStalled = false
				s.requireNoWrite(b, c)
				a.StartProcess()
				s.waitUntilHealthy()
				s.checkHistory(s.Replicas...)
			})
		})
	}
}

func TestElectionCompletesAtThePaceOfTheSlowestNeededDisk(t *testing.T) {
	for _, latency := range []time.Duration{time.Second, 2 * time.Second, 20 * time.Second} {
		for _, areAllSlow := range []bool{false, true} {
			t.Run(fmt.Sprintf("latency=%v/all=%v", latency, areAllSlow), func(t *testing.T) {
				forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
					replicas := s.listByRole()
					survivors := replicas[len(replicas)/2:]
					for i, replica := range survivors {
						if i == 0 || areAllSlow {
							replica.MinDiskLatency = latency
						}
					}
					for _, replica := range replicas[:len(replicas)/2] {
						replica.CrashProcess()
					}
					s.waitForWrite(2*time.Second+7*latency, survivors[1])
					restartProcess(survivors[1])
					s.waitForWrite(4*time.Second+14*latency, survivors[1])
				})
			})
		}
	}
}

func TestStalledLeaderTriesAnotherSuccessor(t *testing.T) {
	for stalledIndex := 1; stalledIndex < 5; stalledIndex++ {
		forEachSeed(t, []int{5}, func(_ *testing.T, s *simulation) {
			replicas := s.listByRole()
			s.RunFor(time.Second)
			replicas[0].DiskStalled = true
			result := s.startWrite(replicas[0], s.newEnrollment(s.newID()))
			s.RunFor(100 * time.Millisecond)
			replicas[stalledIndex].DiskStalled = true
			s.waitUntil(2*time.Second, result.isAnswered)
		})
	}
}

func TestEntryThatOnlyAStalledLeaderHasInMemoryBlocksNoElection(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		s.enrollPatients(replicas[0], 3)
		replicas[0].DiskStalled = true
		for _, follower := range replicas[1:] {
			restartProcess(follower)
		}
		s.startWrite(replicas[0], s.newEnrollment(s.newID()))
		s.requireWriteWithin(3*time.Second, replicas[1])
		s.checkHistory(replicas[1:]...)
	})
}

func TestEntryThatOnlyAStalledLeaderHasSyncedBlocksNoElection(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		s.enrollPatients(replicas[0], 3)
		for _, follower := range replicas[1:] {
			follower.CrashProcess()
		}
		s.startWrite(replicas[0], s.newEnrollment(s.newID()))
		s.RunFor(2 * time.Second)
		replicas[0].DiskStalled = true
		for _, follower := range replicas[1:] {
			follower.StartProcess()
		}
		s.waitForWrite(5*time.Second, replicas[1])
		s.checkHistory(replicas[1:]...)
	})
}

func TestStalledReplicaGetsNoRepeatedAppends(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		replicas := s.listByRole()
		stalled := replicas[0]
		stalled.DiskStalled = true
		s.enrollPatients(replicas[1], 50)
		s.RunFor(time.Second)
		const readCount, maxBytesPerRead = 500, 200
		stalled.ReceivedRaftBytes = 0
		for range readCount {
			s.startRead(replicas[1])
			s.RunFor(20 * time.Millisecond)
		}
		require.Less(t, stalled.ReceivedRaftBytes, readCount*maxBytesPerRead)
		stalled.DiskStalled = false
		s.checkHistory(s.Replicas...)
	})
}

func TestStalledFollowerQueuesNoRepeatedResponses(t *testing.T) {
	s := newSimulation(t, 1, 3)
	replicas := s.listByRole()
	stalled := replicas[1]
	stalled.DiskStalled = true
	s.enrollPatients(replicas[0], 1)
	s.RunFor(time.Minute)
	stalled.DiskStalled, stalled.SentRaftMessageCount = false, 0
	s.checkHistory(stalled)
	s.RunFor(time.Second)
	require.Less(t, stalled.SentRaftMessageCount, 50)
}

func TestLeaderIsRemovedBesideStalledFollower(t *testing.T) {
	for stalledIndex := 1; stalledIndex < 5; stalledIndex++ {
		forEachSeed(t, []int{5}, func(t *testing.T, s *simulation) {
			replicas := s.listByRole()
			s.RunFor(time.Second)
			replicas[stalledIndex].DiskStalled = true
			healthy := replicas[stalledIndex%4+1]
			require.Empty(t, s.removeMember(healthy, replicas[0].Name))
			s.requireWriteWithin(100*time.Millisecond, healthy)
		})
	}
}

func TestRemovalDoesNotCountStalledVoter(t *testing.T) {
	for removedIndex := range 2 {
		forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
			replicas := s.listByRole()
			s.RunFor(time.Second)
			replicas[2].DiskStalled = true
			// A removal that waits delays no other change of the members.
			var answeredAt time.Duration
			startTime := s.GetElapsedTime()
			s.ScheduleAction(100*time.Millisecond, func() {
				replicas[0].SubmitRequest(newRemoval("unknown"), func(*peerv1.Response) { answeredAt = s.GetElapsedTime() })
			})
			require.Contains(t, s.removeMember(replicas[0], replicas[removedIndex].Name), "1 voters that store")
			require.InDelta(t, startTime, answeredAt, float64(time.Second))
			s.requireWriteWithin(100*time.Millisecond, replicas[1])
		})
	}
}

// A minority of the disks stays slow or stalled, while the other replicas crash, pause and lose their links.
func TestRandomFaultsBesideSlowDisks(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed, []int{3, 5}[seed%2])
			stopLoad := s.startRandomLoad()
			for range 2 {
				replicas := s.listByRole()
				if s.Random.IntN(2) == 0 {
					s.Random.Shuffle(len(replicas), func(i, j int) { replicas[i], replicas[j] = replicas[j], replicas[i] })
				}
				slow, healthy := replicas[:len(replicas)/2], replicas[len(replicas)/2:]
				for _, replica := range slow {
					replica.DiskStalled, replica.MinDiskLatency = s.Random.IntN(2) == 0, s.DrawDuration(4*time.Second)
					s.RunFor(s.DrawDuration(time.Second))
				}
				for range 3 {
					s.RunWithProcessAndNetworkFaults(s.DrawDuration(3 * time.Second))
					for _, replica := range healthy {
						s.waitForWrite(recoveryTimeout, replica)
					}
				}
				for _, replica := range slow {
					replica.DiskStalled, replica.MinDiskLatency = false, 0
				}
				s.RunFor(4 * time.Second)
				s.waitUntilHealthy()
			}
			stopLoad()
			s.checkHistory(s.Replicas...)
		})
	}
}

func TestSlowLearnerIsPromotedWhileWritesContinue(t *testing.T) {
	for _, latency := range []time.Duration{80 * time.Millisecond, time.Second} {
		forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
			replicas := s.listByRole()
			learner := replicas[1]
			learner.WipeDisk()
			learner.MinDiskLatency, learner.ModelsMissing = latency, true
			learner.StartProcess()
			s.waitUntil(recoveryTimeout, func() bool { return learner.GetStatus().Serving })
			for i := range 200 {
				learner.ModelsMissing = i < 50
				s.startWrite(replicas[0], s.newEnrollment(s.newID()))
				s.RunFor(20 * time.Millisecond)
			}
			require.True(s.t, learner.GetStatus().Member.Voter)
		})
	}
}

func TestEntryThatOnlyAStalledFollowerHasSyncedBlocksNoElection(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		leader, stalled, others := replicas[0], replicas[1], replicas[2:]
		s.enrollPatients(leader, 3)
		for _, follower := range others {
			follower.CrashProcess()
		}
		// The leader loses power before its own sync of the entry.
		image := leader.CopyDisk()
		s.startWrite(leader, s.newEnrollment(s.newID()))
		s.RunFor(200 * time.Millisecond)
		stalled.DiskStalled = true
		leader.RestoreVolume(image)
		others = append(others, leader)
		for _, replica := range others {
			replica.StartProcess()
		}
		s.waitForWrite(10*time.Second, leader)
		s.checkHistory(others...)
	})
}

func TestOldCopyBesideAStalledFollowerLosesNoAcknowledgedWrite(t *testing.T) {
	for name, restoreDisk := range map[string]func(*replicasim.Replica, replicasim.DiskImage){
		"files": (*replicasim.Replica).RestoreFiles, "volume": (*replicasim.Replica).RestoreVolume,
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
				replicas := s.listByRole()
				leader, stalled, lagging := replicas[0], replicas[1], replicas[2]
				s.enrollPatients(leader, 3)
				lagging.CrashProcess()
				image := leader.CopyDisk()
				s.enrollPatients(leader, 3)
				stalled.DiskStalled = true
				restoreDisk(leader, image)
				leader.StartProcess()
				lagging.StartProcess()
				s.waitForWrite(10*time.Second, lagging)
				s.checkHistory(leader, lagging)
			})
		})
	}
}
