package browser

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

func TestDashboardScoresEligibleRecordsAndShowsNotesOfResult(t *testing.T) {
	t.Parallel()
	e, path := startExchange(t, 1), filepath.Join(t.TempDir(), "records.csv")
	// All records have one prediction. It is correct for half of the adults, and for 1 or 9 of all 10 records.
	require.NoError(t, os.WriteFile(path, []byte("age,pulse,event\n50,70,0\n50,70,1\n"+strings.Repeat("5,70,0\n", 8)), 0o600))
	e.createStudy("heart", heartTitle, `paused: true
terms: {purpose: research, currency: USD, description: Test., privacy: none, eligibility: [age >= 18]}
schedule: {round_duration: 2s}
model: {architecture: logistic, label: event > 0, ranges: {pulse: [40, 120]}}`)
	e.startProcess("fleet", "--study", "heart", "--data", path, "--devices", "1", "--dropout", "0", "--wait").waitForOutput("patients granted mandates")
	e.runQuery("evaluate", "heart")
	p := openPage(t, e.startProcess("study", "dashboard", "heart", "--evaluation-data", path).waitForOutput("Dashboard: "))
	p.waitForText("#evaluation", "at version 1")
	p.waitForText("#results", "Devices: 1.")
	assert.Contains(t, p.getText("#results table"), "Value in version 1")
	assert.Contains(t, p.getText("#evaluation"), "accuracy: 0.5 at version 1")
	assert.Contains(t, p.getText("#results"), "These are the training records")
}

func TestDashboardShowsSurvivalCurvesAndHazardRatios(t *testing.T) {
	t.Parallel()
	e, path := startExchange(t, 1), filepath.Join(t.TempDir(), "records.csv")
	rows := "<b>,1,1\n<b>,2,1\n<b>,2,0\n<b>,2,0\nplacebo,1,1\nplacebo,1,1\nplacebo,2,1\nplacebo,2,0\n"
	require.NoError(t, os.WriteFile(path, []byte("arm,years,event\n"+strings.Repeat(rows, 5)), 0o600))
	e.createStudy("heart", heartTitle, `paused: true
terms: {purpose: research, currency: USD, description: Test., privacy: none}
schedule: {round_duration: 2s}
model:
  {architecture: logistic, label: event > 0, ranges: {years: [0, 2]}, categories: {arm: [placebo, <b>]}, survival: {time: years, intervals: [1, 2]}}`)
	e.startProcess("fleet", "--study", "heart", "--data", path, "--devices", "1", "--dropout", "0", "--wait").waitForOutput("patients granted mandates")
	assert.Regexp(t, `arm = placebo: survival at 2 +0\.25 \(`, e.runQuery("survival", "heart", "--by", "arm"))
	p := openPage(t, e.startProcess("study", "dashboard", "heart").waitForOutput("Dashboard: "))
	p.waitForText("#results", "arm = <b>: survival at 2")
	assert.Contains(t, p.getText("#results .columns"), "arm = <b>")
	assert.Contains(t, p.getText("#results .columns"), "Time")
	assert.Contains(t, e.runQuery("coefficients", "heart"), "The fit has converged.")
	p.waitForText("#results", "The fit has converged.")
	assert.Regexp(t, `hazard ratio: arm: placebo vs <b>\s*2\.09 \(`, p.getText("#results table"))
}

// runQuery runs a subcommand of study until a device uploads within its round, and returns the output.
func (e *exchange) runQuery(arguments ...string) (output string) {
	e.WaitUntil("the device uploads within a round", func() bool {
		text, err := clustertest.NewCommand(e.T, e.Directory, append([]string{"study"}, arguments...)...).CombinedOutput()
		if output = string(text); err != nil {
			require.Contains(e.T, output, "was aborted")
		}
		return err == nil
	})
	return output
}
