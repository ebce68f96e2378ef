package node_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/note"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func loadWithFlags(t *testing.T, role pki.Role, arguments ...string) (*node.Config, error) {
	set := pflag.NewFlagSet("test", pflag.ContinueOnError)
	flags := node.AddFlags(set, role)
	require.NoError(t, set.Parse(arguments))
	return flags.LoadConfig()
}

func TestKeysAreSharedWithinOneRole(t *testing.T) {
	cluster := nodetest.NewCluster(t, 3, 2)
	key := cluster.Aggregators[0].GetSecrets().DeriveKey("ticket")
	require.Equal(t, key, cluster.Aggregators[1].GetSecrets().DeriveKey("ticket"))
	require.Equal(t, key, cluster.AddNode(t, pki.RoleAggregator).GetSecrets().DeriveKey("ticket"))
	require.NotEqual(t, key, cluster.Aggregators[0].GetSecrets().DeriveKey("token"))
	require.NotEqual(t, key, cluster.Ledgers[0].GetSecrets().DeriveKey("ticket"))
	require.Nil(t, cluster.Aggregators[0].GetSecrets().CheckpointSigner)

	verifier, err := note.NewVerifier(cluster.Description.CheckpointKey)
	require.NoError(t, err)
	for _, ledger := range append(cluster.Ledgers, cluster.AddNode(t, pki.RoleLedger)) {
		signed, err := note.Sign(&note.Note{Text: "checkpoint\n"}, ledger.GetSecrets().CheckpointSigner)
		require.NoError(t, err)
		_, err = note.Open(signed, note.VerifierList(verifier))
		require.NoError(t, err)
	}
}

func TestFlagsOverrideTheNodeDirectory(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1)
	directory := provision.GetNodePath(cluster.Directory, "aggregator-0")
	defaults, err := loadWithFlags(t, pki.RoleAggregator, "--node", directory)
	require.NoError(t, err)
	require.Equal(t, cluster.Description.Aggregators[0].Address, defaults.ListenAddress)
	require.Equal(t, defaults.PeerAddress, defaults.PeerListenAddress)
	require.Equal(t, filepath.Join(directory, "data"), defaults.DataDirectory)
	require.Empty(t, defaults.MetricsAddress)

	config, err := loadWithFlags(t, pki.RoleAggregator, "--node", directory, "--data", "elsewhere", "--listen", ":1", "--peer-listen", ":2",
		"--metrics-address", ":3", "--route", "a.test:4=b.test:5", "--route", "[::1]:6=127.0.0.1:7", "--clock-offset=-8760h")
	require.NoError(t, err)
	require.Equal(t, []string{"elsewhere", ":1", ":2", ":3", defaults.Address},
		[]string{config.DataDirectory, config.ListenAddress, config.PeerListenAddress, config.MetricsAddress, config.Address})
	require.Equal(t, map[string]string{"a.test:4": "b.test:5", "[::1]:6": "127.0.0.1:7"}, config.Routes)
	require.WithinDuration(t, time.Now().Add(-8760*time.Hour), config.ReadClock(), time.Hour)
}

func TestFlagsRefuseBadInput(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1)
	ledger := provision.GetNodePath(cluster.Directory, "ledger-0")
	for expected, arguments := range map[string][]string{
		"--node is required":                   nil,
		"node.json: no such file":              {"--node", cluster.Directory},
		"has role aggregator, expected ledger": {"--node", provision.GetNodePath(cluster.Directory, "aggregator-0")},
		"is not ADDRESS=VIA":                   {"--node", ledger, "--route", "127.0.0.1:1"},
	} {
		_, err := loadWithFlags(t, pki.RoleLedger, arguments...)
		require.ErrorContains(t, err, expected)
	}
}

func TestLoadRefusesADamagedNodeDirectory(t *testing.T) {
	cluster, otherCluster := nodetest.NewCluster(t, 1, 1), nodetest.NewCluster(t, 1, 1)
	readFile := func(elements ...string) string {
		data, err := os.ReadFile(filepath.Join(elements...))
		require.NoError(t, err)
		return string(data)
	}
	original := provision.GetNodePath(cluster.Directory, "ledger-0")
	settings := readFile(original, node.SettingsFileName)
	for expected, replacement := range map[string]struct{ fileName, content string }{
		"format_version 2, expected 1": {node.SettingsFileName, strings.Replace(settings, `"format_version": 1`, `"format_version": 2`, 1)},
		`unknown field "host"`:         {node.SettingsFileName, strings.Replace(settings, `"address"`, `"host"`, 1)},
		"cannot be dialed":             {node.SettingsFileName, strings.Replace(settings, "127.0.0.1", "0.0.0.0", 1)},
		"checkpoint_signing_key":       {node.SettingsFileName, strings.Replace(settings, "PRIVATE+KEY", "", 1)},
		"secret of 0 bytes":            {node.SettingsFileName, `{"format_version": 1}`},
		"has role operator":            {node.CredentialFileName, readFile(provision.GetCredentialPath(cluster.Directory, pki.RoleOperator))},
		"was not issued by cluster":    {node.ClusterFileName, readFile(provision.GetClusterPath(otherCluster.Directory))},
	} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		_, err := node.LoadConfig(directory)
		require.NoError(t, err, "a node directory is self-contained")
		require.NoError(t, os.WriteFile(filepath.Join(directory, replacement.fileName), []byte(replacement.content), 0o600))
		_, err = node.LoadConfig(directory)
		require.ErrorContains(t, err, expected)
	}
}

func TestMetricsServerReportsReadiness(t *testing.T) {
	config := nodetest.NewCluster(t, 1, 1).Ledgers[0]
	var ports freeport.Pool
	defer ports.ReleaseAddresses()
	address, err := ports.ReserveAddress()
	require.NoError(t, err)
	config.MetricsAddress = strings.TrimPrefix(address, "127.0.0.1")
	var isReady atomic.Bool
	stop, err := config.StartMetricsServer(func() error {
		if isReady.Load() {
			return nil
		}
		return io.ErrNoProgress
	})
	require.NoError(t, err)
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	requireResponse := func(path string, expectedStatus int, expectedText string) {
		response, err := client.Get("http://" + address + path)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, expectedStatus, response.StatusCode, path)
		require.Contains(t, string(body), expectedText)
	}
	requireResponse("/healthz", http.StatusOK, "ok")
	requireResponse("/readyz", http.StatusServiceUnavailable, io.ErrNoProgress.Error())
	isReady.Store(true)
	requireResponse("/readyz", http.StatusOK, "ok")
	requireResponse("/metrics", http.StatusOK, "go_goroutines")
	requireResponse("/debug/pprof/goroutine?debug=1", http.StatusOK, "goroutine profile")

	_, err = config.StartMetricsServer(nil)
	require.ErrorContains(t, err, address)
	stop()
	restartedStop, err := config.StartMetricsServer(nil)
	require.NoError(t, err, "stop releases the port")
	restartedStop()
}
