package cli

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/cli/patient"
	"github.com/vuong-health-commons/fedfence/internal/cli/study"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestStudyRunsOnlyUnderReview(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	identityPath, asReviewer := cli.getPath("patient.json"), "--credential="+cli.getPath("board.pem")
	asOwner := "--credential=" + provision.GetCredentialPath(cli.clusterDirectory, pki.RoleResearcher)
	require.NoError(t, os.Rename(provision.GetCredentialPath(cli.clusterDirectory, pki.RoleReviewer), cli.getPath("board.pem")))
	cli.requireSuccess("patient", "enroll", identityPath)

	created := decodeRemoteJSON[study.StudyRecord](cli, "study", "create", cli.writeStudy())
	require.Equal(t, "pending", created.ReviewState)
	require.Empty(t, decodeRemoteJSON[[]study.StudyRecord](cli, "study", "list"))
	require.Len(t, decodeRemoteJSON[[]study.StudyRecord](cli, "study", "list", "--pending", asReviewer), 1)
	cli.requireFailure("not_found", "patient", "grant", identityPath, "1", "--yes")
	cli.requireFailure("permission_denied", "study", "approve", "1", "--yes", asOwner)
	_, stderr, err := cli.executeCommand("n\n", "study", "approve", "1", asReviewer)
	require.ErrorContains(t, err, "not confirmed")
	require.Contains(t, stderr, "No noise is added")

	cli.requireSuccess("study", "reject", "1", "--yes", "--comment", "Pay more.", asReviewer)
	require.Equal(t, &study.ReviewRecord{Decision: "reject", Comment: "Pay more."}, decodeRemoteJSON[study.StudyRecord](cli, "study", "show", "1", asOwner).LastReview)
	cli.requireFailure("has no pending terms", "study", "approve", "1", "--yes", asReviewer)
	raised := cli.writeStudy("compensation: 10", "compensation: 20")
	cli.requireFailure("--editorial needs the reviewer's credential", "study", "amend", raised, "--yes", "--editorial")
	submitted := decodeRemoteJSON[study.AmendmentRecord](cli, "study", "amend", raised, "--yes")
	require.True(t, submitted.Submitted && !submitted.Applied)
	cli.requireFailure("the pending terms have the hash", "study", "approve", "1", "--yes", "--terms-hash", created.Terms.Hash, asReviewer)
	cli.requireSuccess("study", "approve", "1", "--yes", "--terms-hash", submitted.Terms.Hash, asReviewer)
	require.Equal(t, submitted.Terms.Hash, decodeRemoteJSON[patient.GrantRecord](cli, "patient", "grant", identityPath, "1", "--yes").Terms.Hash)

	suspended := decodeRemoteJSON[study.StudyRecord](cli, "study", "suspend", "1", asReviewer)
	require.True(t, suspended.LastRound == nil || suspended.LastRound.State == "aborted")
	cli.requireFailure("a reviewer has suspended the study", "patient", "grant", identityPath, "1", "--yes")
	require.Contains(t, cli.requireSuccess("study", "resume", "1"), "No round opens")
	cli.requireFailure("permission_denied", "study", "reinstate", "1", asOwner)
	require.Equal(t, "approved", decodeRemoteJSON[study.StudyRecord](cli, "study", "reinstate", "1", asReviewer).ReviewState)
	cli.requireSuccess("ledger", "export", "--output", cli.getPath("export"))
	require.EqualValues(t, 2, decodeAuditingJSON[display.DocumentRecord](cli, "verify", cli.getPath("export")).Replay.SignatureCount)
}

// readerFunc is an io.Reader.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestPatientSignsTheTermsShownAndSeesEveryAmendment(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	writeStudy := func(description string) string {
		return cli.writeStudy("Your device fits a line to your doses and responses.", description+`
  language: en
  translations:
    vi: {title: Đáp ứng, description: Không bán., purpose_label: Nghiên cứu, field_labels: {dose: Liều, response: Đáp ứng}}`)
	}
	_, stderr, err := cli.executeCommand("", "study", "create", writeStudy("Nevr sold."))
	require.NoError(t, err)
	require.Contains(t, stderr, "Approved at once")
	identityPath := cli.getPath("patient.json")
	cli.requireSuccess("patient", "enroll", identityPath)
	_, stderr, _ = cli.executeCommand("n\n", "patient", "grant", identityPath, "1", "--language=vi-VN")
	require.Contains(t, stderr, "Liều (dose)")
	first := decodeRemoteJSON[patient.GrantRecord](cli, "patient", "grant", identityPath, "1", "--yes", "--expires=30d")
	requireCoverage := func(expected string) {
		t.Helper()
		mandates := decodeRemoteJSON[patient.AuditRecord](cli, "patient", "audit", identityPath).Mandates
		require.Equal(t, expected, mandates[len(mandates)-1].Coverage)
	}

	cli.requireSuccess("study", "amend", writeStudy("Never sold."), "--yes", "--editorial")
	requireCoverage("covering")
	// The terms change while the prompt is on the screen.
	_, _, err = cli.executeWithInput(readerFunc(func(buffer []byte) (int, error) {
		_, _, err := cli.executeCommand("y\n", "study", "amend", writeStudy("Licensed to insurers."))
		return copy(buffer, "y\n"), err
	}), "patient", "grant", identityPath, "1")
	require.ErrorContains(t, err, "changed after they were shown")
	requireCoverage("signature_required")
	cli.requireSuccess("study", "amend", writeStudy("Never sold."), "--yes")
	requireCoverage("signature_required")
	require.Contains(t, cli.requireSuccess("patient", "audit", identityPath), "Not contributing to dose-response until you sign again")

	study := decodeRemoteJSON[patient.AuditRecord](cli, "patient", "audit", identityPath).Studies[0]
	require.Equal(t, []display.TermsRecord{first.Terms}, study.SignedTerms)
	require.Len(t, study.Amendments, 3)
	require.True(t, study.Amendments[0].Editorial)
	require.Equal(t, []display.ChangeRecord{{Key: "texts.en.description", Old: "Never sold.", New: "Licensed to insurers.", Kind: protocol.DifferenceText}}, study.Amendments[1].Changes)
	cli.requireSuccess("patient", "receipt", identityPath, "--output", cli.getPath("receipt"))
	require.Equal(t, first.Terms.Texts, decodeAuditingJSON[display.DocumentRecord](cli, "verify", cli.getPath("receipt")).Receipt.Granted.Terms.Texts)

	require.Equal(t, first.ExpiryMs, decodeRemoteJSON[patient.GrantRecord](cli, "patient", "grant", identityPath, "1", "--yes").ExpiryMs)
	requireCoverage("covering")
}

