package provision

import (
	"path/filepath"
	"testing"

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
