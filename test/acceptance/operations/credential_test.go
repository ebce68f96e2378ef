package operations

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

type credentialRecord struct {
	Role, Name, State string
	SerialNumber      string `json:"serial_number"`
}

func (e *exchange) issueCredential(role pki.Role, name string) (path string) {
	path = filepath.Join(e.T.TempDir(), "credential.pem")
	clustertest.RequireJSON[any](e.T, e.Directory, "credential", "issue", string(role), name, "--output", path)
	return path
}

func (e *exchange) newTLSConfig() *tls.Config {
	roots, err := e.Description.NewCertPool()
	require.NoError(e.T, err)
	return &tls.Config{RootCAs: roots}
}

func requireRevoked(t *testing.T, err error) {
	t.Helper()
	require.True(t, client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_CREDENTIAL_REVOKED), err)
	require.ErrorContains(t, err, "is revoked")
}

func TestRevokedCredentialIsRefusedOnOpenConnectionsAndAfterARestart(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 1})
	path := e.issueCredential(pki.RoleResearcher, "vu-lan")
	researcher := e.newClient(path)
	e.createStudy(researcher, "study")
	callEveryReplica := func(caller *client.Client, requireOutcome func(error)) {
		for _, name := range e.ListNodes(pki.RoleLedger) {
			_, err := caller.ListVersions(e.Context, studyID, 0, client.OnlyAt(name))
			requireOutcome(err)
			_, err = caller.SetStudyState(e.Context, studyID, fedfencev1.StudyState_STUDY_STATE_ACTIVE, 0, client.OnlyAt(name))
			requireOutcome(err)
		}
	}
	callEveryReplica(researcher, func(err error) { require.NoError(t, err) })
	// This stream has no retries, so only the server can end it.
	credential, err := client.LoadCredential(path)
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: e.newTLSConfig(), ForceAttemptHTTP2: true}
	transport.TLSClientConfig.Certificates = []tls.Certificate{*credential}
	defer transport.CloseIdleConnections()
	stream, err := fedfencev1connect.NewStudyServiceClient(&http.Client{Transport: transport}, "https://"+e.Description.Ledgers[0].Address).
		WatchRounds(e.Context, &fedfencev1.WatchRoundsRequest{})
	require.NoError(t, err)
	require.True(t, stream.Receive(), stream.Err())

	clustertest.RequireJSON[any](t, e.Directory, "credential", "revoke", "researcher", "vu-lan", "--yes")
	callEveryReplica(researcher, func(err error) { requireRevoked(t, err) })
	for stream.Receive() {
		require.NoError(t, e.Context.Err())
	}
	require.Error(t, stream.Err())
	require.NoError(t, e.Context.Err())

	// A new credential of the same name owns the study, and the old one stays revoked.
	callEveryReplica(e.newClient(e.issueCredential(pki.RoleResearcher, "vu-lan")), func(err error) { require.NoError(t, err) })
	for _, name := range e.ListNodes(pki.RoleLedger) {
		require.NoError(t, e.RestartNode(name))
	}
	callEveryReplica(researcher, func(err error) { requireRevoked(t, err) })
	var states []string
	for _, record := range clustertest.RequireJSON[[]credentialRecord](t, e.Directory, "credential", "list", "--timeout", "1m") {
		if record.Name == "vu-lan" {
			states = append(states, record.State)
		}
	}
	require.ElementsMatch(t, []string{"revoked", "valid"}, states)
}

func TestRevocationByNameReachesCredentialsThatTheDirectoryLacks(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	e.createStudy(e.newClient(e.issueCredential(pki.RoleResearcher, "vu-lan")), "study")
	// The other copy of the directory has no operator's credential, so the ledger does not hear of what it issues.
	otherCopy := t.TempDir()
	for _, getPath := range []func(string) string{provision.GetClusterPath, provision.GetAuthorityPath} {
		require.NoError(t, os.Link(getPath(e.Directory), getPath(otherCopy)))
	}
	issueElsewhere := func(name string) string {
		path := filepath.Join(t.TempDir(), "credential.pem")
		_, stderr, err := clustertest.RunCommand(t, otherCopy, "credential", "issue", "researcher", name, "--output", path)
		require.NoError(t, err)
		require.Contains(t, stderr, "fedfence credential register")
		return path
	}
	listVersions := func(path string) error {
		_, err := e.newClient(path).ListVersions(e.Context, studyID, 0)
		return err
	}
	newer, unlisted := issueElsewhere("vu-lan"), issueElsewhere("tran")
	require.NoError(t, listVersions(newer))
	clustertest.RequireJSON[any](t, e.Directory, "credential", "revoke", "researcher", "vu-lan", "--yes")
	clustertest.RequireJSON[any](t, e.Directory, "credential", "revoke", "researcher", "tran", "--yes", "--unlisted")
	requireRevoked(t, listVersions(newer))
	requireRevoked(t, listVersions(unlisted))
	require.True(t, e.getStudy().GetOwnerRevoked())

	replacement := issueElsewhere("vu-lan")
	require.Equal(t, "valid", clustertest.RequireJSON[[]credentialRecord](t, e.Directory, "credential", "register", replacement)[0].State)
	require.NoError(t, listVersions(replacement))
	requireRevoked(t, listVersions(newer))
	require.False(t, e.getStudy().GetOwnerRevoked())
}

