package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/cli/study"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func TestCardHasTheResultsOfItsParametersAndAValidReceipt(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	e, studyPath, dataPath := clustertest.NewExchange(t, started), cli.getPath("study.yaml"), writeTable(t, "pulse,event\n70,0\n90,1\n")
	require.NoError(t, os.WriteFile(studyPath, []byte(pulseStudyText), 0o600))
	cli.requireSuccess("study", "create", studyPath)
	waitForFleetExit := startWaitingFleet(t, e, dataPath)
	e.WaitUntil("training has ended", func() bool {
		study, _ := e.Auditor.GetStudy(e.Context, 1)
		return study.GetHeadVersion() == 2
	})
	e.WaitUntil("the device uploads within the round of an evaluation", func() bool {
		_, _, err := cli.executeCommand("", "study", "evaluate", "heart")
		if err != nil {
			require.ErrorContains(t, err, "was aborted")
		}
		return err == nil
	})
	cli.requireSuccess("study", "rollback", "heart", "1", "--yes")
	cli.requireSuccess("study", "rollback", "heart", "3", "--yes")

	for version, trainedVersion := range []uint64{0, 1, 2, 2, 1, 2} {
		card := decodeRemoteJSON[study.CardRecord](cli, "model", "card", "heart", fmt.Sprint("--version=", version))
		require.Equal(t, trainedVersion, card.TrainedVersion)
		require.Len(t, append(card.Results, card.OtherResults...), 1)
		require.Equal(t, trainedVersion == 2, len(card.Results) == 1)
	}
	cli.requireFailure("expected researcher", "model", "card", "heart", "--credential", provision.GetCredentialPath(started.Directory, pki.RoleAuditor))
	cli.requireSuccess("model", "card", "heart", "--version=2", "-o", cli.getPath("card.md"))
	text, err := os.ReadFile(cli.getPath("card.md"))
	require.NoError(t, err)
	require.Regexp(t, "(?s)\n````text\nTitle: +<b>Heart</b> ```\n.*No noise was added.*## Results of this model.*accuracy.*## Settings.*clip norm 1.*## Terms.*pulse", string(text))
	receipt := regexp.MustCompile("(?s)## Receipt.*```text\n(.*)```").FindSubmatch(text)[1]
	require.NoError(t, os.WriteFile(cli.getPath("receipt"), receipt, 0o600))
	require.EqualValues(t, 2, decodeAuditingJSON[display.DocumentRecord](cli, "verify", cli.getPath("receipt")).Receipt.Published.Version)

	cli.requireSuccess("model", "get", "heart", "-o", cli.getPath("head.safetensors"))
	expected := cli.requireSuccess("model", "predict", cli.getPath("head.safetensors"), "--data", dataPath)
	require.Equal(t, expected, cli.requireSuccess("model", "predict", "heart", "--data", dataPath))
	require.NotEqual(t, expected, cli.requireSuccess("model", "predict", "heart", "--version=1", "--data", dataPath))
	require.FileExists(t, string(decodeRemoteJSON[study.ExportRecord](cli, "model", "export", "heart", "-o", cli.getPath("head.onnx")).File))
	cli.requireSuccess("study", "close", "heart", "--yes")
	waitForFleetExit()
}

func TestSavedModelHasTheHashOfItsReceiptAlsoAfterAnAmendment(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	studyPath := cli.getPath("study.yaml")
	text := strings.Replace(pulseStudyText, "ranges: {pulse: [40, 120]}", "sample_data: "+writeTable(t, "pulse,event\n"+strings.Repeat("70,0\n99,1\n", 20)), 1)
	require.NoError(t, os.WriteFile(studyPath, []byte(text+"\npaused: true"), 0o600))
	cli.requireSuccess("study", "create", studyPath)
	saved := decodeRemoteJSON[study.ModelRecord](cli, "model", "get", "heart", "-o", cli.getPath("model.safetensors"))
	file, err := os.ReadFile(string(saved.File))
	require.NoError(t, err)
	require.Contains(t, string(file), "fedfence.columns")
	require.Equal(t, saved.ModelHash, fmt.Sprintf("%x", sha256.Sum256(file)))

	text = strings.Replace(text, "privacy: none", "privacy: none, columns: {pulse: {range: [20, 90]}}", 1)
	require.NoError(t, os.WriteFile(studyPath, []byte(text), 0o600))
	cli.requireSuccess("study", "amend", studyPath, "--yes")
	require.Len(t, decodeRemoteJSON[study.CardRecord](cli, "model", "card", "heart").Terms, 2)
	require.Equal(t, saved, decodeRemoteJSON[study.ModelRecord](cli, "model", "get", "heart", "-o", string(saved.File), "--force"))
}
