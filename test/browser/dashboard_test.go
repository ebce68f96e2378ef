package browser

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type version struct {
	ModelHash      string `json:"model_hash"`
	PinnedPosition int    `json:"pinned_position"`
}

type studyMember struct {
	id           protocol.PatientID
	patient      *client.Patient
	device       *client.Device
	mandateIndex uint32
}

func addStudyMember(ctx context.Context, t *testing.T, registrar *client.Client, study *fedfencev1.Study, expiry time.Time) studyMember {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	code, err := registrar.IssueEnrollmentCode(ctx, nil, time.Hour)
	require.NoError(t, err)
	enrolled, err := registrar.RedeemEnrollmentCode(ctx, code.GetCode(), key.PublicKey())
	require.NoError(t, err)
	member := studyMember{id: protocol.ID(enrolled.GetPatientId()), device: registrar.NewDevice(key)}
	member.patient = registrar.NewPatient(member.id, key)
	receipt, err := member.patient.Grant(ctx, client.NewGrantRequest(study, expiry.UnixMilli(), key.PublicKey()))
	require.NoError(t, err)
	member.mandateIndex = receipt.GetGranted().GetIndex()
	return member
}

func TestDashboardShowsLiveCountsWithReasons(t *testing.T) {
	t.Parallel()
	e := startExchange(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*waitTimeout)
	defer cancel()
	// The round outlasts the test, so that its counts do not depend on timing.
	e.createStudy("heart", markup, `paused: true
terms: {purpose: research, currency: USD, description: Test.}
schedule: {round_duration: 30m}
model: {architecture: logistic, preset: ecg_beats}`)
	registrar := clustertest.NewRoleClient(e.T, e.Cluster, pki.RoleRegistrar)
	study, err := registrar.GetStudy(ctx, 1)
	require.NoError(t, err)
	members := make([]studyMember, 7)
	for index := range members {
		members[index] = addStudyMember(ctx, t, registrar, study, time.Now().Add(time.Hour))
	}
	auditor := provision.GetCredentialPath(e.Directory, pki.RoleAuditor)
	url := e.startProcess("study", "dashboard", "heart", "--credential", auditor, "--evaluation-command", "echo not-json #").waitForOutput("Dashboard: ")
	p := openPage(t, url)
	p.waitForText("#diagnostics", "The study is paused.")
	p.waitForText("#evaluation", `last line is "not-json"`)
	callLedger[any](e, "study", "resume", "heart")

	// Members 0 to 3 upload to both aggregators, 4 uploads a short update, and the others send nothing.
	for index, member := range members {
		selection, err := member.device.CheckIn(ctx, 1, member.mandateIndex)
		require.NoError(t, err)
		payload := make([]byte, 2*selection.CountClippedValues())
		if index == 4 {
			payload = payload[2:]
		}
		upload := selection.NewUpload(1, payload)
		require.NoError(t, member.device.SignUpload(upload))
		for _, name := range e.ListNodes(pki.RoleAggregator) {
			if index <= 4 {
				require.Equal(t, index < 4, selection.Upload(ctx, upload, client.OnlyAt(name)) == nil)
			}
		}
		selection.Disconnect()
	}
	_, err = members[0].patient.Revoke(ctx, 1)
	require.NoError(t, err)
	p.waitForText("#live-round", "Selected\n7\nAccepted\n4\nDropped\n1\nExcluded\n1\n"+
		"2 training: no upload yet\n1 dropped: update had the wrong length\n1 excluded: consent revoked or replaced")
	p.checkLayout("dashboard-live")
	progress, err := clustertest.NewRoleClient(e.T, e.Cluster, pki.RoleResearcher).GetRoundProgress(ctx, 1)
	require.NoError(t, err)
	require.Nil(t, progress.GetCounts())
	researcherPage := openPage(t, e.startProcess("study", "dashboard", "heart").waitForOutput("Dashboard: "))
	researcherPage.waitForText("#live-round", "so each version has an estimate.")
	require.Equal(t, markup, p.getText("h1"))
	require.Zero(t, p.countElements("h1 img, body script"))

	state := evaluateScript[string](p, "fetch('/api/state', { headers: { Authorization: `Bearer ${location.hash.slice(7)}` } }).then((response) => response.text())")
	require.Contains(t, state, `"selected":7`)
	require.NotRegexp(t, `(?i)patient|mandate|key`, strings.NewReplacer(`"mandates":{"covering"`, "", `"excludedPatientCount"`, "").Replace(state))
	origin, _, _ := strings.Cut(url, "/#")
	for _, path := range []string{"/api/state", "/api/models/0", "/api/results/0"} {
		response, err := http.Get(origin + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusUnauthorized, response.StatusCode)
	}

	require.NoError(t, e.KillNode(e.ListNodes(pki.RoleAggregator)[0]))
	p.waitForText("#live-round", "Aggregators that did not answer: 1.")
}

