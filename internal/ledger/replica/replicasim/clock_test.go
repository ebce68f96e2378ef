package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/consent"
)

func TestTwoWrongClocksOfFiveAreOutvotedWhileTwoReplicasRejoin(t *testing.T) {
	const year = 365 * 24 * time.Hour
	forEachSeed(t, []int{5}, func(t *testing.T, s *simulation) {
		// Without their models the wiped replicas stay learners, which leaves three voters.
		for _, replica := range s.Replicas[3:] {
			replica.WipeDisk()
			replica.ModelsMissing = true
			replica.StartProcess()
		}
		s.RunFor(10 * time.Second)
		for _, replica := range s.Replicas[3:] {
			require.False(t, replica.GetStatus().GetMember().GetVoter())
			replica.CrashProcess()
		}
		s.Replicas[0].ClockOffset, s.Replicas[1].ClockOffset = year, year
		s.RunFor(15 * time.Second)
		record := s.commitCommand(s.Replicas[2], s.newEnrollment(s.newID()))
		require.LessOrEqual(t, record.TimeMs, s.GetTrueTimeMs()+consent.MaxClockOffsetMs)
	})
}
