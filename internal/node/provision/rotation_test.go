package provision

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestRenewedNodeAdoptsASecretFromBeforeItsRenewals(t *testing.T) {
	directory := createCluster(t)
	rotation, err := PrepareRotation(directory, nil, pki.RoleLedger, "")
	require.NoError(t, err)
	for range 2 {
		_, err := RenewCredential(directory, filepath.Join(GetNodePath(directory, "ledger-2"), node.CredentialFileName), pki.GetDefaultExpiry())
		require.NoError(t, err)
	}
	config, err := node.LoadConfig(GetNodePath(directory, "ledger-2"))
	require.NoError(t, err)
	config.ApplyTrust(&fedfencev1.NodeTrust{Position: 1, Rotations: []*fedfencev1.RotateSecret{rotation.Command}})
	require.Equal(t, *rotation.secret, config.GetSecrets().RoleSecret)
}

func TestRotationReportsAnExpiredCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := createCluster(t)
		path := filepath.Join(GetNodePath(directory, "aggregator-0"), node.CredentialFileName)
		certificate, err := RenewCredential(directory, path, time.Now().Add(time.Hour))
		require.NoError(t, err)
		time.Sleep(2 * time.Hour)
		rotation, err := PrepareRotation(directory, nil, pki.RoleAggregator, "")
		require.NoError(t, err)
		require.ErrorContains(t, rotation.CheckRecipient("aggregator-0", certificate.SerialNumber.Bytes()), "fedfence credential renew")
		require.ErrorContains(t, rotation.CheckRecipient("aggregator-0", []byte{1}), "that renewed it")
		require.NoError(t, rotation.CheckRecipient("aggregator-0", nil))

		time.Sleep(time.Until(pki.GetDefaultExpiry()))
		rotation, err = PrepareRotation(directory, nil, pki.RoleAggregator, "")
		require.NoError(t, err)
		require.ErrorContains(t, rotation.CheckRecipient("aggregator-0", nil), "fedfence credential renew")
		require.ErrorContains(t, rotation.CheckRecipient("aggregator-9", nil), "that added it")
	})
}
