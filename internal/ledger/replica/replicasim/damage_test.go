package replicasim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/core"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
)

func TestDamagedMajorityDiscardsItsDataInTurn(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(t *testing.T, s *simulation) {
		replicas := s.listByRole()
		s.enrollPatients(replicas[0], 20)
		damaged := slices.Clone(replicas[:len(replicas)-1])
		for _, replica := range damaged {
			replica.ReportDamage()
			s.RunFor(s.DrawDuration(time.Second))
		}
		for len(damaged) > 0 {
			var index int
			s.waitUntil(time.Minute, func() bool {
				index = slices.IndexFunc(damaged, (*replicasim.Replica).CanDiscardData)
				return index >= 0
			})
			require.Equal(t, -1, slices.Index(damaged, s.FindLeader()), "a damaged replica leads")
			damaged[index].WipeDisk()
			damaged[index].StartProcess()
			damaged = slices.Delete(damaged, index, index+1)
		}
		s.waitUntilHealthy()
		s.enrollPatients(replicas[0], 1)
		s.checkHistory(s.Replicas...)
	})
}

func TestDamagedReplicaKeepsItsDataWhileTheMajorityNeedsIt(t *testing.T) {
	forEachSeed(t, []int{1, 3}, func(t *testing.T, s *simulation) {
		if len(s.Replicas) > 1 {
			s.Replicas[1].CrashProcess()
		}
		s.Replicas[0].ReportDamage()
		s.RunFor(20 * time.Second)
		require.False(t, s.Replicas[0].CanDiscardData())
		s.enrollPatients(s.Replicas[0], 1)
	})
}

func TestDamagedReplicaKeepsItsDataBesideAStalledDisk(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		replicas := s.listByRole()
		damaged, stalled := replicas[1], replicas[2]
		stalled.DiskStalled = true
		damaged.ReportDamage()
		for range 400 {
			s.RunFor(core.TickInterval)
			require.False(t, damaged.CanDiscardData())
		}
		s.enrollPatients(damaged, 1)
		stalled.DiskStalled = false
		s.waitUntil(time.Minute, damaged.CanDiscardData)
	})
}
