package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// requireProvisionedNode returns a node's configuration, and checks whether its data directory was bootstrapped.
func requireProvisionedNode(t *testing.T, directory, name string, isBootstrapped bool) *node.Config {
	config, err := node.LoadConfig(provision.GetNodePath(directory, name))
	require.NoError(t, err)
	entries, err := os.ReadDir(config.DataDirectory)
	require.NoError(t, err)
	require.Equal(t, isBootstrapped, len(entries) > 0, name)
	return config
}

func TestInitDefaultsToLoopbackAndAddsEmptyNodes(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	t.Setenv(command.ClusterVariable, directory)
	output, err := executeRootCommand(t, "init")
	require.NoError(t, err)
	require.Contains(t, output, "fedfence up")
	require.Equal(t, "127.0.0.1:7402", requireProvisionedNode(t, directory, "ledger-2", true).Address)
	require.Equal(t, "127.0.0.1:7408", requireProvisionedNode(t, directory, "aggregator-2", false).PeerAddress)
	_, err = executeRootCommand(t, "init")
	require.ErrorContains(t, err, "is not empty")

	for _, role := range []string{"ledger", "aggregator"} {
		output, err = executeRootCommand(t, "init", "add", role, "--json")
		require.NoError(t, err)
		require.Contains(t, output, `"address": "`+requireProvisionedNode(t, directory, role+"-3", false).Address+`"`)
	}
	_, err = executeRootCommand(t, "init", "add", "patient")
	require.ErrorContains(t, err, "expected ledger, gateway or aggregator")
}

func TestInitWithExplicitAddresses(t *testing.T) {
	directory := t.TempDir()
	t.Setenv(command.ClusterVariable, directory)
	_, err := executeRootCommand(t, "init", "--ledger-address", "a.test:1", "--ledger-address", "b.test:1", "--ledger-address", "c.test:1",
		"--aggregator-address", "[::1]:2", "--aggregator-address", "b.test:4,c.test:9", "--no-archive")
	require.NoError(t, err)
	require.Equal(t, "a.test:1", requireProvisionedNode(t, directory, "ledger-0", true).Address)
	require.Equal(t, "[::1]:3", requireProvisionedNode(t, directory, "aggregator-0", false).PeerAddress)
	require.Equal(t, "c.test:9", requireProvisionedNode(t, directory, "aggregator-1", false).PeerAddress)

	_, err = executeRootCommand(t, "init", "add", "ledger")
	require.ErrorContains(t, err, "HOST:PORT is required")
	output, err := executeRootCommand(t, "init", "add", "ledger", "d.test:1")
	require.NoError(t, err)
	require.Contains(t, output, "fedfence member add ledger-3")
}

func TestInitRefusesBadFlagsAndWritesNothing(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "cluster")
	t.Setenv(command.ClusterVariable, directory)
	for expected, flags := range map[string][]string{
		"ledger count is 4":             {"--ledgers", "4"},
		"aggregator count is -1":        {"--aggregators", "-1"},
		`has port "65536"`:              {"--base-port", "65530"},
		"missing [aggregator-address]":  {"--ledger-address", "a.test:1"},
		"none of the others can be":     {"--ledger-address", "a.test:1", "--aggregator-address", "a.test:2", "--ledgers", "1"},
		`address "b.test" is malformed`: {"--ledger-address", "a.test:1", "--aggregator-address", "b.test", "--no-archive"},
		"pass --archive LOCATION":       {"--ledger-address", "a.test:1", "--aggregator-address", "a.test:2"},
		"an existing directory":         {"--archive", filepath.Join(directory, "absent")},
	} {
		_, err := executeRootCommand(t, append([]string{"init"}, flags...)...)
		require.ErrorContains(t, err, expected)
		require.NoDirExists(t, directory)
	}
}
