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
	assert.Contains(t, p.getText("#evaluation"), "accuracy: 0.5 at version 1")
	assert.Contains(t, p.getText("#results"), "These are the training records")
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
