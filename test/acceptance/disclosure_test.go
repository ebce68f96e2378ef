package acceptance

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// startPrivateExchange returns an exchange whose paused study "private" has one weight, and a cohort of 1,000.
func startPrivateExchange(t *testing.T, maxContributions uint64, criteria ...protocol.Criterion) *exchange {
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	terms, err := client.ParseStudyTerms(e.study)
	require.NoError(t, err)
	terms.Criteria = criteria
	terms.Privacy = protocol.Privacy{Budget: maxContributions * protocol.DefaultPrivacyCharge, Charge: protocol.DefaultPrivacyCharge}
	encoded, err := client.EncodeTerms(1, terms)
	require.NoError(t, err)
	e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
		Name: "private", Terms: encoded, InitialModel: e.downloadModel(0), Paused: true,
		Config: &fedfencev1.RoundConfig{DurationMs: 1000, CohortSize: 1000, ClipNorm: 1},
	})
	return e
}

func (e *exchange) downloadModel(version uint64) []byte {
	response, err := e.Researcher.GetModel(e.Context, e.study.GetId(), version)
	require.NoError(e.T, err)
	return response.GetModel()
}

func (e *exchange) requestSum() {
	_, err := e.Researcher.RequestQuery(e.Context, e.study.GetId(), &fedfencev1.Query{Kind: "sum/1", Definition: []byte("{}"), ValueCount: 1})
	require.NoError(e.T, err)
}

// waitForDiagnostic returns the researcher's progress once it has a blocking diagnostic with the code.
func (e *exchange) waitForDiagnostic(code string) (progress *fedfencev1.GetRoundProgressResponse) {
	e.WaitUntil("the diagnostic "+code, func() bool {
		progress, _ = e.Researcher.GetRoundProgress(e.Context, e.study.GetId())
		return slices.ContainsFunc(progress.GetDiagnostics(), func(d *fedfencev1.Diagnostic) bool { return d.GetCode() == code && d.GetBlocking() })
	})
	return progress
}

func TestOnlyReviewersAndAuditorsLearnMandateIndexes(t *testing.T) {
	t.Parallel()
	e := startPrivateExchange(t, 1)
	member := e.addMember(protocol.Ed25519)
	e.resumeStudy()
	e.waitForVersion(e.contributeUpdateWithResends(member, "aggregator-0", 1) + 1)
	verifier, err := audit.NewVerifier(e.Description)
	require.NoError(t, err)
	exportPath := filepath.Join(t.TempDir(), "export")
	verifyArguments := []string{"verify", exportPath}
	for role, hasIndexes := range map[pki.Role]bool{pki.RoleResearcher: false, pki.RoleOperator: false, pki.RoleReviewer: true, pki.RoleAuditor: true} {
		credential, path := "--credential="+provision.GetCredentialPath(e.Directory, role), filepath.Join(t.TempDir(), "receipt")
		model := clustertest.RequireJSON[map[string]any](t, e.Directory, "model", "get", "private", credential, "-o", path+".model")
		assert.Equal(t, hasIndexes, model["manifest"] != nil, "manifest for %s", role)
		assert.Equal(t, role == pki.RoleResearcher, model["counts_withheld"], role)
		assert.Equal(t, role != pki.RoleResearcher, model["contributor_count"] == 1.0, role)

		output := clustertest.RequireOutput(t, e.Directory, "model", "receipt", "private", credential, "-o", path)
		assert.Regexp(t, fmt.Sprintf("Manifest commitment: +%s\n", model["manifest_commitment"]), output)
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		receipt, err := verifier.OpenReceipt(text)
		require.NoError(t, err)
		assert.Equal(t, hasIndexes, receipt.Record.GetCommand().GetPublish().GetManifest() != nil, "receipt's manifest for %s", role)
		assert.Equal(t, hasIndexes, receipt.Record.GetRetired() != nil, "retired mandates for %s", role)
		assert.Equal(t, hasIndexes, receipt.Record.GetCommand().GetRequestId() != nil, "salt for %s", role)
		verifyArguments = append(verifyArguments, "--since", path)

		if role == pki.RoleResearcher {
			continue // It gets no statement.
		}
		line := map[bool]string{true: "Test study,0,1,5,USD", false: "Test study,,1,5,USD"}[hasIndexes]
		assert.Contains(t, clustertest.RequireOutput(t, e.Directory, "statement", "--study=private", credential), line)
	}
	_, err = e.Researcher.ExcludeMandates(e.Context, e.study.GetId(), []uint32{0}, "Test.")
	assert.ErrorContains(t, err, "permission_denied")
	clustertest.RequireOutput(t, e.Directory, "study", "exclude", "private", "0", "--reason=Test.", "--yes")
	clustertest.RequireOutput(t, e.Directory, "ledger", "export", "-o", exportPath)
	clustertest.RequireOutput(t, e.Directory, verifyArguments...)
}

