package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/cli/study"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestAmendmentOfAPrivateStudySaysWhetherPatientsMustSignAgain(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	writeStudy := func(replacements ...string) string {
		return cli.writeStudy(append(replacements, "privacy: none", "privacy: {epsilon: 20, max_contributions: 3}", "cohort_size: 10", "cohort_size: 100")...)
	}
	cli.requireSuccess("study", "create", writeStudy())
	for expected, replacements := range map[string][]string{
		"requires no new signatures.":                   {"compensation: 10", "compensation: 11"},
		"must sign again before contributing.":          {"[dose, response]", "[dose, response, weight]"},
		"unless the reviewer approves with --editorial": {"title: ", "title: The "},
	} {
		preview := cli.requireSuccess("study", "amend", writeStudy(replacements...), "--dry-run")
		require.Contains(t, preview, expected)
		require.NotContains(t, preview, "would stop covering")
	}
}

func TestStudyAndModelCommands(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	require.Equal(t, "[]\n", cli.requireSuccess("study", "list", "--json"))
	created := decodeRemoteJSON[study.StudyRecord](cli, "study", "create", cli.writeStudy())
	require.EqualValues(t, 2, created.ParameterCount)
	cli.requireFailure("already_exists", "study", "create", cli.writeStudy())
	require.Contains(t, cli.requireSuccess("study", "list"), "dose-response")
	require.Contains(t, cli.requireSuccess("study", "show", "1"), "0.10 USD per included update")
	cli.requireFailure("not_found", "study", "show", "absent")

	cli.requireSuccess("patient", "enroll", cli.getPath("patient.json"))
	cli.requireSuccess("patient", "grant", cli.getPath("patient.json"), "dose-response", "--yes")
	cli.requireFailure("equal the study's current terms", "study", "amend", cli.writeStudy())
	cli.requireFailure("cannot set or unset fed_adam", "study", "amend", cli.writeStudy("cohort_size:", "server_optimizer: fedadam\ncohort_size:"))
	raised := decodeRemoteJSON[study.AmendmentRecord](cli, "study", "amend", cli.writeStudy("compensation: 10", "compensation: 11"), "--dry-run")
	require.Equal(t, study.AmendmentRecord{StudyID: 1, Terms: raised.Terms, Changes: []display.ChangeRecord{{Key: "compensation", Old: "0.10 USD", New: "0.11 USD", Kind: protocol.DifferenceNarrowing}}, CoveringCount: 1}, raised)
	widened := cli.writeStudy("[dose, response]", "[dose, response, weight]")
	for _, step := range []struct {
		answer          string
		expectedVersion uint32
	}{{"", 1}, {"n\n", 1}, {"y\n", 2}} {
		_, stderr, err := cli.executeCommand(step.answer, "study", "amend", widened)
		require.Equal(t, step.expectedVersion == 2, err == nil, "error: %v", err)
		require.Contains(t, stderr, "would stop covering the study: 1 of 1")
		require.Equal(t, step.expectedVersion, decodeRemoteJSON[study.StudyHistoryRecord](cli, "study", "show", "dose-response", "--rounds=3").Terms.Version)
	}

	require.Equal(t, "paused", decodeRemoteJSON[study.StudyRecord](cli, "study", "pause", "dose-response").State)
	resumed := decodeRemoteJSON[study.StudyRecord](cli, "study", "resume", "dose-response", "--at=2100-01-01")
	require.Equal(t, "active 2100-01-01T00:00:00Z", resumed.State+" "+command.FormatTime(resumed.StartTimeMs))
	cli.requireFailure("not confirmed", "study", "close", "dose-response")
	require.Equal(t, "closed", decodeRemoteJSON[study.StudyRecord](cli, "study", "close", "dose-response", "--yes").State)
	cli.requireFailure("closed", "study", "resume", "dose-response")
	cli.requireFailure("takes no grants", "patient", "grant", cli.getPath("patient.json"), "dose-response", "--yes")

	output := cli.getPath("model.safetensors")
	require.NoError(t, os.WriteFile(output, []byte("other content"), 0o600))
	cli.requireFailure("pass --force", "model", "get", "dose-response", "-o", output)
	cli.requireFailure("not_found", "model", "get", "dose-response", "-o", output, "--version=5", "--force")
	record := decodeRemoteJSON[study.ModelRecord](cli, "model", "get", "dose-response", "-o", output, "--force")
	model, err := os.ReadFile(output)
	require.NoError(t, err)
	require.Equal(t, created.HeadModelHash, fmt.Sprintf("%x", sha256.Sum256(model)))
	require.Equal(t, created.HeadModelHash, record.ModelHash)
}
