package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func loadConfigAtStart(t *testing.T, role pki.Role, directory string) error {
	set := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags := node.AddFlags(set, role)
	require.NoError(t, set.Parse([]string{"--node", directory}))
	_, err := flags.LoadConfig()
	return err
}

func TestLedgerRefusesADamagedInitialSecret(t *testing.T) {
	directory := provision.GetNodePath(nodetest.NewCluster(t, 1, 1).Directory, "ledger-0")
	damageSecret(t, directory)
	require.ErrorContains(t, loadConfigAtStart(t, pki.RoleLedger, directory), node.ChecksumFileName)
}

func TestStartRefusesADamagedSecret(t *testing.T) {
	directory := provision.GetNodePath(nodetest.NewCluster(t, 1, 1).Directory, "aggregator-0")
	settings, err := node.LoadSettings(directory)
	require.NoError(t, err)
	// startWithChange changes node.json as damage or an earlier release does, without its checksum.
	startWithChange := func(secretMask byte, generationMask uint32) error {
		settings.Secret[0] ^= secretMask
		settings.SecretGeneration ^= generationMask
		require.NoError(t, jsonfile.WriteValue(filepath.Join(directory, node.SettingsFileName), settings, 0o600))
		return loadConfigAtStart(t, pki.RoleAggregator, directory)
	}
	requireDetection := func() {
		require.ErrorContains(t, startWithChange(1, 0), node.ChecksumFileName)
		require.ErrorContains(t, startWithChange(1, 1), node.ChecksumFileName, "only the generation differs")
		require.NoError(t, startWithChange(0, 1))
	}
	requireDetection()

	require.NoError(t, startWithChange(2, 2), "a rotation")
	requireDetection()

	require.NoError(t, os.Remove(filepath.Join(directory, node.ChecksumFileName)))
	require.NoError(t, startWithChange(0, 0), "the directory of an earlier release")
	requireDetection()
}

func prepareLedgerRotation(t *testing.T, cluster *nodetest.Cluster, previous *fedfencev1.NodeTrust) *fedfencev1.NodeTrust {
	rotation, err := provision.PrepareRotation(cluster.Directory, previous, pki.RoleLedger, "")
	require.NoError(t, err)
	return &fedfencev1.NodeTrust{Position: previous.GetPosition() + 1, Rotations: []*fedfencev1.RotateSecret{rotation.Command}}
}

func loadSettings(t *testing.T, directory string) *node.Settings {
	settings, err := node.LoadSettings(directory)
	require.NoError(t, err)
	return settings
}

func damageSecret(t *testing.T, directory string) {
	settings := loadSettings(t, directory)
	settings.Secret[0] ^= 1
	require.NoError(t, jsonfile.WriteValue(filepath.Join(directory, node.SettingsFileName), settings, 0o600))
}

func TestStartRefusesTheCheckpointKeyOfAnotherGeneration(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1)
	directory := provision.GetNodePath(cluster.Directory, "ledger-0")
	var trust *fedfencev1.NodeTrust
	for range 2 {
		previous := loadSettings(t, directory)
		trust = prepareLedgerRotation(t, cluster, trust)
		cluster.Ledgers[0].ApplyTrust(trust)
		current := loadSettings(t, directory)
		withPreviousKey, withPreviousCertificate := *current, *current
		withPreviousKey.CheckpointSigningKey = previous.CheckpointSigningKey
		withPreviousCertificate.CheckpointCertificate = previous.CheckpointCertificate
		for _, settings := range []*node.Settings{&withPreviousKey, &withPreviousCertificate} {
			require.NoError(t, node.SaveSettings(directory, settings))
			require.ErrorContains(t, loadConfigAtStart(t, pki.RoleLedger, directory), "does not match secret")
			_, err := node.LoadConfig(directory)
			require.NoError(t, err, "a restore must read that directory")
		}
		require.NoError(t, node.SaveSettings(directory, current))
		require.NoError(t, loadConfigAtStart(t, pki.RoleLedger, directory))
	}
}

func TestKnownBugStartAcceptsACheckpointCertificateWithADamagedSignature(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1)
	directory := provision.GetNodePath(cluster.Directory, "ledger-0")
	cluster.Ledgers[0].ApplyTrust(prepareLedgerRotation(t, cluster, nil))
	settings := loadSettings(t, directory)
	settings.CheckpointCertificate[len(settings.CheckpointCertificate)-1] ^= 1
	require.NoError(t, node.SaveSettings(directory, settings))
	require.NoError(t, loadConfigAtStart(t, pki.RoleLedger, directory), "if it is now refused, update secret-repair-keeps-retired-key.md")
}

func TestRotationRepairsOnlyTheSecretThatItReplaces(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1)
	trust := prepareLedgerRotation(t, cluster, nil)
	for _, config := range []*node.Config{cluster.Ledgers[0], cluster.Aggregators[0]} {
		damageSecret(t, provision.GetNodePath(cluster.Directory, config.Name))
		config.ApplyTrust(trust)
	}
	require.Equal(t, cluster.Ledgers[0].GetSecrets().RoleSecret, cluster.LoadNode(t, "ledger-0").GetSecrets().RoleSecret)
	_, err := node.LoadConfig(provision.GetNodePath(cluster.Directory, "aggregator-0"))
	require.ErrorContains(t, err, node.ChecksumFileName)
}

func TestRevocationIsSavedBesideADamagedNodeDirectory(t *testing.T) {
	for _, isParsable := range []bool{true, false} {
		cluster := nodetest.NewCluster(t, 1, 2)
		directory := provision.GetNodePath(cluster.Directory, "ledger-0")
		damageSecret(t, directory)
		if !isParsable {
			require.NoError(t, os.Truncate(filepath.Join(directory, node.SettingsFileName), 1))
		}
		rotation, err := provision.PrepareRotation(cluster.Directory, nil, pki.RoleAggregator, "aggregator-1")
		require.NoError(t, err)
		description := *cluster.Ledgers[0].Cluster
		description.RevokeNode("aggregator-1")
		err = rotation.SaveResult(&description, &fedfencev1.NodeTrust{Revocations: []*fedfencev1.NodeRevocation{rotation.Command.Revocation}})
		require.Equal(t, isParsable, err == nil, "error: %v", err)

		saved, err := protocol.LoadCluster(filepath.Join(cluster.Directory, node.ClusterFileName))
		require.NoError(t, err)
		require.Equal(t, []string{"aggregator-1"}, saved.RevokedNodes)
		require.EqualValues(t, 1, cluster.LoadNode(t, "aggregator-0").GetSecrets().Generation)
		_, err = node.LoadConfig(directory)
		require.Error(t, err, "the damage must remain detectable")
	}
}
