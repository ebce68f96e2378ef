package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newRotation(generation uint32, recipient, revokedName string) *fedfencev1.Command {
	return &fedfencev1.Command{Kind: &fedfencev1.Command_RotateSecret{RotateSecret: &fedfencev1.RotateSecret{
		Role: aggregatorRole, Generation: generation,
		SealedSecrets: []*fedfencev1.SealedSecret{{NodeName: recipient}}, Revocation: &fedfencev1.NodeRevocation{Name: revokedName},
	}}}
}

func TestRevokedNodeNeitherCoordinatesNorGetsALaterSecret(t *testing.T) {
	s := newScript(t)
	getRejection := func(command *fedfencev1.Command) string {
		requestID := protocol.NewID()
		command.RequestId, command.Actor = requestID[:], "stolen"
		results, err := s.ledger.ApplyEntry(Entry{
			Index: s.ledger.GetState().AppliedIndex + 1, Commands: []*fedfencev1.Command{command},
			Membership: &fedfencev1.Membership{Members: []*fedfencev1.Member{{Name: "voter", Voter: true}}},
		})
		require.NoError(t, err)
		return results[0].GetRejection().GetMessage()
	}
	require.Contains(t, getRejection(newRotation(1, "stolen", "stolen")), "which is revoked")
	require.Contains(t, getRejection(newRotation(1, "other", "voter")), "remove it from the members first")
	require.Empty(t, getRejection(newRotation(1, "other", "stolen")))

	require.NoError(t, s.ledger.Close())
	s.openLedger(t)
	require.Contains(t, getRejection(newRotation(1, "other", "third")), "the next one is 2")
	require.Contains(t, getRejection(newRotation(2, "stolen", "third")), "which is revoked")
	abort := &fedfencev1.Command_AbortRound{AbortRound: &fedfencev1.AbortRound{StudyId: privateStudy, Reason: "reason"}}
	require.Equal(t, "node stolen is revoked", getRejection(&fedfencev1.Command{Kind: abort}))
}
