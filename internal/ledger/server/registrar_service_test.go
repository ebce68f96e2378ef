package server

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// startRestoredCluster starts a cluster whose first record is the restore of an incomplete log.
func startRestoredCluster(t *testing.T, registrarNames []string) *testCluster {
	c := newTestCluster(t)
	previousID, stateDirectory := protocol.ClusterID{1}, t.TempDir()
	state, err := statemachine.Open(statemachine.Options{Directory: stateDirectory, Cluster: previousID})
	require.NoError(t, err)
	require.NoError(t, state.AppendRestore(c.Description.ID, &fedfencev1.Restore{Registrars: registrarNames}))
	appliedIndex, err := state.FlushEntries(c.ctx)
	require.NoError(t, err)
	require.NoError(t, state.Close())
	for _, config := range c.Ledgers {
		config.Cluster.PreviousIDs = []protocol.ClusterID{previousID}
	}
	for index, config := range c.Ledgers {
		require.NoError(t, os.CopyFS(filepath.Join(config.DataDirectory, storage.StateDirectoryName), os.DirFS(stateDirectory)))
		require.NoError(t, replica.BootstrapFromState(vfs.Default, config.DataDirectory, config.Name, config.Cluster.ID, config.ListLedgerMembers(), appliedIndex))
		c.startNode(index, config)
	}
	for index := range replicaCount {
		c.waitUntilServing(index)
	}
	return c
}

func TestEveryReplicaOmitsTheCallerFromTheRemainingRegistrars(t *testing.T) {
	t.Parallel()
	var names []string
	for index := range 10 * replicaCount {
		names = append(names, fmt.Sprintf("clinic-%02d", index))
	}
	names = append(names, "registrar") // Grants always wait for the default credential.
	c := startRestoredCluster(t, names)
	for index, name := range names {
		client := c.NewHTTPClient(t, "", pki.RoleLedger)
		credential := nodetest.IssueCredential(t, c.Directory, pki.Identity{Role: pki.RoleRegistrar, Name: name})
		client.Transport.(*http.Transport).TLSClientConfig.Certificates = []tls.Certificate{credential}
		response, err := newServices(client, c.getURL(index%replicaCount)).ReconcileAccounts(c.ctx, &fedfencev1.ReconcileAccountsRequest{RequestId: newRequestID()})
		require.NoError(t, err)
		require.ElementsMatch(t, names[index+1:], response.GetRemainingRegistrars())
	}
}
