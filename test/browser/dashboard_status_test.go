package browser

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// uploadZeroDelta ignores a refusal, after which the caller tries again.
func (m studyMember) uploadZeroDelta(ctx context.Context) {
	if selection, err := m.device.CheckIn(ctx, 1, m.mandateIndex); err == nil {
		defer selection.Disconnect()
		payload := make([]byte, 2*selection.ParameterCount)
		if selection.HasClippingIndicator {
			// An indicator of 0 would mean that training failed.
			payload = binary.LittleEndian.AppendUint16(payload, 8191)
		}
		if upload := selection.NewUpload(1, payload); m.device.SignUpload(upload) == nil {
			_ = selection.Upload(ctx, upload)
		}
	}
}

// startStudyWithVersion returns a cluster whose study "heart" has published a version.
func startStudyWithVersion(t *testing.T) *exchange {
	e := startExchange(t, 1)
	e.createStudy("heart", heartTitle, `terms: {purpose: research, currency: USD, compensation: 5, description: Test., privacy: none}
schedule: {round_duration: 1s, version_limit: 2000}
model: {architecture: logistic, preset: ecg_beats}`)
	e.publishFirstVersion()
	return e
}

func (e *exchange) publishFirstVersion() {
	study, err := e.Public.GetStudy(e.Context, 1)
	require.NoError(e.T, err)
	member := addStudyMember(e.Context, e.T, e.Registrar, study, time.Now().Add(time.Hour))
	e.WaitUntil("the first version", func() bool {
		member.uploadZeroDelta(e.Context)
		study, err := e.Public.GetStudy(e.Context, 1)
		return err == nil && study.GetHeadVersion() > 0
	})
}

func (e *exchange) rollBackStudy() uint64 {
	version, err := e.Researcher.RollBackStudy(e.Context, 1, 0)
	require.NoError(e.T, err)
	return version.GetNumber()
}

func TestDashboardReachesEveryVersionAndKeepsItsRowsInPlace(t *testing.T) {
	t.Parallel()
	e := startStudyWithVersion(t)
	// Concurrent commands share their fsyncs.
	var group errgroup.Group
	group.SetLimit(16)
	for range 1250 {
		group.Go(func() error {
			_, err := e.Researcher.RollBackStudy(e.Context, 1, 0)
			return err
		})
	}
	require.NoError(t, group.Wait())
	for head := uint64(0); head < 1300; {
		head = e.rollBackStudy()
	}
	p := openPage(t, e.startProcess("study", "dashboard", "heart").waitForOutput("Dashboard: "))
	p.waitForText("#versions", "1300")
	p.checkLayout("dashboard-versions")
	p.pressButtons("#version-older")
	p.waitUntil("document.getElementById('download-1281') !== null")
	p.typeText("#version-number", "1")
	p.pressButtons("#version-go", "#download-1")
	p.waitForDownload("heart-v1.safetensors")
	p.pressButtons("#version-newest")
	p.waitUntil("document.getElementById('download-1300') !== null")

	for _, moveTo := range []func(selector string){p.focusWithTab, p.movePointer} {
		moveTo("#download-1300")
		const describeRows = "JSON.stringify([versions.innerText, versions.getBoundingClientRect().top + scrollY])"
		rows := evaluateScript[string](p, describeRows)
		e.runCommand("study", "pause", "heart")
		head := e.rollBackStudy()
		p.waitForText("#download-head", fmt.Sprint(head))
		require.Equal(t, rows, evaluateScript[string](p, describeRows))
		moveTo("#download-head")
		p.waitUntil(fmt.Sprintf("document.getElementById('download-%d') !== null", head))
	}
}