func TestDashboardPlotsAndDownloadsVersions(t *testing.T) {
	t.Parallel()
	e := startExchange(t, 1)
	const dataPath = "../../examples/table/sample.csv"
	example, err := os.ReadFile("../../examples/table/study.yaml")
	require.NoError(t, err)
	workingDirectory, err := os.Getwd()
	require.NoError(t, err)
	_, model, _ := strings.Cut(string(example), "\nmodel:")
	e.createStudy("blood-pressure", "Predicting high blood pressure", `terms: {purpose: research, currency: USD, description: Test., privacy: none}
schedule: {round_duration: 2s, version_limit: 4}
model:`+strings.Replace(model, "sample.csv", workingDirectory+"/"+dataPath, 1))
	fleet := e.startProcess("fleet", "--study", "blood-pressure", "--data", dataPath, "--test-data", dataPath, "--dropout", "0.3", "--wait")
	p := openPage(t, e.startProcess("study", "dashboard", "blood-pressure", "--evaluation-data", dataPath).waitForOutput("Dashboard: "))

	// The fleet scores the same version with the same data, in another process.
	line := regexp.MustCompile(`included +(\d+) .* dropped out +(\d+) +clipped \d+% +macro F1 ([\d.]+)`).FindStringSubmatch(fleet.waitForOutput("version   4 "))
	require.NotNil(t, line)
	p.pressButtons("#metric-1")
	p.waitUntil("[0, 1, 2, 3, 4].every((version) => document.querySelector('#evaluation svg')?.textContent.includes(`at version ${version}`))")
	p.checkLayout("dashboard")
	require.Contains(t, p.getText("#terms-summary"), "Privacy: none")
	p.waitForText("#diagnostics", "reached its version limit")
	require.Contains(t, p.getText("#evaluation h2"), "macro F1")
	difference := evaluateScript[float64](p, "parseFloat([...document.querySelectorAll('circle')].find((circle) => circle.textContent.endsWith('version 4')).textContent) - "+line[3])
	require.InDelta(t, 0, difference, 0.0006)
	require.Regexp(t, fmt.Sprintf(`Version 4\ttraining\t\d+\t%s\t%s\t0\t\d+%%`, line[1], line[2]), p.getText("#rounds"))

	expected := callLedger[version](e, "model", "get", "blood-pressure", "--version", "4", "--output", t.TempDir()+"/model.safetensors")
	require.Contains(t, p.getText("#versions"), fmt.Sprintf("\t%d\t%s\t", expected.PinnedPosition, expected.ModelHash[:10]))
	p.pressButtons("#download-4")
	downloaded, err := os.ReadFile(p.waitForDownload("blood-pressure-v4.safetensors"))
	require.NoError(t, err)
	require.Equal(t, expected.ModelHash, fmt.Sprintf("%x", sha256.Sum256(downloaded)))

	mean := regexp.MustCompile(`(\w+: mean) +(\S+)`).FindStringSubmatch(e.runCommand("study", "statistics", "blood-pressure"))
	accuracy := regexp.MustCompile(`accuracy +(\S+)`).FindStringSubmatch(e.runCommand("study", "evaluate", "blood-pressure"))
	p.waitForText("#results", "accuracy\t"+accuracy[1])
	p.pressButtons("#result-5")
	p.waitForText("#results", mean[1]+"\t"+mean[2])
	p.checkLayout("dashboard-results")
}

func TestDashboardShowsOwnResultsAndEvaluatesStandardizedModel(t *testing.T) {
	t.Parallel()
	e := startExchange(t, 1)
	_, port, err := net.SplitHostPort(reserveAddress(t))
	require.NoError(t, err)
	p := openPage(t, "about:blank")
	for name, age := range map[string]int{"children": 10, "seniors": 80} {
		directory := t.TempDir()
		writeTable := func(fileName string, meanAge int) string {
			path := filepath.Join(directory, fileName)
			require.NoError(t, os.WriteFile(path, []byte("age,risk\n"+strings.Repeat(fmt.Sprintf("%d,low\n%d,high\n", meanAge-2, meanAge+2), 20)), 0o600))
			return path
		}
		e.createStudy(name, name, fmt.Sprintf(`paused: true
terms: {purpose: research, currency: USD, description: Test., privacy: none}
schedule: {round_duration: 2s}
model: {architecture: logistic, sample_data: %q, label: risk, fields: {demographics: [age], diagnosis: [risk]}}`, writeTable("sample.csv", age+3)))
		fleet := e.startProcess("fleet", "--study", name, "--data", writeTable("patients.csv", age), "--devices", "1", "--dropout", "0", "--wait")
		fleet.waitForOutput("patients granted mandates")
		mean := regexp.MustCompile(`age: mean +(\S+)`).FindStringSubmatch(e.runQuery("statistics", name, "--standardize"))
		modelPath := filepath.Join(directory, "model")
		e.runCommand("model", "get", name, "-o", modelPath)

		// The second dashboard's URL differs from the first one's only in its fragment.
		command := fmt.Sprintf(`cmp -s %q "$1"; echo "{\"difference\": $?}" #`, modelPath)
		dashboard := e.startProcess("study", "dashboard", name, "--port", port, "--evaluation-command", command)
		p.runCommand("/url", object{"url": dashboard.waitForOutput("Dashboard: ")})
		p.waitForText("h1", name)
		p.waitForText("#results", "age: mean\t"+mean[1])
		p.waitForText("#evaluation h2", "difference: 0 at version 1")
		dashboard.stopProcess()
	}
}
