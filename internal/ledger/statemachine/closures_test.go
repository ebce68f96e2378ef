package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestClosureNeedsClusterVersion2AndRejectsOnlyGrants(t *testing.T) {
	m, valid := newRejectionMachine(t)
	defer func() { require.NoError(t, m.ledger.Close()) }()
	patient, _ := GetPatient(valid["grant"])
	closure := valid["registrar revoke"]
	closure.GetRegistrarRevoke().PatientId, closure.GetRegistrarRevoke().ClosesAccount = patient[:], true
	require.Equal(t, reasonClusterVersion, m.ledger.CheckProposal(closure).GetReason())
	_, err := m.ledger.ApplyEntry(Entry{Index: m.ledger.GetState().AppliedIndex + 1, ClusterVersion: signedTermsVersion})
	require.NoError(t, err)

	require.Len(t, m.applyCommand(t, closure, true).GetRecord().GetEnded(), 1)
	require.Equal(t, reasonAccountClosed, m.applyCommand(t, valid["grant"], true).GetRejection().GetReason())
	require.Nil(t, m.applyCommand(t, valid["revoke"], true).GetRejection())
}

func TestCodeConditionsAreCheckedAgainstTheStoredClosuresAndLedgerTime(t *testing.T) {
	s := newScript(t)
	patient := protocol.PatientID{0}
	redeemCode := func(closureCount uint32, expiryMs int64) fedfencev1.RejectionReason {
		command := s.newRotation(0).command
		command.GetRotateKey().KeyGeneration, command.CodeConditions = 2, &fedfencev1.CodeConditions{ExpiryMs: expiryMs, ClosureCount: closureCount}
		return s.applyCommand(t, command, true).GetRejection().GetReason()
	}
	for closureCount := range uint32(2) {
		s.commitOperation(s.newRequest(0, &fedfencev1.Command{Kind: &fedfencev1.Command_RegistrarRevoke{
			RegistrarRevoke: &fedfencev1.RegistrarRevoke{PatientId: patient[:], ClosesAccount: true},
		}}))
		s.restartLedger()
		require.Equal(t, reasonCodeCancelled, redeemCode(closureCount, s.timeMs+1))
	}
	require.Equal(t, reasonRequestExpired, redeemCode(2, s.timeMs))
	require.Zero(t, redeemCode(2, s.timeMs+1))
}