// movePointer scrolls an element into view, and moves the mouse pointer to its center.
func (p *page) movePointer(selector string) {
	center := evaluateScript[[2]int](p, fmt.Sprintf(`((element) => {
		element.scrollIntoView({ block: 'center', inline: 'center' });
		const { x, y, width, height } = element.getBoundingClientRect();
		return [x + width / 2, y + height / 2].map(Math.round);
	})(document.querySelector(%q))`, selector))
	move := object{"type": "pointerMove", "x": center[0], "y": center[1]}
	p.runCommand("/actions", object{"actions": []object{{"type": "pointer", "id": "mouse", "actions": []object{move}}}})
}

func TestDashboardSaysWhyNothingIsPublished(t *testing.T) {
	t.Parallel()
	e := startStudyWithVersion(t)
	p := openPage(t, e.startProcess("study", "dashboard", "heart").waitForOutput("Dashboard: "))
	p.waitForText("#diagnostics", "Updates accepted: 0.")
	for _, name := range e.ListNodes(pki.RoleAggregator) {
		require.NoError(t, e.KillNode(name))
	}
	p.waitForText("#diagnostics", "Not publishing. No aggregator is running")
	require.Zero(t, p.countElements(".success"))

	study, err := e.Public.GetStudy(e.Context, 1)
	require.NoError(t, err)
	terms, err := client.ParseStudyTerms(study)
	require.NoError(t, err)
	terms.Purpose = "marketing"
	amended, err := client.EncodeTerms(2, terms)
	require.NoError(t, err)
	_, err = e.Researcher.AmendTerms(e.Context, &fedfencev1.AmendTermsRequest{StudyId: 1, Terms: amended})
	require.NoError(t, err)
	p.waitForText("#diagnostics", "An amendment awaits review.")
	e.runCommand("study", "approve", "heart", "--yes")
	p.waitForText("#diagnostics", fmt.Sprint("once they sign the amended terms: ", terms.MinContributorCount))
	require.Contains(t, p.getText("#diagnostics"), "Too few patients can contribute: 0")
	p.checkLayout("dashboard-blocked")
	e.runCommand("study", "suspend", "heart")
	p.waitForText("#diagnostics", "The reviewer has suspended the study.")
	e.runCommand("credential", "revoke", "researcher", study.GetOwner(), "--yes")
	p.waitForText("#diagnostics", "The owner's credential is revoked.")
	p.checkLayout("dashboard-revoked")
}

func TestDashboardSaysThatRestoreSuspendedMandates(t *testing.T) {
	t.Parallel()
	e := startStudyWithVersion(t)
	e.restoreBackup(e.createBackup())
	p := openPage(t, e.startProcess("study", "dashboard", "heart").waitForOutput("Dashboard: "))
	p.waitForText("#diagnostics", "restored from a backup, which suspended every mandate")
}

func TestDashboardWithholdsCountsAndDownloadsTheFileOfModelGet(t *testing.T) {
	t.Parallel()
	e := startExchange(t, 1)
	e.createStudy("heart", heartTitle, `terms:
  {purpose: research, currency: USD, compensation: 5, description: Test., eligibility: [age >= 40], privacy: {epsilon: 100, max_contributions: 6}}
schedule: {round_duration: 1s, version_limit: 5}
server_optimizer: fedadam
model: {architecture: logistic, label: num > 0, ranges: {age: [0, 100]}}`)
	e.publishFirstVersion()
	p := openPage(t, e.startProcess("study", "dashboard", "heart").waitForOutput("Dashboard: "))
	p.waitForText("#live-round", "Patients who have signed: 1.")
	p.waitForText("#live-round", "Closes in")
	p.waitForText("#diagnostics", "The others are offline or have no eligible records")
	p.waitForText("#versions", " ± 20")
	require.NotContains(t, p.getText("#rounds"), "Accepted")
	p.checkLayout("dashboard-withheld-counts")

	path := filepath.Join(t.TempDir(), "model")
	e.runCommand("model", "get", "heart", "--version=1", "-o", path)
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	p.pressButtons("#download-1")
	actual, err := os.ReadFile(p.waitForDownload("heart-v1.safetensors"))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