func TestStudyWhoseNoiseDrownsItsSignalIsRefusedExceptInABenchmark(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	drowned := cli.writeStudy("privacy: none", "privacy: {epsilon: 1}")
	cli.requireFailure("Any one of these changes is enough: cohort_size: ", "study", "create", drowned)
	require.NoError(t, clustertest.NewRoleClient(t, started, pki.RoleOperator).MarkBenchmarkCluster(t.Context()))
	output := cli.requireSuccess("study", "create", drowned)
	require.Contains(t, output, "allows 35 full rounds for every 10 patients")
	require.Contains(t, output, "BENCHMARK CLUSTER")
	cli.requireSuccess("patient", "enroll", cli.getPath("patient.json"))
	_, stderr, _ := cli.executeCommand("", "patient", "grant", cli.getPath("patient.json"), "1")
	require.Contains(t, stderr, "BENCHMARK CLUSTER")
}

func TestAuditShowsTheSpentBudgetAlsoAfterARestore(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	limits := decodeRemoteJSON[study.StudyRecord](cli, "study", "create", cli.writeStudy("1s", "1s\n  version_limit: 0", "privacy: none", "privacy: {max_contributions: 2}")).Terms.Privacy
	cli.requireFailure("Any one of these changes", "study", "amend", cli.writeStudy("privacy: none", "privacy: {epsilon: 0.1}"), "--yes")
	identityPath := cli.getPath("patient.json")
	cli.requireSuccess("patient", "enroll", identityPath)
	cli.requireSuccess("patient", "grant", identityPath, "1", "--yes")
	contributeUntil(cli, started, 2, identityPath)
	requireExhaustedBudget := func() {
		t.Helper()
		cli.requireSuccess("patient", "grant", identityPath, "1", "--yes")
		audit := decodeRemoteJSON[patient.AuditRecord](cli, "patient", "audit", identityPath)
		expected := patient.SpendingRecord{Spent: limits.Budget, SpentEpsilon: privacy.ComputeEpsilon(limits.Budget)}
		require.Equal(t, expected, audit.Studies[0].SpendingRecord)
		require.Equal(t, expected, audit.SpendingRecord)
		require.Equal(t, "budget_exhausted", audit.Mandates[len(audit.Mandates)-1].Coverage)
	}
	requireExhaustedBudget()
	require.Contains(t, cli.requireSuccess("patient", "audit", identityPath), "Total over all private studies: epsilon 4 ")

	cli.requireSuccess("backup", cli.getPath("backup"))
	cli.restoreBackup(started)
	clustertest.ReopenRestoredCluster(t, cli.clusterDirectory)
	requireExhaustedBudget()
}

// restoreBackup replaces the started cluster with one from the directory "backup".
func (cli *remoteCLI) restoreBackup(started *localcluster.Cluster) {
	t := cli.t
	require.NoError(t, started.StopNodes())
	nodes, err := provision.PlanNodes(1, 1, clustertest.NewPortPool(t).ReserveAddress)
	require.NoError(t, err)
	cli.clusterDirectory = cli.getPath("restored")
	_, err = executeRootCommand(t, "restore", cli.getPath("backup"), "--cluster", cli.clusterDirectory,
		"--ledger-address", nodes[0].Address, "--aggregator-address", nodes[1].Address+","+nodes[1].PeerAddress)
	require.NoError(t, err)
	clustertest.StartCluster(t, localcluster.Options{Directory: cli.clusterDirectory})
}

func TestStudyIsNeverApprovedAutomaticallyOutsideALoopbackCluster(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	path := provision.GetClusterPath(started.Directory)
	description, err := protocol.LoadCluster(path)
	require.NoError(t, err)
	// These commands never connect to an aggregator.
	description.Aggregators[0].Address = "aggregator.invalid:443"
	encoded, err := json.Marshal(description)
	require.NoError(t, errors.Join(err, os.WriteFile(path, encoded, 0o600)))

	require.Equal(t, "pending", decodeRemoteJSON[study.StudyRecord](cli, "study", "create", cli.writeStudy()).ReviewState)
	cli.requireSuccess("study", "approve", "1", "--yes")
	raised := cli.writeStudy("compensation: 10", "compensation: 20")
	cli.requireFailure("of a loopback cluster", "study", "amend", raised, "--yes", "--editorial")
	require.False(t, decodeRemoteJSON[study.AmendmentRecord](cli, "study", "amend", raised, "--yes").Applied)
}
