package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestCancellationOfAnInvitationIsStoredAndPrecedesARedemptionInFlight(t *testing.T) {
	s := newScript(t)
	enrolled, _ := GetPatient(s.newWrite(t, 0, privateStudy, nil, 0).command)
	invited := protocol.NewInvitedID()
	cancellation := &fedfencev1.CancelInvitations{PatientIds: [][]byte{enrolled[:], invited[:]}}
	require.Nil(t, s.applyAfterRestore("registrar", &fedfencev1.Command{Kind: &fedfencev1.Command_CancelInvitations{CancelInvitations: cancellation}}).GetRejection())
	// This reloads the ledger from its rows.
	s.restoreLedger(&fedfencev1.Restore{LogComplete: true, Witnesses: []string{"aggregator-0"}})
	require.Zero(t, s.ledger.CountClosures(enrolled))
	redeemCode := func(cancellationCount uint32) *fedfencev1.Rejection {
		results, err := s.ledger.applyOffline(0, 0, &fedfencev1.Command{
			Actor: "registrar", Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: invited[:], PublicKey: s.key}},
			CodeConditions: &fedfencev1.CodeConditions{ExpiryMs: 1 << 50, ClosureCount: cancellationCount},
		})
		require.NoError(t, err)
		return results[0].GetRejection()
	}
	require.Equal(t, reasonCodeCancelled, redeemCode(0).GetReason())
	require.Nil(t, redeemCode(1))
}

func TestCancellationIgnoresAnInvitationThatWasCancelledAfterItsReadPosition(t *testing.T) {
	s, invited := newScript(t), protocol.NewInvitedID()
	cancelInvitation := func(readPosition uint64) uint32 {
		cancellation := &fedfencev1.CancelInvitations{PatientIds: [][]byte{invited[:]}, ReadPosition: readPosition}
		require.Nil(t, s.applyAfterRestore("registrar", &fedfencev1.Command{Kind: &fedfencev1.Command_CancelInvitations{CancelInvitations: cancellation}}).GetRejection())
		return s.ledger.CountClosures(invited)
	}
	firstPosition := s.ledger.GetState().Position
	require.EqualValues(t, 1, cancelInvitation(firstPosition))
	secondPosition := s.ledger.GetState().Position
	require.EqualValues(t, 1, cancelInvitation(firstPosition))
	// This reloads the ledger from its rows.
	s.restoreLedger(&fedfencev1.Restore{LogComplete: true, Witnesses: []string{"aggregator-0"}})
	require.EqualValues(t, 1, cancelInvitation(secondPosition-1))
	require.EqualValues(t, 2, cancelInvitation(secondPosition))
}
