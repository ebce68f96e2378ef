package operations

import (
	"crypto/tls"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type authorityOutput struct {
	Sequence     uint64
	PendingNodes []string `json:"pending_nodes"`
}

// copyFiles returns a new directory with the named files of source.
func copyFiles(t *testing.T, source string, names ...string) string {
	destination := t.TempDir()
	for _, name := range names {
		copyFile(t, filepath.Join(source, name), filepath.Join(destination, name))
	}
	return destination
}

func copyFile(t *testing.T, source, destination string) {
	data, err := os.ReadFile(source)
	require.NoError(t, err)
	require.NoError(t, durable.WriteFile(destination, data, 0o600))
}

// startServerOfAuthority returns the address of a server that has a ledger's certificate from the ca.pem in directory, and its count of requests.
func startServerOfAuthority(t *testing.T, directory string) (string, *atomic.Int32) {
	authority, err := pki.LoadAuthority(provision.GetAuthorityPath(directory))
	require.NoError(t, err)
	encoded, err := authority.IssueCredential(pki.Identity{Role: pki.RoleLedger, Name: "ledger-0"}, pki.GetDefaultExpiry())
	require.NoError(t, err)
	credential, err := tls.X509KeyPair(encoded, encoded)
	require.NoError(t, err)
	requestCount := new(atomic.Int32)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	server.TLS, server.Config.ErrorLog = &tls.Config{Certificates: []tls.Certificate{credential}}, slog.NewLogLogger(slog.DiscardHandler, 0)
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String(), requestCount
}

func TestAuthorityRotationUnderLoadFailsNoWrite(t *testing.T) {
	e := startExchange(t, localcluster.Options{AggregatorCount: 2, GatewayCount: 1})
	e.createStudy(e.Researcher, "study")
	previous, stateDirectory := copyFiles(t, e.Directory, "cluster.json", "ca.pem"), t.TempDir()
	clustertest.RequireOutput(t, e.Directory, "node", "rotate-secret", "ledger", "--yes")
	checkpointPath, outdatedAuditor := e.saveOutput("ledger", "checkpoint"), e.newClient(e.issueCredential(pki.RoleAuditor, "board"))
	start, log := history.ReadClock(), new(eventLog)
	stopLoad := e.startLoad(log, e.enrollPatients(10), e.enrollPatients(5))
	e.waitForNewVersion()

	rotated := clustertest.RequireJSON[authorityOutput](t, e.Directory, "authority", "rotate")
	require.Empty(t, rotated.PendingNodes)
	require.Equal(t, rotated, clustertest.RequireJSON[authorityOutput](t, e.Directory, "authority", "rotate"))
	phone := clustertest.NewClient(t, e.Description, client.Options{StateDirectory: stateDirectory})
	waitForSequence := func(minSequence uint64) {
		e.WaitUntil("the client has the statement", func() bool {
			_, err := phone.GetClusterInfo(e.Context)
			return err == nil && phone.Cluster().Sequence >= minSequence
		})
	}
	waitForSequence(rotated.Sequence)
	e.waitForNewVersion()
	_, err := outdatedAuditor.ListMemberNames(e.Context, client.OnlyAt("ledger-0"))
	require.NoError(t, err)

	_, stderr, err := clustertest.RunCommand(t, e.Directory, "authority", "retire", "--yes")
	require.NoError(t, err, stderr)
	require.Contains(t, stderr, "until they get a new credential: auditor/board.")
	waitForSequence(rotated.Sequence + 1)
	e.waitForNewVersion()
	e.waitForNewVersion()
	stopLoad()
	e.Auditor = e.newClient(provision.GetCredentialPath(e.Directory, pki.RoleAuditor))
	require.Empty(t, e.checkHistory(start, log.events).Violations)

	// The auditor's connection was open during the retirement.
	_, err = outdatedAuditor.ListMemberNames(e.Context, client.OnlyAt("ledger-0"))
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), err)

	// After a restart with its first cluster file, only a client without the stored statement trusts the retired authority.
	for directory, expectedCount := range map[string]int32{stateDirectory: 0, t.TempDir(): 1} {
		address, requestCount := startServerOfAuthority(t, previous)
		description := *e.Description
		description.Ledgers, description.Gateways = []protocol.Server{{Name: "ledger-0", Address: address}}, nil
		_, err := clustertest.NewClient(t, &description, client.Options{StateDirectory: directory}).GetClusterInfo(e.Context, client.MaxAttempts(1), client.OnlyAt("ledger-0"))
		require.Error(t, err)
		require.Equal(t, expectedCount, requestCount.Load())
	}

	clustertest.RequireOutput(t, previous, "member", "list", "--credential", provision.GetCredentialPath(e.Directory, pki.RoleOperator))
	clustertest.RequireOutput(t, previous, "verify", checkpointPath)
	clustertest.RequireOutput(t, e.Directory, "node", "rotate-secret", "ledger", "--yes")
	clustertest.RequireOutput(t, previous, "verify", e.saveOutput("ledger", "export"), "--since", checkpointPath)
}

