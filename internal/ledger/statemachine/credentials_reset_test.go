package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestRestoreForgetsTheCertificatesOfTheOldAuthority(t *testing.T) {
	s := newScript(t)
	isOwnerRevoked := func() bool {
		study, err := s.ledger.GetStudy(privateStudy)
		require.NoError(t, err)
		return study.GetOwnerRevoked()
	}
	revocation := s.newOwnerRevocation()
	revocation.command.GetRevokeCredential().Holder = "operator/operator"
	s.requireAccepted(revocation)
	s.requireAccepted(s.newRegistration(newOwnerCredential(1, 1<<40)))
	require.NoError(t, s.ledger.AppendRestore(protocol.ClusterID{1}, new(fedfencev1.Restore)))
	require.NoError(t, s.ledger.Close())
	s.openLedger(t)
	require.False(t, s.ledger.IsCredentialRevoked(&fedfencev1.Credential{SerialNumber: []byte{9}, Holder: "operator/operator"}))
	require.False(t, isOwnerRevoked())

	s.applyUnmodeled(s.newRegistration(newOwnerCredential(2, 1<<40)), s.newOwnerRevocation(2))
	require.True(t, isOwnerRevoked())
	require.NoError(t, s.ledger.AppendRestore(protocol.ClusterID{2}, new(fedfencev1.Restore)))
	require.True(t, isOwnerRevoked(), "a restore must not resume the studies of a revoked owner")
}

func TestOwnersExpiryOutlastsRestoresUntilANewCertificateIsRegistered(t *testing.T) {
	s := newScript(t)
	requireExpiry := func(expectedMs int64) {
		study, err := s.ledger.GetStudy(privateStudy)
		require.NoError(t, err)
		require.Equal(t, expectedMs, study.GetOwnerExpiryMs())
	}
	s.requireAccepted(s.newRegistration(newOwnerCredential(1, 1<<40)))
	for _, cluster := range []protocol.ClusterID{{1}, {2}} {
		require.NoError(t, s.ledger.AppendRestore(cluster, new(fedfencev1.Restore)))
		require.NoError(t, s.ledger.Close())
		s.openLedger(t)
		requireExpiry(1 << 40)
	}
	s.applyUnmodeled(s.newRegistration(newOwnerCredential(2, 1<<39)))
	requireExpiry(1 << 39)
}
