package operations

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func (e *exchange) amendConfig(change func(*fedfencev1.RoundConfig)) {
	config := e.getStudy().GetConfig()
	change(config)
	response, err := e.Researcher.AmendTerms(e.Context, &fedfencev1.AmendTermsRequest{StudyId: studyID, Config: config})
	require.NoError(e.T, err)
	_, err = clustertest.NewRoleClient(e.T, e.Cluster, pki.RoleReviewer).ApproveStudy(e.Context, response.GetStudy())
	require.NoError(e.T, err)
}

func (e *exchange) getModel(version uint64) []byte {
	response, err := e.Auditor.GetModel(e.Context, studyID, version)
	require.NoError(e.T, err)
	return response.GetModel()
}

// The checker recomputes every model with the configuration of its round, and checks every manifest against the exclusion.
func TestAmendedAndCorrectedStudyPassesEveryAudit(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{})
	e.createStudy(e.Researcher, "study")
	start, log, patients := history.ReadClock(), new(eventLog), e.enrollPatients(5)
	stopLoad := e.startLoad(log, patients, nil)
	e.waitForNewVersion()
	e.amendConfig(func(c *fedfencev1.RoundConfig) { c.DurationMs, c.CohortSize, c.ClipNorm = 1500, 100_000, 0.25 })
	clustertest.RequireOutput(t, e.Directory, "study", "exclude", "study", "0", "--reason", "Sends noise.", "--yes")
	e.changeConsent(log, patients[0], false)
	e.waitForNewVersion()
	e.waitForNewVersion()
	clustertest.RequireFailure(t, "has no version 9999", e.Directory, "study", "rollback", "study", "9999", "--yes")
	rollback := clustertest.RequireJSON[struct{ Version uint64 }](t, e.Directory, "study", "rollback", "study", "1", "--yes").Version
	e.waitForNewVersion()
	e.amendConfig(func(c *fedfencev1.RoundConfig) { c.CompensationBudget = 101_000 * 5 })
	e.WaitUntil("the end of the budget", func() bool {
		return strings.Contains(clustertest.RequireOutput(t, e.Directory, "study", "show", "study"), "The compensation budget is exhausted")
	})
	stopLoad()
	require.Empty(t, e.checkHistory(start, log.events).Violations)
	require.Contains(t, clustertest.RequireOutput(t, e.Directory, "patient", "audit", "--patient", patients[0].id.String()), "You were excluded")

	directory := t.TempDir()
	receipt := clustertest.RequireOutput(t, e.Directory, "model", "receipt", "study", "--version", fmt.Sprint(rollback), "-o", directory+"/receipt")
	require.Contains(t, receipt, fmt.Sprintf("%d, SHA-256 %x", rollback, sha256.Sum256(e.getModel(1))))
	e.createBackup(directory + "/backup")
	restored := startRestoredCluster(t, directory+"/backup", 1)
	require.Equal(t, e.getModel(1), restored.getModel(rollback))
	require.EqualValues(t, 1, restored.getStudy().GetExcludedPatientCount())
	require.Regexp(t, "Not publishing: +The ledger was restored", clustertest.RequireOutput(t, restored.Directory, "study", "show", "study"))
	restored.enrollPatients(1) // The statement of an export ends before the time of its last record.
	clustertest.RequireOutput(t, restored.Directory, "ledger", "export", "-o", directory+"/export")
	for _, source := range []string{"--study=study", "--export=" + directory + "/export"} {
		statement := clustertest.RequireJSON[struct{ Totals map[string]uint64 }](t, restored.Directory, "statement", source)
		require.Equal(t, statement.Totals, restored.getStudy().GetCompensationPaid())
	}
}
