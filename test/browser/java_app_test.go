package browser

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// javaApp runs examples/phone, in a new process for each action.
type javaApp struct {
	*exchange
	bindingsDirectory, stateDirectory, dataPath string
}

func (a javaApp) runAction(arguments ...string) string {
	output, err := exec.CommandContext(a.Context, "java", append([]string{
		"-Djava.library.path=" + a.bindingsDirectory, "-cp", filepath.Join(a.bindingsDirectory, "classes"),
		"Phone", filepath.Join(a.Directory, "cluster.json"), a.stateDirectory, a.dataPath,
	}, arguments...)...).CombinedOutput()
	require.NoError(a.T, err, "%s", output)
	a.T.Logf("%s: %s", arguments[0], output)
	return strings.TrimSpace(string(output))
}

// runSessionsUntilIncluded returns once each mandate has a contribution beyond those that earlier sessions can have left in an open round.
func (a javaApp) runSessionsUntilIncluded(patientID string) {
	before := a.getAudit(patientID).Mandates
	a.WaitUntil("versions include the app's updates", func() bool {
		require.NotContains(a.T, a.runAction("session", "4000"), "uploaded zeros")
		for i, mandate := range a.getAudit(patientID).Mandates {
			if mandate.ContributionCount < before[i].ContributionCount+2 {
				return false
			}
		}
		return true
	})
}

func TestJavaAppTrainsSurvivesDeadServersAndStopsAfterRevocations(t *testing.T) {
	bindingsDirectory := os.Getenv("FEDFENCE_JAVA_BINDINGS")
	if bindingsDirectory == "" {
		t.Skip(".ci/check-mobile builds the bindings, and runs this test")
	}
	app := javaApp{startExchange(t, 3), bindingsDirectory, t.TempDir(), filepath.Join(t.TempDir(), "data.csv")}
	require.NoError(t, os.WriteFile(app.dataPath, []byte("age,risk,dose,response\n70,high,1,3\n66,low,0.5,2\n30,low,0,1\n"), 0o600))
	app.createStudy("risk", "Risk by age", `
terms: {purpose: research, compensation: 5, currency: USD, description: Text., privacy: none, eligibility: ["age >= 65"]}
schedule: {round_duration: 2s}
model: {architecture: logistic, sample_data: `+app.dataPath+`, label: risk, fields: {demographics: [age], diagnosis: [risk]}}`)
	initialModel, err := filepath.Abs("../../examples/device/initial.safetensors")
	require.NoError(t, err)
	app.createStudy("line", "Dose and response", `
terms: {purpose: research, compensation: 5, currency: USD, description: Text., fields: [dose, response]}
schedule: {round_duration: 2s}
model: {file: `+initialModel+`}`)
	app.startPortal()
	invited := app.invitePatient()
	p := openPage(t, invited.Link)
	p.pressButtons("#enroll", "#link-device")
	p.typeText("#device-key", app.runAction("key"))
	p.typeText("#device-name", "My phone")
	p.pressButtons("#dialog-submit")
	p.waitForText("#pairing-code", "02")
	app.runAction("link", p.getText("#pairing-code"))
	p.pressButtons("#dialog-cancel")
	for _, study := range []string{"1", "2"} {
		p.pressButtons("#review-"+study, "#dialog-submit")
		p.waitForText("#study-"+study, "Taking part until")
	}
	app.runSessionsUntilIncluded(invited.PatientID)
	require.Equal(t, "1 Risk by age\n2 Dose and response", app.runAction("mandates"))

	require.NoError(t, app.KillNode("ledger-0"))
	require.NoError(t, app.KillNode("aggregator-0"))
	app.runSessionsUntilIncluded(invited.PatientID)

	app.runAction("revoke", "1")
	require.NotContains(t, app.runAction("session", "4000"), "study 1")
	p.pressButtons("#revoke-2", "#dialog-submit")
	app.WaitUntil("both mandates are revoked", func() bool {
		mandates := app.getAudit(invited.PatientID).Mandates
		return mandates[0].State == "revoked" && mandates[1].State == "revoked"
	})
	app.WaitUntil("an aggregator refuses the app", func() bool { return strings.Contains(app.runAction("session", "4000"), "not_covered") })
	require.Empty(t, app.runAction("mandates"))
	require.Regexp(t, `^updates=0 next_delay_ms=\d+$`, app.runAction("session", "4000"))
}
