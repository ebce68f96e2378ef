package operations

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func TestOperatorWhoWasOnceRevokedRenewsTheOwnCredential(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	clustertest.RequireOutput(t, e.Directory, "credential", "revoke", "operator", "alice", "--unlisted", "--yes")
	path := e.issueCredential(pki.RoleOperator, "alice")
	clustertest.RequireOutput(t, e.Directory, "credential", "renew", path, "--credential", path)
	clustertest.RequireOutput(t, e.Directory, "credential", "list", "--credential", path)
	copies, err := filepath.Glob(path + ".*")
	require.NoError(t, err)
	require.Empty(t, copies)

	require.NoError(t, e.TerminateNode("ledger-0"))
	clustertest.RequireOutput(t, e.Directory, "credential", "renew", path, "--credential", path)
	require.NoError(t, e.RestartNode("ledger-0"))
	clustertest.RequireOutput(t, e.Directory, "credential", "register", path, "--credential", findFile(t, path+".*"))
	clustertest.RequireOutput(t, e.Directory, "credential", "list", "--credential", path)
}

func TestRenewalOfTheOwnExpiredCredentialRegistersItself(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	path := e.issueCredential(pki.RoleOperator, "alice")
	clustertest.RequireOutput(t, e.Directory, "credential", "renew", path, "--expires", "3s")
	time.Sleep(4 * time.Second)
	_, stderr, err := clustertest.RunCommand(t, e.Directory, "credential", "renew", path, "--credential", path)
	require.NoError(t, err)
	require.Empty(t, stderr)
	copies, err := filepath.Glob(path + ".*")
	require.NoError(t, err)
	require.Empty(t, copies)
}

func TestRotationIsRefusedInACopyThatLacksARenewal(t *testing.T) {
	testprogram.RunInParallel(t)
	e, savedCopy := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1}), t.TempDir()
	names := []string{"aggregator-0", "ledger-0"}
	for _, name := range names {
		require.NoError(t, e.TerminateNode(name))
	}
	require.NoError(t, os.CopyFS(savedCopy, os.DirFS(e.Directory)))
	for _, name := range names {
		clustertest.RequireOutput(t, e.Directory, "credential", "renew", filepath.Join(provision.GetNodePath(e.Directory, name), node.CredentialFileName))
		require.NoError(t, e.RestartNode(name))
	}
	operator := clustertest.NewRoleClient(t, e.Cluster, pki.RoleOperator)
	e.WaitUntil("the aggregator's heartbeat", func() bool {
		status, _ := operator.GetClusterStatus(e.Context)
		return len(status.GetAggregators()) == 1
	})
	for _, role := range []string{"ledger", "aggregator"} {
		clustertest.RequireFailure(t, "the cluster directory that renewed it", savedCopy, "node", "rotate-secret", role, "--yes")
	}
}