func TestNodesThatMissedARotationFollowIt(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{AggregatorCount: 2})
	e.createStudy(e.Researcher, "study")
	outdated, rootPath := copyFiles(t, e.Directory, "cluster.json"), filepath.Join(t.TempDir(), "offline.pem")
	require.NoError(t, os.Rename(provision.GetRootPath(e.Directory), rootPath))
	clustertest.RequireFailure(t, "which --root names", e.Directory, "authority", "rotate")
	otherRootPath := filepath.Join(t.TempDir(), "other.pem")
	require.NoError(t, os.WriteFile(otherRootPath, pki.GenerateRoot(), 0o600))
	clustertest.RequireFailure(t, "is not the root key", e.Directory, "authority", "rotate", "--root", otherRootPath)

	stopped := []string{"ledger-2", "aggregator-1"}
	original := copyFiles(t, provision.GetNodePath(e.Directory, "aggregator-1"), node.CredentialFileName)
	for _, name := range stopped {
		require.NoError(t, e.KillNode(name))
	}
	require.Equal(t, stopped, clustertest.RequireJSON[authorityOutput](t, e.Directory, "authority", "rotate", "--root", rootPath).PendingNodes)
	clustertest.RequireFailure(t, "use the cluster directory that made the last change", outdated,
		"authority", "rotate", "--root", rootPath, "--credential", provision.GetCredentialPath(e.Directory, pki.RoleOperator))
	retire := []string{"authority", "retire", "--yes", "--root", rootPath, "--ignore-unreachable"}
	clustertest.RequireFailure(t, "ledger-2 does not answer", e.Directory, retire[:len(retire)-1]...)
	getPath := func(name, fileName string) string {
		return filepath.Join(provision.GetNodePath(e.Directory, name), fileName)
	}
	restartWithoutStatement := func(name string) {
		require.NoError(t, os.Remove(getPath(name, node.StatementFileName)))
		require.NoError(t, e.RestartNode(name))
	}
	waitForSequence := func(address string) {
		current, err := protocol.LoadCluster(provision.GetClusterPath(e.Directory))
		require.NoError(t, err)
		e.WaitUntil("the node has the latest statement", func() bool {
			statement, _ := node.ExchangeStatement(e.Context, address, nil)
			next, _ := current.ApplyStatement(statement)
			return next == current
		})
	}

	renewed := copyFiles(t, getPath("aggregator-1", ""), node.CredentialFileName)
	copyFile(t, filepath.Join(original, node.CredentialFileName), getPath("aggregator-1", node.CredentialFileName))
	restartWithoutStatement("aggregator-1")
	waitForSequence(e.Description.Aggregators[1].Address)
	clustertest.RequireFailure(t, "aggregator-1 does not use the newest authority", e.Directory, retire...)
	copyFile(t, filepath.Join(renewed, node.CredentialFileName), getPath("aggregator-1", node.CredentialFileName))
	require.Equal(t, stopped[:1], clustertest.RequireJSON[authorityOutput](t, e.Directory, retire...).PendingNodes)

	// Only its renewed credential is installed.
	restartWithoutStatement("ledger-2")
	waitForSequence(e.Description.Ledgers[2].Address)
	_, err := e.Public.GetStudy(e.Context, studyID, client.OnlyAt("ledger-2"))
	require.NoError(t, err)
}

func TestRunningClusterWithoutARootGetsOne(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	shipped := *e.Description
	shipped.RootKey = nil
	require.NoError(t, os.Remove(provision.GetRootPath(e.Directory)))
	require.NoError(t, jsonfile.WriteValue(provision.GetClusterPath(e.Directory), shipped, 0o600))
	for _, name := range []string{"ledger-0", "aggregator-0"} {
		require.NoError(t, jsonfile.WriteValue(provision.GetClusterPath(provision.GetNodePath(e.Directory, name)), shipped, 0o600))
		require.NoError(t, e.RestartNode(name))
	}
	clustertest.RequireFailure(t, "run 'fedfence authority create-root' first", e.Directory, "authority", "rotate", "--timeout", "1m")
	require.Empty(t, clustertest.RequireJSON[authorityOutput](t, e.Directory, "authority", "create-root").PendingNodes)
	root, err := pki.LoadRoot(provision.GetRootPath(e.Directory))
	require.NoError(t, err)
	phone := clustertest.NewClient(t, &shipped, client.Options{})
	e.WaitUntil("the client pins the root", func() bool {
		_, err := phone.GetClusterInfo(e.Context)
		require.NoError(t, err)
		return root.CheckCluster(phone.Cluster()) == nil
	})
}
