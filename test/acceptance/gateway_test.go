package acceptance

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/web/portal"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestGatewaysServePatientsAndNeverAnswerFromStaleState(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 1, GatewayCount: 2, Proxies: true})
	outdated, lastServer := *e.Description, ""
	outdated.Gateways = nil
	e.Public = clustertest.NewClient(t, &outdated, client.Options{Observer: func(a client.Attempt) { lastServer = a.Server }})
	e.waitForServerList(e.Public)
	member := e.addMember(protocol.Ed25519)
	audit, err := member.GetAudit(e.Context, client.Observe(func(a client.Attempt) {
		require.True(t, a.Number > 1 || protocol.IsGateway(a.Server), "the first attempt went to %s", a.Server)
	}))
	require.NoError(t, err)
	require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_ACTIVE, audit.GetMandates()[0].GetState())

	heal, err := e.IsolateNodes(e.ListGateways()...)
	require.NoError(t, err)
	_, err = member.Revoke(e.Context, e.study.GetId())
	require.NoError(t, err)
	require.Contains(t, lastServer, "ledger")
	_, err = member.GetAudit(e.Context, client.OnlyAt("gateway-0"), client.MaxAttempts(1))
	require.ErrorAs(t, err, new(*client.UnavailableError))

	require.NoError(t, e.WipeNode("gateway-1"))
	require.NoError(t, e.RestartNode("gateway-1"))
	heal()
	for _, name := range e.ListGateways() {
		audit, err = member.GetAudit(e.Context, client.OnlyAt(name))
		require.NoError(t, err)
		require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_REVOKED, audit.GetMandates()[0].GetState())
	}
}

func TestPortalIsHealthyWithPausedGatewaysAndAPausedVoter(t *testing.T) {
	e := startExchange(t, localcluster.Options{AggregatorCount: 1, GatewayCount: 4})
	website, err := portal.New(e.Description, "")
	require.NoError(t, err)
	defer website.Close()
	for _, name := range append(e.ListGateways(), "ledger-0") {
		require.NoError(t, e.PauseNode(name))
		defer func() { require.NoError(t, e.ResumeNode(name)) }()
	}
	e.WaitUntil("the portal is healthy", func() bool {
		response := httptest.NewRecorder()
		website.ServeHTTP(response, httptest.NewRequestWithContext(e.Context, http.MethodGet, "http://localhost/healthz", nil))
		return response.Code == http.StatusOK
	})
}

func TestRevocationPassesPausedGatewaysAndAPausedVoter(t *testing.T) {
	e := startExchange(t, localcluster.Options{AggregatorCount: 1, GatewayCount: 4})
	member := e.addMember(protocol.Ed25519)
	for _, name := range append(e.ListGateways(), "ledger-0") {
		require.NoError(t, e.PauseNode(name))
		defer func() { require.NoError(t, e.ResumeNode(name)) }()
	}
	// An attempt that waits for a TLS handshake ends after 56 s.
	ctx, cancel := context.WithTimeout(e.Context, 50*time.Second)
	defer cancel()
	startTime := time.Now()
	_, err := member.Revoke(ctx, e.study.GetId())
	require.NoError(t, err)
	t.Logf("the revocation took %v", time.Since(startTime))
}
