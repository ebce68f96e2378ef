package browser

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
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

func startJavaApp(t *testing.T, nodeCount int, data string) javaApp {
	bindingsDirectory := os.Getenv("FEDFENCE_JAVA_BINDINGS")
	if bindingsDirectory == "" {
		t.Skip(".ci/check-mobile builds the bindings, and runs this test")
	}
	app := javaApp{startExchange(t, nodeCount), bindingsDirectory, t.TempDir(), filepath.Join(t.TempDir(), "data.csv")}
	require.NoError(t, os.WriteFile(app.dataPath, []byte(data), 0o600))
	return app
}

// joinStudies links the app for a new patient, who then grants each study.
func (a javaApp) joinStudies(t *testing.T, studyIDs ...string) (_ *page, patientID string) {
	a.startPortal()
	invited := a.invitePatient()
	p := openPage(t, invited.Link)
	p.pressButtons("#enroll", "#link-device")
	p.typeText("#device-key", a.runAction("key"))
	p.typeText("#device-name", "My phone")
	p.pressButtons("#dialog-submit")
	p.waitForText("#pairing-code", "02")
	a.runAction("link", p.getText("#pairing-code"))
	p.pressButtons("#dialog-cancel")
	for _, study := range studyIDs {
		p.pressButtons("#review-"+study, "#dialog-submit")
		p.waitForText("#study-"+study, "Taking part until")
	}
	return p, invited.PatientID
}

func TestJavaAppTrainsACNNFromPyTorchWithoutItsCode(t *testing.T) {
	header, normal, ventricular := "label,rr_previous,rr_next,rr_local_mean", "N,0.8,0.8,0.8", "V,0.5,1.1,0.8"
	for i := range 64 {
		header, normal, ventricular = fmt.Sprint(header, ",ecg_", i), fmt.Sprint(normal, ",", 10*i), fmt.Sprint(ventricular, ",", -10*i)
	}
	app := startJavaApp(t, 1, header+"\n"+normal+"\n"+ventricular+"\n")
	exported, err := filepath.Abs("../../examples/arrhythmia/cnn.safetensors")
	require.NoError(t, err)
	app.createStudy("cnn", "Beats", `
terms: {purpose: research, compensation: 5, currency: USD, description: Text., privacy: none}
schedule: {round_duration: 2s}
model: {preset: ecg_beats, file: `+exported+`}`)
	_, patientID := app.joinStudies(t, "1")
	app.runSessionsUntilIncluded(patientID)

	computeLoss := func(version string) float64 {
		path := filepath.Join(t.TempDir(), "model.safetensors")
		callLedger[any](app.exchange, "model", "get", "cnn", "--version", version, "-o", path)
		file, err := os.ReadFile(path)
		require.NoError(t, err)
		model, err := tensor.ParseModel(file)
		require.NoError(t, err)
		spec, err := train.ParseSpec(model)
		require.NoError(t, err)
		table, err := spec.LoadFile(app.dataPath)
		require.NoError(t, err)
		return spec.NewEvaluator(table).EvaluateParameters(model.Parameters).Scores.Metrics[query.MetricLoss]
	}
	require.Less(t, computeLoss("2"), computeLoss("0")-0.05)
}

func TestJavaAppTrainsSurvivesDeadServersAndStopsAfterRevocations(t *testing.T) {
	app := startJavaApp(t, 3, "age,risk,dose,response\n70,high,1,3\n66,low,0.5,2\n30,low,0,1\n")
	app.createStudy("risk", "Risk by age", `
terms: {purpose: research, compensation: 5, currency: USD, description: Text., privacy: none, eligibility: ["age >= 65"]}
schedule: {round_duration: 2s}
model: {architecture: logistic, sample_data: `+app.dataPath+`, label: risk, fields: {demographics: [age], diagnosis: [risk]}}`)
	initialModel, err := filepath.Abs("../../examples/device/initial.safetensors")
	require.NoError(t, err)
	app.createStudy("line", "Dose and response", `
terms: {purpose: dose_research, compensation: 5, currency: USD, description: Text., fields: [dose, response]}
schedule: {round_duration: 2s}
model: {file: `+initialModel+`}`)
	p, patientID := app.joinStudies(t, "1", "2")
	app.runSessionsUntilIncluded(patientID)
	require.Equal(t, "1 Risk by age\n2 Dose and response", app.runAction("mandates"))

	require.NoError(t, app.KillNode("ledger-0"))
	require.NoError(t, app.KillNode("aggregator-0"))
	app.runSessionsUntilIncluded(patientID)

	app.runAction("revoke", "1")
	require.NotContains(t, app.runAction("session", "4000"), "study 1")
	p.pressButtons("#revoke-2", "#dialog-submit")
	app.WaitUntil("both mandates are revoked", func() bool {
		mandates := app.getAudit(patientID).Mandates
		return mandates[0].State == "revoked" && mandates[1].State == "revoked"
	})
	app.WaitUntil("an aggregator refuses the app", func() bool { return strings.Contains(app.runAction("session", "4000"), "not_covered") })
	require.Empty(t, app.runAction("mandates"))
	require.Regexp(t, `^updates=0 next_delay_ms=\d+$`, app.runAction("session", "4000"))
}
