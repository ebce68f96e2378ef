package acceptance

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/internal/web/portal"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// moveServers stops the cluster, gives servers new addresses in every file, and starts it again.
// The clients keep their cluster file.
func (e *exchange) moveServers(servers ...protocol.Server) {
	paths, err := filepath.Glob(filepath.Join(provision.GetNodePath(e.Directory, "*"), "*.json"))
	require.NoError(e.T, err)
	for _, server := range servers {
		address := clustertest.ReserveAddresses(e.T, 1)[0]
		for _, path := range append(paths, provision.GetClusterPath(e.Directory)) {
			content, err := os.ReadFile(path)
			require.NoError(e.T, err)
			require.NoError(e.T, os.WriteFile(path, bytes.ReplaceAll(content, []byte(server.Address+`"`), []byte(address+`"`)), 0o600))
		}
	}
	require.NoError(e.T, e.StopNodes())
	e.Cluster = clustertest.StartCluster(e.T, localcluster.Options{Directory: e.Directory})
}

func (e *exchange) knowsAllServers(caller *client.Client) bool {
	return caller.ListServers().EncodeHeader() == e.Description.ListServers().EncodeHeader()
}

func (e *exchange) waitForServerList(caller *client.Client, options ...client.CallOption) {
	e.WaitUntil("the client knows all servers", func() bool {
		_, err := caller.GetStudy(e.Context, e.study.GetId(), options...)
		return err == nil && e.knowsAllServers(caller)
	})
}

func TestAllServersMoveAtOnce(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 1})
	member := e.addMember(protocol.Ed25519)
	e.moveServers(slices.Concat(e.Description.Ledgers, e.Description.Aggregators)...)
	receipt, err := e.newClient(noRole).NewPatient(member.id, member.key).Revoke(e.Context, e.study.GetId())
	require.NoError(t, err)
	require.Len(t, receipt.GetEnded(), 1)
}

func TestClientsFollowServersThatMoveInTurn(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 1})
	member, original := e.addMember(protocol.Ed25519), e.Description
	e.resumeStudy()
	options := client.Options{ServerListPath: filepath.Join(t.TempDir(), "servers")}
	portalListPath, installedDirectory, backupDirectory := filepath.Join(t.TempDir(), "servers"), t.TempDir(), t.TempDir()
	require.NoError(t, jsonfile.WriteValue(provision.GetClusterPath(installedDirectory), original, 0o600))
	runBackup := func() {
		clustertest.RequireJSON[struct{}](t, installedDirectory, "backup", backupDirectory, "--credential", filepath.Join(e.Directory, "credentials", "auditor.pem"))
	}
	listStudies := func() {
		clustertest.RequireOutput(t, installedDirectory, "study", "list", "--credential", filepath.Join(e.Directory, "credentials", "researcher.pem"))
		clustertest.RequireOutput(t, installedDirectory, "study", "list")
	}
	website, err := portal.New(original, portalListPath)
	require.NoError(t, err)
	defer website.Close()
	isPortalHealthy := func() bool {
		response := httptest.NewRecorder()
		website.ServeHTTP(response, httptest.NewRequestWithContext(e.Context, http.MethodGet, "http://localhost/healthz", nil))
		return response.Code == http.StatusOK
	}

	e.moveServers(original.Ledgers[1], original.Ledgers[2], original.Aggregators[0])
	e.waitForServerList(clustertest.NewClient(t, original, options))
	e.WaitUntil("the portal reaches the unmoved replica", isPortalHealthy)
	e.WaitUntil("the portal and the backup have stored the list", func() bool {
		runBackup()
		listStudies()
		_, backupErr := os.Stat(filepath.Join(backupDirectory, "servers"))
		_, portalErr := os.Stat(portalListPath)
		return isPortalHealthy() && backupErr == nil && portalErr == nil
	})

	// A device that knows no running aggregator asks the ledger.
	device := clustertest.NewClient(t, original, client.Options{}).NewDevice(member.key)
	_, err = device.CheckIn(e.Context, e.study.GetId(), member.mandate, client.MaxAttempts(1))
	require.ErrorAs(t, err, new(*client.UnavailableError))
	isAnswered := false
	_, _ = device.CheckIn(e.Context, e.study.GetId(), member.mandate, client.MaxAttempts(1), client.Observe(func(a client.Attempt) { isAnswered = a.Answered }))
	require.True(t, isAnswered)

	e.moveServers(original.Ledgers[0])
	e.waitForServerList(clustertest.NewClient(t, original, options))
	e.WaitUntil("the portal reaches a moved replica", isPortalHealthy)
	website, err = portal.New(original, portalListPath)
	require.NoError(t, err)
	defer website.Close()
	e.WaitUntil("a restarted portal reaches a moved replica", isPortalHealthy)
	runBackup()
	listStudies()
}

func TestDeviceLearnsServersFromItsCheckIn(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, GatewayCount: 1})
	member, outdated := e.addMember(protocol.Ed25519), *e.Description
	outdated.Gateways, outdated.Aggregators = nil, outdated.Aggregators[:1]
	e.Public = clustertest.NewClient(t, &outdated, client.Options{Observer: func(a client.Attempt) { require.Contains(t, a.Server, "aggregator") }})
	e.WaitUntil("the device knows all servers", func() bool {
		_, err := e.Public.NewDevice(member.key).CheckIn(e.Context, e.study.GetId(), member.mandate, client.MaxAttempts(1))
		require.Error(t, err, "the study is paused")
		return e.knowsAllServers(e.Public)
	})
	e.resumeStudy()
	require.EqualValues(t, 1, e.waitForVersion(e.contributeUpdateWithResends(member, "aggregator-1", 7)+1).GetContributorCount())
}
