package cli

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/study"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
)

func TestReviewerSeesTheBudgetAndEachChangeOfTheConfiguration(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	asReviewer := "--credential=" + cli.getPath("board.pem")
	require.NoError(t, os.Rename(provision.GetCredentialPath(cli.clusterDirectory, pki.RoleReviewer), cli.getPath("board.pem")))
	replacements := []string{"compensation: 10", "compensation: 100_000_000"}
	cli.requireFailure("compensation_budget is 1000000 minor units of USD", "study", "create", cli.writeStudy(replacements...))
	cli.requireFailure("expected a whole number from 1", "study", "create", cli.writeStudy("model:", "compensation_budget: 0\nmodel:"))
	replacements = append(replacements, "model:", "compensation_budget: 5_000_000_000\nmodel:")
	created := decodeRemoteJSON[study.StudyRecord](cli, "study", "create", cli.writeStudy(replacements...))
	require.Contains(t, cli.requireSuccess("study", "show", "1"), "awaits a reviewer's approval")
	cli.requireFailure("have the hash "+created.PendingHash, "study", "approve", "1", "--yes", "--terms-hash", created.Terms.Hash, asReviewer)
	_, preview, err := cli.executeCommand("y\n", "study", "approve", "1", "--terms-hash", created.PendingHash, asReviewer)
	require.NoError(t, err)
	require.Contains(t, preview, "Compensation budget once approved: 50000000.00 USD")
	require.Contains(t, cli.requireSuccess("study", "show", "1"), "Too few patients can contribute: 0")
	cli.requireSuccess("patient", "enroll", cli.getPath("patient.json"))
	cli.requireSuccess("patient", "grant", cli.getPath("patient.json"), "1", "--yes")

	replacements = append(replacements, "1s", "2s\n  version_limit: 7", "cohort_size: 10", "cohort_size: 20", "clip_norm: 1.0", "clip_norm: 0.5")
	amendment := decodeRemoteJSON[study.AmendmentRecord](cli, "study", "amend", cli.writeStudy(replacements...), "--yes")
	require.Equal(t, "[{clip_norm 1 0.5 configuration} {cohort_size 10 20 configuration} {schedule.round_duration 1s 2s configuration} "+
		"{schedule.version_limit unset 7 configuration}]", fmt.Sprint(amendment.Changes))
	pending := decodeRemoteJSON[[]study.StudyRecord](cli, "study", "list", "--pending", asReviewer)[0]
	require.Equal(t, amendment.Changes, pending.PendingChanges)
	require.EqualValues(t, 10, pending.CohortSize)
	cli.requireSuccess("study", "approve", "1", "--yes", asReviewer)
	require.Eventually(t, func() bool {
		round := decodeRemoteJSON[study.StudyHistoryRecord](cli, "study", "show", "1").LastRound
		return round != nil && round.CloseTimeMs-round.OpenTimeMs == 2000
	}, clustertest.TestTimeout, clustertest.PollInterval)
	require.Contains(t, cli.requireSuccess("patient", "audit", cli.getPath("patient.json"), "--json"), `"coverage": "covering"`)

	cli.requireSuccess("credential", "revoke", "researcher", string(created.Owner), "--yes")
	require.Contains(t, cli.requireSuccess("study", "show", "1"), "The owner's credential is revoked")
}

func TestRunningFleetFollowsAmendmentsUntilTheBudgetEnds(t *testing.T) {
	t.Parallel()
	cli, servers := startRemoteCLI(t, 1)
	e := clustertest.NewExchange(t, servers)
	dataPath, err := filepath.Abs("../../examples/table/sample.csv")
	require.NoError(t, err)
	writeStudy := func(learningRate string, replacements ...string) string {
		model := fmt.Sprintf("{architecture: logistic, label: risk, sample_data: %q, learning_rate: %s}", dataPath, learningRate)
		return cli.writeStudy(append(replacements, "  fields: [dose, response]\n", "", "file: initial.safetensors", model)...)
	}
	// measureStep waits for a version with the given configuration, and returns the largest change of a parameter in it.
	measureStep := func(durationMs uint32) (step float64) {
		var head *fedfencev1.Version
		e.WaitUntil("a version", func() bool {
			head, err = e.Auditor.GetVersion(e.Context, 1, client.HeadVersion)
			return head.GetConfig().GetDurationMs() == durationMs
		})
		parent, parentErr := fleet.ReadModel(e.Context, e.Auditor, &fedfencev1.Study{Id: 1}, head.GetNumber()-1)
		child, err := fleet.ReadModel(e.Context, e.Auditor, &fedfencev1.Study{Id: 1}, head.GetNumber())
		require.NoError(t, errors.Join(parentErr, err))
		for i, value := range child.Parameters {
			step = max(step, math.Abs(float64(value-parent.Parameters[i])))
		}
		return step
	}
	cli.requireSuccess("study", "create", writeStudy("0.1"))
	fleetErrors := make(chan string, 1)
	go func() {
		_, stderr, _ := clustertest.RunCommand(t, e.Directory, "fleet", "--study", "1", "--data", dataPath, "--devices", "10")
		fleetErrors <- stderr
	}()
	require.Greater(t, measureStep(1000), 1e-3)
	cli.requireSuccess("study", "amend", "--yes", writeStudy("0.000001", "1s", "2s"))
	require.Less(t, measureStep(2000), 1e-4)
	// No round ends after this amendment.
	cli.requireSuccess("study", "pause", "1")
	e.WaitUntil("the last round has ended", func() bool {
		study, _ := e.Auditor.GetStudy(e.Context, 1)
		return study.GetLastRound().GetEndPosition() > 0
	})
	cli.requireSuccess("study", "amend", "--yes", writeStudy("0.1", "model:", "compensation_budget: 110\nmodel:"))
	cli.requireSuccess("study", "resume", "1")
	require.Contains(t, <-fleetErrors, consent.ErrCompensationBudget.Error())
}

