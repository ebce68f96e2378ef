package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func TestStartRefusesADamagedSecret(t *testing.T) {
	directory := provision.GetNodePath(nodetest.NewCluster(t, 1, 1).Directory, "ledger-0")
	settings, err := node.LoadSettings(directory)
	require.NoError(t, err)
	// startWithChange changes node.json as damage or an earlier release does, without its checksum.
	startWithChange := func(secretMask byte, generationMask uint32) error {
		settings.Secret[0] ^= secretMask
		settings.SecretGeneration ^= generationMask
		require.NoError(t, jsonfile.WriteValue(filepath.Join(directory, node.SettingsFileName), settings, 0o600))
		set := pflag.NewFlagSet("", pflag.ContinueOnError)
		flags := node.AddFlags(set, pki.RoleLedger)
		require.NoError(t, set.Parse([]string{"--node", directory}))
		_, err := flags.LoadConfig()
		return err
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
