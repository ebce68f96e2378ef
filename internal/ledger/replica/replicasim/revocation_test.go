package replicasim_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func (s *simulation) newOperatorCommand(command *v1.Command) *v1.Command {
	requestID := s.newID()
	command.RequestId, command.Actor = requestID[:], "operator"
	return command
}

func TestRevokedGatewayGetsNothingThroughARelay(t *testing.T) {
	for _, isRemoved := range []bool{false, true} {
		forEachSeed(t, []int{3}, func(t *testing.T, s *simulation) {
			voters, gateway := s.listByRole(), s.addGateway()
			s.waitUntilServing(gateway)
			// A replica that is no member never learns of a revocation.
			s.AddReplica().StartProcess()
			s.commitCommand(voters[0], s.newOperatorCommand(&v1.Command{Kind: &v1.Command_RotateSecret{RotateSecret: &v1.RotateSecret{
				Role: "aggregator", Generation: 1, SealedSecrets: []*v1.SealedSecret{{NodeName: "other"}}, Revocation: &v1.NodeRevocation{Name: gateway.Name},
			}}}))
			for _, voter := range voters {
				s.Network.BlockLink(gateway.Name, voter.Name)
				s.Network.BlockLink(voter.Name, gateway.Name)
			}
			if isRemoved {
				require.Empty(t, s.callReplica(voters[0], newRemoval(gateway.Name)).GetRefusal())
			}
			record := s.commitCommand(voters[0], s.newEnrollment(s.newID()))
			s.RunFor(20 * time.Second)
			require.Less(t, gateway.GetLedger().GetState().Position, record.GetPosition())
			require.Equal(t, isRemoved, len(voters[0].GetLedger().GetState().Membership.GetMembers()) == len(voters))
		})
	}
}

func TestMembershipChangeDoesNotFollowTheRevocationOfItsCredential(t *testing.T) {
	forEachSeed(t, []int{5}, func(t *testing.T, s *simulation) {
		replicas, credential := s.listByRole(), &v1.Credential{SerialNumber: []byte{1}, Holder: "operator/stolen", ExpiryMs: 1 << 50}
		s.enrollPatients(replicas[0], 1)
		s.RunFor(time.Second)
		// The revocation is in the leader's log, but not yet applied, when the removal arrives.
		s.startWrite(replicas[0], s.newOperatorCommand(&v1.Command{Kind: &v1.Command_RevokeCredential{RevokeCredential: &v1.RevokeCredential{Holder: credential.Holder}}}))
		addition := &peerv1.Request{Kind: &peerv1.Request_AddMember{AddMember: &v1.Member{Name: "added", Address: "added:1"}}}
		for _, request := range []*peerv1.Request{newRemoval(replicas[1].Name), newRemoval(replicas[0].Name), addition} {
			request.Credential = credential
			require.Contains(t, s.callReplica(replicas[0], request).GetRefusal(), "is revoked")
		}
		require.Equal(t, replicas[0], s.FindLeader())
	})
}

func TestRoundCommandsDoNotStarveAMembershipChange(t *testing.T) {
	forEachSeed(t, []int{5}, func(t *testing.T, s *simulation) {
		replicas := s.listByRole()
		for _, replica := range replicas {
			replica.MinDiskLatency = 100 * time.Millisecond
		}
		for delay := time.Duration(0); delay < 10*time.Second; delay += 20 * time.Millisecond {
			s.ScheduleAction(delay, func() {
				command := s.newOperatorCommand(&v1.Command{Kind: &v1.Command_OpenRound{OpenRound: &v1.OpenRound{StudyId: 1}}})
				replicas[0].ProposeCommands([]*v1.Command{command}, func([]*v1.Result) {})
			})
		}
		s.RunFor(time.Second)
		removal, start := newRemoval(replicas[1].Name), s.GetElapsedTime()
		removal.Credential = &v1.Credential{SerialNumber: []byte{1}, Holder: "operator/valid", ExpiryMs: 1 << 50}
		require.Empty(t, s.callReplica(replicas[0], removal).GetRefusal())
		require.Less(t, s.GetElapsedTime()-start, 5*time.Second)
	})
}
