package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"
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
