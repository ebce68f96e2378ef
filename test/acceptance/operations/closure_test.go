package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (e *exchange) requireClosedAccount(p *patient) *fedfencev1.GetAuditResponse {
	grant, err := p.signGrant()
	require.NoError(e.T, err)
	_, err = p.Send(e.Context, grant)
	require.True(e.T, client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_ACCOUNT_CLOSED), err)
	audit, err := p.GetAudit(e.Context)
	require.NoError(e.T, err)
	require.Equal(e.T, fedfencev1.RevocationKind_REVOCATION_KIND_ACCOUNT_CLOSURE, audit.GetRevocations()[0].GetKind())
	require.Equal(e.T, max(1, audit.GetRevocations()[0].GetTimeMs()), audit.GetClosureTimeMs())
	return audit
}

func TestClosedAccountGrantsNothingAndKeepsItsHistory(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	e.createStudy(e.Researcher, "study")
	p := e.enrollPatients(1)[0]
	stopLoad := e.startLoad(new(eventLog), []*patient{p}, nil)
	e.waitForNewVersion()
	clustertest.RequireFailure(t, "not confirmed", e.Directory, "patient", "close", p.id.String())
	clustertest.RequireFailure(t, "not enrolled", e.Directory, "patient", "close", protocol.NewID().String(), "--yes")
	require.Contains(t, clustertest.RequireOutput(t, e.Directory, "patient", "close", p.id.String(), "--yes"), "Mandates ended: 1.")
	stopLoad()

	mandate := e.requireClosedAccount(p).GetMandates()[0]
	require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_REVOKED, mandate.GetState())
	require.Positive(t, mandate.GetEarned())
	require.Contains(t, clustertest.RequireOutput(t, e.Directory, "patient", "audit", "--patient", p.id.String()), "account_closure")
	receipt := e.saveOutput("patient", "receipt", "--patient", p.id.String())
	require.Equal(t, "account_closure", clustertest.RequireJSON[verifyOutput](t, e.Directory, "verify", receipt).Receipt.Kind)

	// Neither a restart nor a new key opens it again.
	require.NoError(t, e.TerminateNode("ledger-0"))
	require.NoError(t, e.RestartNode("ledger-0"))
	identityPath := filepath.Join(t.TempDir(), "identity.json")
	clustertest.RequireOutput(t, e.Directory, "patient", "rotate-key", p.id.String(), identityPath)
	clustertest.RequireFailure(t, "the account is closed", e.Directory, "patient", "grant", identityPath, "study", "--yes")
	clustertest.RequireOutput(t, e.Directory, "verify", e.saveOutput("ledger", "export"), "--since", receipt)
}
