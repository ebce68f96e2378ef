package replicasim_test

import (
	"slices"
	"testing"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
)

func TestMajorityResumesAfterAllLosePowerWithTornWrites(t *testing.T) {
	forEachSeed(t, []int{3, 5}, func(_ *testing.T, s *simulation) {
		for round := range 6 {
			isLoaded := true
			var sendWrites func()
			sendWrites = func() {
				if !isLoaded {
					return
				}
				for i := range 30 {
					s.startWrite(s.Replicas[i%len(s.Replicas)], s.newEnrollment(s.newID()))
				}
				s.ScheduleAction(s.DrawDuration(30*time.Millisecond), sendWrites)
			}
			sendWrites()
			s.RunFor(100 * time.Millisecond)
			survivors := slices.Repeat(s.Replicas, 3)[round:][:len(s.Replicas)/2+1]
			s.waitUntil(recoveryTimeout, func() bool {
				return !slices.ContainsFunc(survivors, func(replica *replicasim.Replica) bool { return !replica.IsWriting() })
			})
			isLoaded = false
			for _, replica := range s.Replicas {
				replica.TearWrite()
			}
			for _, replica := range survivors {
				replica.StartProcess()
			}
			s.requireWriteWithin(2*time.Second, survivors[0])
			s.checkHistory(survivors...)
			for _, replica := range s.Replicas {
				replica.StartProcess()
			}
			s.waitUntilHealthy()
		}
		s.checkHistory(s.Replicas...)
	})
}
