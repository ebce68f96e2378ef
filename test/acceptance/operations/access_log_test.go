package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

type access struct {
	Node, Reader, Resource string
	PatientID              string `json:"patient_id"`
	StudyID                int    `json:"study_id"`
}

// listAccesses omits the repetitions that a client's retries cause.
func (e *exchange) listAccesses(arguments ...string) []access {
	return slices.Compact(clustertest.RequireJSON[[]access](e.T, e.Directory, append([]string{"access-log"}, arguments...)...))
}

func TestAccessLogNamesEachReaderAcrossNodes(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1, GatewayCount: 1})
	e.createStudy(e.Researcher, "study")
	p, atReplica, atGateway := e.enrollPatients(1)[0], client.OnlyAt("ledger-0"), client.OnlyAt("gateway-0")
	e.changeConsent(new(eventLog), p, false)
	audit, ownErr := p.GetAudit(e.Context, atGateway)
	_, auditErr := e.Registrar.GetPatientAudit(e.Context, p.id, atGateway)
	_, receiptErr := e.Auditor.GetPatientReceipt(e.Context, p.id, audit.GetMandates()[0].GetGrantPosition(), atReplica)
	_, modelErr := e.Researcher.GetModel(e.Context, studyID, 0, atReplica)
	_, manifestErr := e.Auditor.GetVersion(e.Context, studyID, 0, atReplica)
	exportErr := e.Auditor.ExportRecords(e.Context, 0, func(*fedfencev1.Record) error { return nil }, atReplica)
	require.NoError(t, errors.Join(ownErr, auditErr, receiptErr, modelErr, manifestErr, exportErr))
	// The entries of staff need no orderly shutdown.
	require.NoError(t, errors.Join(e.KillNode("ledger-0"), e.RestartNode("ledger-0"), e.WaitUntilReady(e.Context)))

	id := p.id.String()
	patientReads := []access{{"gateway-0", "registrar/registrar", "audit", id, 0}, {"ledger-0", "auditor/auditor", "receipt", id, 0}}
	modelRead := access{"ledger-0", "researcher/researcher", "model", "", studyID}
	require.ElementsMatch(t, slices.Concat(patientReads, []access{
		modelRead, {"ledger-0", "auditor/auditor", "manifest", "", studyID}, {"ledger-0", "auditor/auditor", "export", "", 0},
	}), slices.DeleteFunc(e.listAccesses("--from", "1d"), func(a access) bool { return a.Resource == "access-log" }))
	require.ElementsMatch(t, append(patientReads, access{"gateway-0", "patient", "audit", id, 0}), e.listAccesses("--patient", id))
	require.Equal(t, []access{modelRead}, e.listAccesses("--reader", "researcher/researcher", "--resource", "model"))
	require.NotEmpty(t, e.listAccesses("--resource", "access-log"))
	require.Empty(t, e.listAccesses("--to", "1d"))

	operator := "--credential=" + provision.GetCredentialPath(e.Directory, pki.RoleOperator)
	require.Equal(t, []access{{"gateway-0", "registrar/registrar", "audit", "", 0}}, e.listAccesses("--resource", "audit", operator))
	clustertest.RequireFailure(t, "requires a role in [auditor]", e.Directory, "access-log", "--patient", id, operator)
	clustertest.RequireFailure(t, `role is "vu-lan"`, e.Directory, "access-log", "--reader", "vu-lan")

	require.NoError(t, e.KillNode("gateway-0"))
	stdout, stderr, err := clustertest.RunCommand(t, e.Directory, "access-log")
	require.Error(t, err)
	require.Contains(t, stderr, "the entries of gateway-0 are missing")
	require.Contains(t, string(stdout), fmt.Sprintf("study %d, version 0", studyID))
}

func TestFailingAccessLogRefusesStaffButNotPatients(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	p, logPath := e.enrollPatients(1)[0], filepath.Join(e.GetDataDirectory("ledger-0"), "access-log")
	require.NoError(t, os.WriteFile(logPath, nil, 0o600))
	_, err := p.GetAudit(e.Context)
	require.NoError(t, err)
	_, err = e.Registrar.GetPatientAudit(e.Context, p.id, client.MaxAttempts(1))
	require.ErrorAs(t, err, new(*client.UnavailableError))
	e.waitForMetric("ledger-0", `fedfence_ledger_access_log_errors_total [1-9]\d*`)

	require.NoError(t, os.Remove(logPath))
	_, err = e.Registrar.GetPatientAudit(e.Context, p.id)
	require.NoError(t, err)
	require.Len(t, e.listAccesses("--reader", "patient"), 1)
}
