package command

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The stored successor may have been discarded, and its replacement may serve at the addresses of the cluster file.
func TestPatientCommandKeepsTheClusterFilesAddressesAfterARestore(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("XDG_CONFIG_HOME", directory)
	t.Setenv("HOME", directory)
	shipped := *nodetest.NewCluster(t, 1, 1).Description
	publicKey, rootKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	shipped.RootKey = publicKey
	successor := shipped
	successor.ID, successor.PreviousIDs = protocol.NewID(), []protocol.ClusterID{shipped.ID}
	successor.Ledgers = []protocol.Server{{Name: "ledger-0", Address: shipped.Aggregators[0].Address}}
	encodeCluster := func(cluster protocol.Cluster) []byte {
		content, err := json.Marshal(cluster)
		require.NoError(t, err)
		return content
	}
	content := encodeCluster(successor)
	statement := append(ed25519.Sign(rootKey, append([]byte(protocol.StatementDomain), content...)), content...)
	configDirectory, err := os.UserConfigDir()
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(filepath.Join(configDirectory, "fedfence"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(configDirectory, "fedfence", "trust-"+shipped.ID.String()+".pem"), protocol.EncodeStatements(statement), 0o600))
	require.NoError(t, os.WriteFile(provision.GetClusterPath(directory), encodeCluster(shipped), 0o600))

	var failures []string
	cmd := AddRemoteFlags(&cobra.Command{RunE: func(cmd *cobra.Command, _ []string) error {
		return RunWithClient(cmd, NoRole, func(ctx context.Context, exchange *client.Client) error {
			require.Equal(t, successor.ID, exchange.Cluster().ID)
			_, err := exchange.GetStudy(ctx, 1, client.MaxAttempts(2), client.Observe(func(attempt client.Attempt) { failures = append(failures, attempt.Err.Error()) }))
			return err
		})
	}})
	cmd.Flags().String(ClusterFlag, directory, "")
	cmd.SetArgs([]string{})
	require.Error(t, cmd.ExecuteContext(t.Context()))
	require.Len(t, failures, 2)
	require.Contains(t, failures[1], shipped.Ledgers[0].Address)
}
