package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const ownerHolder = "researcher/actor"

func newOwnerCredential(serial byte, expiryMs int64) *fedfencev1.Credential {
	return &fedfencev1.Credential{SerialNumber: []byte{serial}, Holder: ownerHolder, ExpiryMs: expiryMs}
}

// newOwnerRevocation revokes by name if serial is empty.
func (m *machine) newOwnerRevocation(serial ...byte) operation {
	return m.newRequest(0, &fedfencev1.Command{Kind: &fedfencev1.Command_RevokeCredential{RevokeCredential: &fedfencev1.RevokeCredential{SerialNumber: serial, Holder: ownerHolder}}})
}

func (m *machine) newRegistration(credential *fedfencev1.Credential) operation {
	return m.newRequest(0, &fedfencev1.Command{Kind: &fedfencev1.Command_RegisterCredential{RegisterCredential: credential}})
}

func (m *machine) newResumption(credential *fedfencev1.Credential) operation {
	o := m.newStateChange(privateStudy, studyActive, 0)
	o.command.Credential = credential
	return o
}

func TestRevocationByNameCoversUnknownCertificates(t *testing.T) {
	s := newScript(t)
	known, unknown, later := newOwnerCredential(1, 1<<40), newOwnerCredential(2, 1<<40), newOwnerCredential(3, 1<<40)
	s.requireAccepted(s.newResumption(known))
	s.requireAccepted(s.newOwnerRevocation())
	s.requireRejected(s.newResumption(unknown), reasonCredentialRevoked, "serial number 02")
	s.requireRejected(s.newRegistration(known), reasonAlreadyExists, "cannot be undone")
	s.requireRejected(s.newRoundStep(privateStudy), reasonStudyNotActive, "no valid credential")
	s.requireAccepted(s.newRegistration(later))
	s.requireAccepted(s.newRoundStep(privateStudy))

	require.NoError(t, s.ledger.Close())
	s.openLedger(t)
	require.True(t, s.ledger.IsCredentialRevoked(known))
	require.True(t, s.ledger.IsCredentialRevoked(unknown))
	require.False(t, s.ledger.IsCredentialRevoked(later))
	require.False(t, s.ledger.IsCredentialRevoked(&fedfencev1.Credential{SerialNumber: []byte{4}, Holder: "auditor/actor"}))
	list := s.ledger.ListRevokedCredentials(nil, 100)
	require.Equal(t, [][]byte{{1}}, list.SerialNumbers)
	require.Equal(t, [][]byte{{3}}, list.Holders[0].ValidSerialNumbers)
	s.requireAccepted(s.newOwnerRevocation())
	require.True(t, s.ledger.IsCredentialRevoked(later))
}

func TestStudyOpensRoundsWhileItsOwnerHasAValidCredential(t *testing.T) {
	s := newScript(t)
	s.requireAccepted(s.newResumption(newOwnerCredential(1, 1<<40)))
	s.requireAccepted(s.newRegistration(newOwnerCredential(2, 10_000)))
	s.requireAccepted(s.newOwnerRevocation(1))
	s.requireAccepted(s.newPublication(0))
	s.timeMs = 10_000
	s.requireRejected(s.newRoundStep(privateStudy), reasonStudyNotActive, "no valid credential")
	s.requireAccepted(s.newResumption(newOwnerCredential(3, 1<<40)))
	s.requireAccepted(s.newPublication(0))
}

func TestUpgradeStopsTheStudiesOfARevokedOwner(t *testing.T) {
	s := script{newMachine(t), t}
	defer func() { require.NoError(t, s.ledger.Close()) }()
	s.requireAccepted(s.newOwnerRevocation(1))
	s.requireAccepted(s.newRoundStep(1))
	s.upgradeLedger(t)
	s.requireRejected(s.newRoundStep(2), reasonStudyNotActive, "no valid credential")
	s.requireAccepted(s.newResumption(newOwnerCredential(2, 1<<40)))
	s.requireAccepted(s.newRoundStep(2))
}

func TestExpiredCredentialIsRejectedFromClusterVersion3(t *testing.T) {
	for version, isRejected := range map[uint32]bool{signedTermsVersion: false, QuotaClusterVersion: true} {
		s := script{newMachine(t), t}
		_, err := s.ledger.ApplyEntry(Entry{Index: s.ledger.GetState().AppliedIndex + 1, ClusterVersion: version, TimeMs: 10_001, ClockConfirmed: true})
		require.NoError(t, err)
		revocation := s.newOwnerRevocation(2)
		revocation.command.Credential = newOwnerCredential(1, 10_000)
		rejection := s.applyUnmodeled(revocation)[0].GetRejection()
		require.Equal(t, isRejected, rejection.GetReason() == reasonCredentialRevoked, "version %d: %v", version, rejection)
		require.NoError(t, s.ledger.Close())
	}
}