func TestCredentialCommandsRefuseMistakes(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	existing, missing := e.issueCredential(pki.RoleAuditor, "board"), filepath.Join(t.TempDir(), "new.pem")
	for expected, arguments := range map[string][]string{
		"is never overwritten":                   {"issue", "auditor", "board", "-o", existing},
		"'fedfence init add' creates a node":     {"issue", "ledger", "ledger-0", "-o", missing},
		`name "Vu Lan" is malformed`:             {"issue", "researcher", "Vu Lan", "-o", missing},
		"expected a future time":                 {"renew", existing, "--expires", "2001-01-01"},
		"names no role":                          {"renew", provision.GetAuthorityPath(e.Directory)},
		`no issued credential of "auditor/bord"`: {"revoke", "auditor", "bord", "--yes"},
		"no issued credential":                   {"revoke", "auditor", "board", "--serial", "", "--yes"},
		`role is "ledger"`:                       {"revoke", "ledger", "ledger-0", "--yes"},
		"uses a credential of operator/operator": {"revoke", "operator", "operator", "--yes"},
		"not confirmed":                          {"revoke", "auditor", "board"},
	} {
		clustertest.RequireFailure(t, expected, e.Directory, append([]string{"credential"}, arguments...)...)
	}
	require.NoFileExists(t, missing)
	clustertest.RequireJSON[any](t, e.Directory, "backup", t.TempDir(), "--credential", existing)
}

func TestExpiredCredentialAndOutdatedClusterFileAreNamed(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	path := e.issueCredential(pki.RoleOperator, "brief")
	clustertest.RequireJSON[any](t, e.Directory, "credential", "renew", path, "--expires", "2s")
	time.Sleep(3 * time.Second)
	clustertest.RequireFailure(t, "The credential expired at", e.Directory, "member", "list", "--credential", path, "--timeout", "1s")
	clustertest.RequireJSON[any](t, e.Directory, "credential", "renew", path)
	clustertest.RequireJSON[any](t, e.Directory, "member", "list", "--credential", path)

	outdated := t.TempDir()
	clustertest.RequireJSON[any](t, outdated, "init", "--ledger-address", e.Description.Ledgers[0].Address, "--aggregator-address", e.Description.Aggregators[0].Address)
	clustertest.RequireFailure(t, "get the new cluster.json", outdated, "study", "list", "--timeout", "3s")
}

func TestRevocationOfARegistrarCancelsItsEnrollmentCodes(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	redeemCode := func(credentialPath string, beforeRedemption func()) error {
		code := clustertest.RequireJSON[struct{ Code string }](t, e.Directory, "patient", "invite", "--credential", credentialPath).Code
		beforeRedemption()
		transport := &http.Transport{TLSClientConfig: e.newTLSConfig()}
		defer transport.CloseIdleConnections()
		_, err := fedfencev1connect.NewEnrollmentServiceClient(&http.Client{Transport: transport}, "https://"+e.Description.Ledgers[0].Address).
			RedeemEnrollmentCode(e.Context, &fedfencev1.RedeemEnrollmentCodeRequest{Code: code, PublicKey: e.enrollPatients(1)[0].key.PublicKey()})
		return err
	}
	require.ErrorContains(t, redeemCode(e.issueCredential(pki.RoleRegistrar, "clinic"), func() {
		clustertest.RequireJSON[any](t, e.Directory, "credential", "revoke", "registrar", "clinic", "--yes")
	}), "code was cancelled")
	require.NoError(t, redeemCode(e.issueCredential(pki.RoleRegistrar, "clinic"), func() {}))
}

func TestRenewedNodeCertificatesTakeEffectWithoutARestart(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 1})
	e.createStudy(e.Researcher, "study")
	start, log := history.ReadClock(), new(eventLog)
	stopLoad := e.startLoad(log, e.enrollPatients(5), e.enrollPatients(2))
	getSerialNumber := func(address string) string {
		conn, err := tls.Dial("tcp", address, e.newTLSConfig())
		require.NoError(t, err)
		defer conn.Close()
		return fmt.Sprintf("%x", conn.ConnectionState().PeerCertificates[0].SerialNumber.Bytes())
	}
	getPath := func(name string) string {
		return filepath.Join(provision.GetNodePath(e.Directory, name), node.CredentialFileName)
	}
	for _, server := range append(e.Description.Aggregators[:1:1], e.Description.Ledgers...) {
		renewed := clustertest.RequireJSON[credentialRecord](t, e.Directory, "credential", "renew", getPath(server.Name))
		e.WaitUntil("the node presents the renewed certificate", func() bool { return getSerialNumber(server.Address) == renewed.SerialNumber })
	}

	// The credential of another node is ignored.
	address := e.Description.Ledgers[0].Address
	expected := getSerialNumber(address)
	foreign, err := os.ReadFile(getPath("ledger-1"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(getPath("ledger-0"), foreign, 0o600))
	e.WaitUntil("the node logs the mistake", func() bool {
		require.Equal(t, expected, getSerialNumber(address))
		return strings.Contains(localcluster.ReadLogTail(e.GetLogPath("ledger-0"), 100), "keeping the previous credential")
	})
	// A restarted node has to make new connections, with and to renewed certificates.
	e.restartNode(log, "ledger-2", &history.Fault{Ledgers: []string{"ledger-2"}})
	e.waitForNewVersion()
	stopLoad()
	require.Empty(t, e.checkHistory(start, log.events).Violations)
}