func TestVersionLimitThatSpendsTheEvaluationBudgetIsAcceptedWithANotice(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	writeStudy := func(versionLimit string, replacements ...string) string {
		return cli.writeStudy(append(replacements,
			"1s", "1s\n  version_limit: "+versionLimit, "cohort_size: 10", "cohort_size: 2", "privacy: none", "privacy: {epsilon: 20, max_contributions: 3}")...)
	}
	previewAmendment := func(path string) string { return cli.requireSuccess("study", "amend", path, "--dry-run") }
	require.Contains(t, cli.requireSuccess("study", "create", writeStudy("3")), "for an evaluation only up to version 2")
	cli.requireSuccess("study", "amend", writeStudy("2"), "--yes")
	for _, name := range []string{"first.json", "second.json", "third.json"} {
		require.Contains(t, previewAmendment(writeStudy("3")), "for an evaluation only up to version 2")
		cli.requireSuccess("patient", "enroll", cli.getPath(name))
		cli.requireSuccess("patient", "grant", cli.getPath(name), "1", "--yes")
	}
	require.NotContains(t, previewAmendment(writeStudy("3")), "only up to version")
	cli.requireSuccess("study", "amend", writeStudy("3"), "--yes")
	require.Contains(t, previewAmendment(writeStudy("3", "cohort_size: 10", "cohort_size: 3")), "only up to version 2")
	require.Contains(t, previewAmendment(writeStudy("3", "privacy: none", "privacy: {epsilon: 20, max_contributions: 2}")), "only up to version 1")
	require.Contains(t, previewAmendment(writeStudy("3", "privacy: none", "privacy: {epsilon: 20, max_contributions: 3}\n  eligibility: [age > 40]")), "only up to version 2")
	cli.requireSuccess("study", "amend", writeStudy("0"), "--yes")
}

func TestAmendmentSaysThatItIgnoresAnAdaptedClipNorm(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	writeStudy := func(clipNorm string, replacements ...string) string {
		return cli.writeStudy(append(replacements, "clip_norm:", "target_clipped_share: 0.5\nclip_norm: "+clipNorm+" #")...)
	}
	const notice = "clip_norm stays 3, and the file's 0.03 is ignored"
	cli.requireSuccess("study", "create", writeStudy("3"))
	cli.requireFailure(notice, "study", "amend", writeStudy("0.03"), "--yes")
	output := cli.requireSuccess("study", "amend", writeStudy("0.03", "1s", "2s"), "--dry-run")
	require.Contains(t, output, notice)
	require.NotContains(t, output, "learning_rate")
}

func TestApprovedFileWithdrawsAPendingAmendment(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	approved := decodeRemoteJSON[study.StudyRecord](cli, "study", "create", cli.writeStudy())
	require.NoError(t, os.Rename(provision.GetCredentialPath(cli.clusterDirectory, pki.RoleReviewer), cli.getPath("board.pem")))
	for _, replacements := range [][]string{{"compensation: 10", "compensation: 5"}, {"cohort_size: 10", "cohort_size: 20"}} {
		cli.requireSuccess("study", "amend", cli.writeStudy(replacements...), "--yes")
		require.Contains(t, cli.requireSuccess("study", "amend", cli.writeStudy(), "--dry-run"), "withdraws the amendment")
		require.Contains(t, cli.requireSuccess("study", "amend", cli.writeStudy(), "--yes"), "is withdrawn")
		cli.requireFailure("its configuration is unchanged", "study", "amend", cli.writeStudy(), "--yes")
		current := decodeRemoteJSON[study.StudyRecord](cli, "study", "approve", "1", "--yes", "--credential", cli.getPath("board.pem"))
		require.Equal(t, approved.Terms, current.Terms)
		require.Equal(t, approved.CohortSize, current.CohortSize)
	}
}
