package replicasim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/replica/replicasim"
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
	start := s.Now()
	s.enroll(replica, 1)
	require.LessOrEqual(s.t, s.Now()-start, limit)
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
		s.enroll(replicas[1], 3)
		replicas[0].Crash()
		s.requireWriteWithin(time.Second, replicas[1])
		replicas[0].Start()
		s.requireWriteWithin(300*time.Millisecond, replicas[0])
		s.checkHistory(s.Replicas...)
	})
}

func TestWritesResumeAfterCrashOfAll(t *testing.T) {
	forEachSeed(t, []int{1, 3, 5}, func(_ *testing.T, s *simulation) {
		s.enroll(s.Replicas[0], 200)
		for _, replica := range s.Replicas {
			replica.Crash()
			replica.Start()
		}
		s.requireWriteWithin(time.Second, s.Replicas[0])
		s.checkHistory(s.Replicas...)
	})
}

func TestReplicaRestartsWhileMinorityIsDead(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		s.enroll(s.Replicas[0], 3)
		survivors := s.Replicas[len(s.Replicas)/2:]
		for _, replica := range s.Replicas[:len(s.Replicas)/2] {
			replica.Crash()
		}
		for _, replica := range survivors {
			s.enroll(replica, 1)
			replica.Crash()
			replica.Start()
			s.requireWriteWithin(2*time.Second, replica)
		}
		s.checkHistory(survivors...)
	})
}

func TestDamagedReplicaRejoinsUnderNewRaftID(t *testing.T) {
	for name, damage := range map[string]func(*replicasim.Replica, replicasim.DiskImage){
		"empty":           func(replica *replicasim.Replica, _ replicasim.DiskImage) { replica.Wipe() },
		"corrupt":         func(replica *replicasim.Replica, _ replicasim.DiskImage) { replica.CorruptLog() },
		"restored files":  (*replicasim.Replica).RestoreFiles,
		"restored volume": (*replicasim.Replica).RestoreVolume,
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
				target, other := s.Replicas[0], s.Replicas[1]
				image, previousID := target.CopyDisk(), target.GetStatus().Member.RaftId
				s.enroll(other, 200)
				s.RunFor(time.Second)
				damage(target, image)
				target.ModelsMissing = true
				target.Start()
				s.enroll(target, 1)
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
			b.Start()
			s.RunFor(time.Second)
			b.Crash()
		},
		"a peer remembers the longer log": func(s *simulation, b, c *replicasim.Replica, image replicasim.DiskImage) {
			s.Network.Heal()
			s.Network.Block(c.Name, b.Name)
			s.RunFor(time.Second)
			b.RestoreVolume(image)
		},
		"an aggregator remembers the position": func(s *simulation, b, c *replicasim.Replica, image replicasim.DiskImage) {
			b.RestoreVolume(image)
			c.Submit(newHeartbeat(&v1.HeartbeatRequest{KnownPosition: s.maxPosition}), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
				replicas := s.listByRole()
				a, b, c := replicas[0], replicas[1], replicas[2]
				s.enroll(a, 3)
				s.RunFor(time.Second)
				image := b.CopyDisk()
				s.Isolate(c)
				s.enroll(b, 1)
				s.RunFor(time.Second)
				a.Crash()
				restore(s, b, c, image)
				s.Network.Heal()
				b.Start()
				s.requireNoWrite(b, c)
				a.Start()
				s.enroll(c, 1)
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
		s.Isolate(c)
		s.enroll(a, 1)
		a.RestoreFiles(a.CopyDisk())
		b.RestoreFiles(image)
		c.RestoreFiles(c.CopyDisk())
		s.Network.Heal()
		for _, replica := range s.Replicas {
			replica.Start()
		}
		s.enroll(b, 1)
		s.checkHistory(s.Replicas...)
	})
}

func TestEmptyMajorityNeverStartsNewHistory(t *testing.T) {
	forEachSeed(t, []int{3}, func(_ *testing.T, s *simulation) {
		s.enroll(s.Replicas[0], 1)
		for _, replica := range s.Replicas[1:] {
			replica.Wipe()
			replica.Start()
		}
		s.requireNoWrite(s.Replicas...)
	})
}

// Three of five commit a write while two are cut off. The leader dies, and the other two return from older copies.
func TestTwoRolledBackReplicasOfFiveDoNotLoseWrite(t *testing.T) {
	forEachSeed(t, []int{5}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		s.enroll(replicas[0], 3)
		s.RunFor(time.Second)
		images := []replicasim.DiskImage{replicas[1].CopyDisk(), replicas[2].CopyDisk()}
		s.Isolate(replicas[3])
		s.Isolate(replicas[4])
		s.enroll(replicas[1], 1)
		replicas[0].Crash()
		for i, image := range images {
			replicas[1+i].RestoreFiles(image)
			replicas[1+i].Start()
		}
		s.Network.Heal()
		s.requireNoWrite(replicas[1:]...)
		replicas[0].Start()
		s.waitUntilHealthy()
		s.checkHistory(s.Replicas...)
	})
}

func TestWritesResumeAfterCrashOfMajority(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		replicas := s.listByRole()
		majority, minority := replicas[:len(replicas)/2+1], replicas[len(replicas)/2+1:]
		s.enroll(minority[0], 50)
		for _, replica := range majority {
			replica.Crash()
		}
		s.requireNoWrite(minority...)
		// One follower completes a majority. The former leader stays down.
		majority[1].Start()
		s.requireWriteWithin(2*time.Second, minority[0])
		s.checkHistory(append(minority, majority[1])...)
	})
}
