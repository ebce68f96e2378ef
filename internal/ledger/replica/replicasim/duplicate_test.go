package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Each command is rejected because its patient is unknown, and would be accepted a moment later.
func TestRejectedCommandIsNotCommittedByItsDuplicate(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		const patientCount = 30
		s.Network.DuplicateProbability, s.Network.LossProbability = 0.5, 0.1
		follower := s.listByRole()[1]
		for i := range patientCount {
			patient := s.newID()
			result := s.startWrite(follower, s.newRegistrarRevocation(patient))
			if leader := s.FindLeader(); i%10 == 9 && leader != nil {
				leader.PauseProcess(time.Second)
			}
			s.waitUntil(recoveryTimeout, result.isAnswered)
			require.NotNil(t, result.Rejection)
			s.waitUntil(recoveryTimeout, s.startWrite(follower, s.newEnrollment(patient)).isAnswered)
		}
		s.RunFor(5 * time.Second)
		require.EqualValues(t, patientCount, follower.GetStatus().Position)
	})
}

// The follower sends no later request, so only the leader's memory of the rejection stops the copy.
func TestLeaderRepeatsARejectionThatItsSenderHasNotSettled(t *testing.T) {
	forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
		const patientCount = 10
		s.Network.DuplicateProbability = 1
		replicas := s.listByRole()
		for range patientCount {
			patient := s.newID()
			result := s.startWrite(replicas[1], s.newRegistrarRevocation(patient))
			s.waitUntil(recoveryTimeout, result.isAnswered)
			require.NotNil(t, result.Rejection)
			s.waitUntil(recoveryTimeout, s.startWrite(replicas[0], s.newEnrollment(patient)).isAnswered)
			s.RunFor(2 * time.Second)
		}
		require.EqualValues(t, patientCount, replicas[0].GetStatus().Position)
	})
}

func (s *simulation) newRegistrarRevocation(patient protocol.PatientID) *v1.Command {
	requestID := s.newID()
	return &v1.Command{RequestId: requestID[:], Actor: "registrar", Kind: &v1.Command_RegistrarRevoke{
		RegistrarRevoke: &v1.RegistrarRevoke{PatientId: patient[:]},
	}}
}