func TestResearcherGetsNoExactCountUnderEligibilityCriteria(t *testing.T) {
	t.Parallel()
	checkWithheldCounts(t, protocol.Criterion{Column: "ecg", Operator: "=", Value: "0"})
}

// The second patient's device is absent, as after a crash of its training code or without records.
func TestResearcherGetsNoExactCountWithoutEligibilityCriteria(t *testing.T) {
	t.Parallel()
	checkWithheldCounts(t)
}

func checkWithheldCounts(t *testing.T, criteria ...protocol.Criterion) {
	e := startPrivateExchange(t, 2, criteria...)
	id, eligible := e.study.GetId(), e.addMember(protocol.Ed25519)
	e.addMember(protocol.Ed25519)
	e.resumeStudy()
	e.waitForVersion(e.contributeUpdateWithResends(eligible, "aggregator-0", 1) + 1)
	e.requestSum()
	e.WaitUntil("the query's round", func() bool {
		study, _ := e.Public.GetStudy(e.Context, id)
		return study.GetLastRound().GetQuery() != nil
	})
	e.waitForVersion(e.contributeUpdateWithResends(eligible, "aggregator-0", 1) + 1)

	versions, err := e.Researcher.ListVersions(e.Context, id, 1)
	require.NoError(t, err)
	for _, version := range versions {
		count := version.GetContributorCount()
		assert.True(t, count > 0 && count%10 == 0 && version.GetTotalWeight() == uint64(count), "%v", version)
		model, err := tensor.ParseModel(e.downloadModel(version.GetNumber()))
		require.NoError(t, err)
		if version.GetQueryKind() != "" {
			assert.Contains(t, model.Metadata[tensor.QueryResultKey], fmt.Sprintf(`"contributor_count":%d,`, count))
		}
	}
	for _, reader := range []*client.Client{e.Public, e.Registrar, e.Researcher} {
		study, err := reader.GetStudy(e.Context, id)
		require.NoError(t, err)
		assert.Equal(t, map[string]uint64{"USD": 2 * 1010 * 5}, study.GetCompensationPaid())
	}
	impact, err := e.Researcher.AmendTerms(e.Context, &fedfencev1.AmendTermsRequest{StudyId: id, Config: e.study.GetConfig(), DryRun: true})
	require.NoError(t, err)
	assert.Zero(t, impact.GetCoveringCount())
	rounds, err := e.Researcher.ListRounds(e.Context, id, 1)
	require.NoError(t, err)
	require.ErrorIs(t, e.Researcher.WatchRounds(e.Context, 0, func(round *fedfencev1.Round) error {
		if rounds = append(rounds, round); round.GetEndPosition() == versions[1].GetPinnedPosition() {
			return io.EOF
		}
		return nil
	}), io.EOF)
	for _, round := range rounds {
		require.Nil(t, round.GetCounts())
	}
	progress := e.waitForDiagnostic("too_few_devices")
	mandates, err := json.Marshal(progress.GetMandates())
	require.NoError(t, err)
	require.JSONEq(t, `{"total": 2}`, string(mandates))
	require.Nil(t, progress.GetCounts())
	shown := clustertest.RequireOutput(t, e.Directory, "study", "show", "private", "--rounds=1000")
	for _, pattern := range []string{"have spent their privacy budgets", `aborted: too few contributors, below the minimum\.\n`, `\d0 ± 20 `, "at most 101.00 USD"} {
		require.Regexp(t, pattern, shown)
	}
	clustertest.RequireFailure(t, "would reveal which patients are eligible", e.Directory, "statement", "--study=private")

	study, err := e.Auditor.GetStudy(e.Context, id)
	require.NoError(t, err)
	require.Equal(t, map[string]uint64{"USD": 2 * 5}, study.GetCompensationPaid())
	patientAudit, err := eligible.GetAudit(e.Context)
	require.NoError(t, err)
	require.EqualValues(t, 2*5, patientAudit.GetMandates()[0].GetEarned())
}

func TestStudyWithSpentBudgetsOpensOnlyQueriesUntilAPatientJoins(t *testing.T) {
	t.Parallel()
	e := startPrivateExchange(t, 1)
	member := e.addMember(protocol.Ed25519)
	e.resumeStudy()
	e.waitForDiagnostic("too_few_devices")
	lastRound := e.waitForVersion(e.contributeUpdateWithResends(member, "aggregator-0", 1) + 1).GetRound()
	e.waitForDiagnostic("privacy_budgets_spent")
	require.Regexp(t, "Not publishing: +Too few patients have privacy budget left", clustertest.RequireOutput(t, e.Directory, "study", "show", "private"))

	e.requestSum()
	round := e.waitForDiagnostic("privacy_budgets_spent").GetStudy().GetLastRound()
	require.Equal(t, lastRound+1, round.GetNumber())
	require.NotNil(t, round.GetQuery())
	e.waitForVersion(e.contributeUpdateWithResends(e.addMember(protocol.Ed25519), "aggregator-0", 1) + 1)
}
