package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

func TestWaitingFleetAnswersTheEvaluationThatTheCompensationBudgetReserves(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	e, studyPath, dataPath := clustertest.NewExchange(t, started), cli.getPath("study.yaml"), cli.getPath("rows.csv")
	require.NoError(t, os.WriteFile(dataPath, []byte("pulse,event\n70,0\n90,1\n"), 0o600))
	// A round may cost 2 and does cost 1, so training stops after 3 versions, and 2 queries can follow.
	require.NoError(t, os.WriteFile(studyPath, []byte(`name: heart
title: Heart
terms: {purpose: research, compensation: 1, currency: USD, description: Test., privacy: none}
schedule: {round_duration: 1s}
cohort_size: 1
min_contributors: 1
clip_norm: 1
compensation_budget: 6
model: {architecture: logistic, label: event > 0, ranges: {pulse: [40, 120]}}`), 0o600))
	cli.requireSuccess("study", "create", studyPath)
	fleetErrors := make(chan string, 1)
	go func() {
		_, stderr, _ := clustertest.RunCommand(t, e.Directory, "fleet", "--study=heart", "--data", dataPath, "--devices=1", "--wait")
		fleetErrors <- stderr
	}()
	e.WaitUntil("training has ended", func() bool {
		study, _ := e.Auditor.GetStudy(e.Context, 1)
		return study.GetHeadVersion() == 3
	})
	for range 2 {
		e.WaitUntil("the device uploads within the round of an evaluation", func() bool {
			require.Empty(t, fleetErrors, "the fleet has exited")
			_, _, err := cli.executeCommand("", "study", "evaluate", "heart")
			if err != nil {
				require.ErrorContains(t, err, "was aborted")
			}
			return err == nil
		})
	}
	require.Contains(t, <-fleetErrors, consent.ErrCompensationBudget.Error())
	clustertest.RequireFailure(t, consent.ErrCompensationBudget.Error(), e.Directory, "fleet", "--study=heart", "--data", dataPath, "--wait")
}

func TestFleetLeavesAStudyThatClosesBeforeItsFirstRound(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	e, studyPath := clustertest.NewExchange(t, started), cli.getPath("study.yaml")
	require.NoError(t, os.WriteFile(studyPath, []byte(pulseStudyText+"\npaused: true"), 0o600))
	cli.requireSuccess("study", "create", studyPath)
	waitForExit := startWaitingFleet(t, e, writeTable(t, "pulse,event\n70,0\n90,1\n"))
	cli.requireSuccess("study", "close", "heart", "--yes")
	waitForExit()
}

const pulseStudyText = `name: heart
title: "<b>Heart</b> ` + "```" + `"
terms: {purpose: research, currency: USD, description: Test., privacy: none}
schedule: {round_duration: 1s, version_limit: 2}
cohort_size: 1
min_contributors: 1
clip_norm: 1
model: {architecture: logistic, label: event > 0, standardize: false, ranges: {pulse: [40, 120]}}`

// startWaitingFleet runs one device of the study heart, and returns once its patient has granted. The result waits for the fleet's exit, and requires the status 0.
func startWaitingFleet(t *testing.T, e *clustertest.Exchange, dataPath string) (waitForExit func()) {
	fleet := clustertest.NewCommand(t, e.Directory, "fleet", "--study=heart", "--data", dataPath, "--devices=1", "--wait")
	logPath := filepath.Join(t.TempDir(), "fleet.log")
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	defer logFile.Close()
	fleet.Stderr = logFile
	require.NoError(t, fleet.Start())
	t.Cleanup(func() { _ = fleet.Process.Kill() })
	e.WaitUntil("the patient has granted", func() bool {
		text, _ := os.ReadFile(logPath)
		return bytes.Contains(text, []byte("granted mandates"))
	})
	exitErrors := make(chan error, 1)
	go func() { exitErrors <- fleet.Wait() }()
	return func() {
		e.WaitUntil("the fleet has exited", func() bool { return len(exitErrors) > 0 })
		require.NoError(t, <-exitErrors)
	}
}
