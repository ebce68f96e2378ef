package cli

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/study"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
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
