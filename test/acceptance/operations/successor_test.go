package operations

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The successor has an empty ledger and other addresses, so each answer shows which cluster gave it.
func TestClientsFindASuccessorThroughASurvivingAggregator(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{AggregatorCount: 2})
	e.createStudy(e.Researcher, "study")
	shipped, checkpointPath, exportPath := copyFiles(t, e.Directory, "cluster.json"), e.saveOutput("ledger", "checkpoint"), e.saveOutput("ledger", "export")
	p, phone := e.enrollPatients(1)[0], e.newClient("")
	_, changed := phone.WatchCluster()
	portalAddress := clustertest.ReserveAddresses(t, 1)[0]
	portal := clustertest.NewCommand(t, shipped, "portal", "--listen", portalAddress)
	portal.Env = append(portal.Env, "XDG_CACHE_HOME="+t.TempDir())
	startProcess(t, portal)
	for _, name := range append(e.ListNodes(pki.RoleLedger), "aggregator-0") {
		require.NoError(t, e.KillNode(name))
	}
	write, err := p.SignRevocation(protocol.AllStudies)
	require.NoError(t, err)
	var revocation sync.WaitGroup
	t.Cleanup(revocation.Wait)
	revocation.Go(func() {
		_, err := p.Send(e.Context, write)
		assert.NotNil(t, client.GetRejection(err), "the successor does not know the patient: %v", err)
	})

	directory := t.TempDir()
	nodes, err := provision.PlanNodes(1, 1, clustertest.NewPortPool(t).ReserveAddress)
	require.NoError(t, err)
	successor, statement, err := provision.CreateSuccessor(directory, nodes, func(config *node.Config) error {
		return replica.BootstrapDirectory(vfs.Default, config.DataDirectory, config.Name, config.ListLedgerMembers())
	}, provision.Predecessor{Cluster: e.Description, IsLogComplete: true, RootPath: provision.GetRootPath(e.Directory), Directory: e.Directory})
	require.NoError(t, err)
	clustertest.StartCluster(t, localcluster.Options{Directory: directory})
	_, err = node.ExchangeStatement(e.Context, e.Description.Aggregators[1].Address, statement)
	require.NoError(t, err)
	require.NoError(t, e.KillNode("aggregator-1"))
	require.NoError(t, e.RestartNode("aggregator-1"))

	revocation.Wait()
	require.Equal(t, successor.ID, e.Public.Cluster().ID)
	_, err = phone.NewDevice(p.key).CheckIn(e.Context, studyID, 0, client.MaxAttempts(2))
	require.Error(t, err)
	require.Equal(t, successor.ID, phone.Cluster().ID)
	<-changed
	_, err = e.Researcher.ListVersions(e.Context, studyID, 0)
	require.True(t, client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND), err)
	e.WaitUntil("the portal names the successor", func() bool {
		var body []byte
		for _, path := range []string{"/healthz", "/config.json"} {
			if response, err := http.Get("http://" + portalAddress + path); err == nil {
				body, _ = io.ReadAll(response.Body)
				_ = response.Body.Close()
			}
		}
		return bytes.Contains(body, []byte(successor.ID.String()))
	})

	clustertest.RequireOutput(t, shipped, "member", "list", "--timeout", "1m", "--credential", provision.GetCredentialPath(e.Directory, pki.RoleOperator))
	for _, path := range []string{checkpointPath, exportPath} {
		require.True(t, clustertest.RequireJSON[verifyOutput](t, shipped, "verify", path).HasRetiredKey)
	}
	clustertest.RequireOutput(t, copyFiles(t, e.Directory, "cluster.json"), "member", "list", "--credential", provision.GetCredentialPath(directory, pki.RoleOperator))
}
