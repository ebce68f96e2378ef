package browser

import (
	"encoding/base64"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const translatedStudy = `terms:
  purpose: DUO:0000007
  compensation: 5
  currency: USD
  language: en
  description: Your device trains a heartbeat classifier. The model is never sold.
  purpose_label: Research on heart disease
  field_labels: {beat_labels: Types of heartbeat, ecg_waveform: ECG recordings, rr_intervals: Time between beats}
  privacy: {epsilon: 4, max_contributions: 2}
  translations:
    vi:
      title: Phát hiện rối loạn nhịp tim hiếm gặp
      description: Thiết bị của bạn huấn luyện mô hình phân loại nhịp tim. Mô hình không bao giờ được bán.
      purpose_label: Nghiên cứu bệnh tim
      field_labels: {beat_labels: Loại nhịp tim, ecg_waveform: Bản ghi điện tim, rr_intervals: Khoảng cách giữa các nhịp}
schedule: {round_duration: 2s, version_limit: 0}
model: {architecture: logistic, preset: ecg_beats}`

// amendStudy replaces text in a study file, and puts the result into effect.
func (e *exchange) amendStudy(path, oldText, newText string, flags ...string) {
	e.T.Helper()
	content, err := os.ReadFile(path)
	require.NoError(e.T, err)
	require.Contains(e.T, string(content), oldText)
	require.NoError(e.T, os.WriteFile(path, []byte(strings.Replace(string(content), oldText, newText, 1)), 0o600))
	callLedger[any](e, append([]string{"study", "amend", path, "--yes"}, flags...)...)
}

func (p *page) selectDuration(text string) {
	evaluateScript[bool](p, fmt.Sprintf("[...document.querySelectorAll('option')].find(({ text }) => text.includes(%q)).selected = true", text))
}

// requireDialog opens a dialog, matches its text against a regular expression, and closes it.
func (p *page) requireDialog(opener, pattern string) {
	p.t.Helper()
	p.pressButtons(opener)
	require.Regexp(p.t, "(?s)"+pattern, p.getText("dialog"))
	p.pressButtons("#dialog-cancel")
}

func TestPatientSignsTermsOnScreenAndSeesAmendments(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		const newestEntry = "#history li:first-child button"
		e := startExchange(t, 1)
		studyPath := e.createStudy("heart", heartTitle, translatedStudy)
		e.startPortal()
		invited := e.invitePatient()
		p := openPage(t, invited.Link)
		p.pressButtons("#enroll")
		e.linkDevice(p)
		p.checkLayoutInBothLanguages("translated-terms", "#review-1")
		p.pressButtons("#language")
		p.requireDialog("#review-1", "Phát hiện rối loạn.*không bao giờ được bán.*Nghiên cứu bệnh tim.*Bản ghi điện tim.*ecg_0 đến ecg_63 .64 cột.*rr_local_mean rr_next rr_previous.*sau 2 lần.*ε = 4\\.")
		p.pressButtons("#language", "#review-1")
		p.selectDuration("30 days")
		p.pressButtons("#dialog-submit")
		p.waitForText("#study-1", "Taking part until")
		study, err := clustertest.NewRoleClient(t, e.Cluster, pki.RoleAuditor).GetStudy(t.Context(), 1)
		require.NoError(t, err)
		first := e.getAudit(invited.PatientID).Mandates[0]
		require.Equal(t, fmt.Sprintf("%x", study.GetTerms().GetHash()), first.TermsHash)

		e.amendStudy(studyPath, "compensation: 5", "compensation: 7")
		p.refreshUntil("#history", "to ask less of you or to give you more")
		p.requireDialog(newestEntry, "You receive\nBefore\nUSD.0.05.*After\nUSD.0.07")
		e.amendStudy(studyPath, "Bản ghi điện tim", "Điện tâm đồ", "--editorial")
		p.refreshUntil("#history", "the new wording means the same")
		p.requireDialog(newestEntry, `\(vi\)\nBefore.*Bản ghi điện tim.*After.*Điện tâm đồ`)
		require.Contains(t, p.getText("#study-1"), "Taking part until")

		e.amendStudy(studyPath, "never sold", "licensed to insurers")
		p.refreshUntil("#study-1", "Terms changed: later rounds need a new signature")
		p.requireDialog(newestEntry, "Before.*never sold.*After.*licensed to insurers")
		p.checkLayoutInBothLanguages("amendment", newestEntry)
		p.requireDialog("[id^=signed-]", "What you signed.*never sold.*USD.0.05")

		e.amendStudy(studyPath, "licensed to insurers", "never sold")
		p.refreshUntil("#history li:nth-child(2)", "Earlier consent does not cover them")
		require.Contains(t, p.getText("#study-1"), "Terms changed: later rounds need a new signature")
		p.checkLayoutInBothLanguages("amended")
		p.pressButtons("#review-1", "#dialog-submit")
		p.waitForText("#study-1", "Taking part until")
		require.Equal(t, first.ExpiryMs, e.getAudit(invited.PatientID).Mandates[1].ExpiryMs)

		dashboard := openPage(t, e.startProcess("study", "dashboard", "heart").waitForOutput("Dashboard: "))
		dashboard.waitForText("#terms-summary", "Terms version 5: approved · Privacy: ε = 4 over 2 contributions")
		callLedger[any](e, "study", "suspend", "heart")
		dashboard.waitForText("#diagnostics", "The reviewer has suspended the study.")
		require.NotContains(t, dashboard.getText("#header"), "active")
		dashboard.checkLayout("dashboard-suspended")
		p.refreshUntil("#study-1", "Suspended by the ethics board")
		require.Equal(t, "Revoke consent", p.getText("#study-1 .row"))
	})
}

func TestPatientSeesSpentBudgetPerStudyAndInTotal(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e := startExchange(t, 1)
		studyPath := e.createStudy("heart", heartTitle, translatedStudy)
		e.createStudy("screening", "Screening for atrial fibrillation", translatedStudy)
		e.startPortal()
		p, devicePath := e.enrollAndGrant(e.invitePatient())
		p.waitForText("#study-1", "Privacy used: ε = 0 of 4")
		require.NotContains(t, p.getText("#status"), "test system")
		budget, _, err := privacy.ComputeBudget(4, 2)
		require.NoError(t, err)
		totalEpsilon := fmt.Sprint("ε = ", math.Ceil(100*privacy.ComputeEpsilon(2*budget))/100)
		p.pressButtons("#review-2")
		require.Contains(t, p.getText("dialog"), "your 2 studies can reach "+totalEpsilon)
		p.pressButtons("#dialog-submit")
		e.startProcess("device", "run", devicePath, "--synthetic", "--sync-interval", "200ms")
		for _, study := range []string{"#study-1", "#study-2"} {
			p.refreshUntil(study, "Privacy limit reached")
			require.Regexp(t, "(?s)2 of 2 contributions .*Privacy used: ε = 4 of 4", p.getText(study))
		}
		require.Equal(t, totalEpsilon, p.getText("#total-spent"))
		p.requireDialog("#review-1", "you will earn nothing more.*You receive\nNo further payment")
		e.amendStudy(studyPath, "epsilon: 4", "epsilon: 2")
		p.refreshUntil("#study-1", "ε = 4, before the limit was lowered to 2")
		p.checkLayoutInBothLanguages("budget")
		for units := uint64(1); units < 1e12; units *= 7 {
			actual := evaluateScript[float64](p, fmt.Sprintf("%s.then((module) => module.computeEpsilon(%d))", importModule("shared/privacy.js"), units))
			require.InEpsilon(t, privacy.ComputeEpsilon(units), actual, 1e-9)
		}
	})
}

func TestBenchmarkClusterAndCriteriaAreStated(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e := startExchange(t, 1)
		require.NoError(t, clustertest.NewRoleClient(t, e.Cluster, pki.RoleOperator).MarkBenchmarkCluster(t.Context()))
		s := e.startParticipation()
		require.Contains(t, s.getText("#status"), "This is a test system.")
		s.requireDialog("#review-1", "This is a test system")

		terms := &protocol.Terms{
			Purpose: "research", Currency: "USD", MinContributorCount: 20, Fields: []protocol.Field{{Name: "history", Columns: []string{"age", "<b>x</b>"}}},
			Criteria: []protocol.Criterion{{Column: "age", Operator: ">=", Value: "65"}}, Texts: []protocol.Text{{Language: "en", Title: "Title", Description: "Text."}},
		}
		document, err := terms.Marshal()
		require.NoError(t, err)
		terms.Columns = []cells.Column{{Name: "age", Type: cells.TypeNumber}, {Name: "<b>x</b>", Type: cells.TypeText}}
		typed, err := terms.Marshal()
		require.NoError(t, err)
		// The stopped server cannot replace the stored terms.
		s.portal.stopProcess()
		s.refreshUntil("#status", "may be out of date")
		for pattern, document := range map[string][]byte{
			"<b>x</b> age.*age of at least 65.*Taking part reveals that you meet.*No privacy protection.*at least 20 people": document,
			"cannot show these terms[^\n]*\n+Close$": append(document, 0),
			"cannot show these terms":                slices.Concat(typed[:len(typed)-1], []byte("\x01\x00\x01x\x00\x00\x00\x00")),
		} {
			evaluateScript[bool](s.page, fmt.Sprintf("%s.then((store) => store.updateState((state) => { state.studies[0].termsDocument = %q; })).then(() => true)",
				importModule("store.js"), base64.StdEncoding.EncodeToString(document)))
			s.requireDialog("#review-1", pattern)
		}
	})
}

func TestPatientSeesCriteriaQueriesExclusionAndClosure(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e, dataPath := startExchange(t, 1), filepath.Join(t.TempDir(), "data.csv")
		require.NoError(t, os.WriteFile(dataPath, []byte("age,risk\n70,high\n66,low\n30,low\n"), 0o600))
		e.createStudy("risk", "Risk by age", fmt.Sprintf(`
terms: {purpose: research, compensation: 5, currency: USD, description: Text., privacy: none, eligibility: ["age >= 65"], columns: {age: {unit: <i>a</i>, range: [0, 120.5], missing_values: [999]}}}
schedule: {round_duration: 2s, version_limit: 1}
model: {architecture: logistic, sample_data: %q, label: risk, fields: {demographics: [age], diagnosis: [risk]}}`, dataPath))
		e.startPortal()
		invited := e.invitePatient()
		p, devicePath := e.enrollAndGrant(invited)
		p.requireDialog("#review-1", "adds to statistics.*age of at least 65.*Taking part reveals")
		p.pressButtons("#review-1")
		evaluateScript[bool](p, "document.querySelector('dialog dd details').open = true")
		require.Regexp(t, "(?s)age.*A number. Unit: <i>a</i>. From 0 to 120.5. .*no value: 999.*risk.*One of high low", p.getText("dialog"))
		p.pressButtons("#dialog-cancel")
		e.startProcess("device", "run", devicePath, "--data", dataPath, "--sync-interval", "200ms")
		p.refreshUntil("#study-1", "Training finished")
		callLedger[any](e, "study", "statistics", "risk")
		p.refreshUntil("#earnings", "Statistics · Version 2")
		callLedger[any](e, "study", "evaluate", "risk")
		p.refreshUntil("#earnings", "Test of the model · Version 3")

		callLedger[any](e, "study", "exclude", "risk", "0", "--reason", "test", "--yes")
		p.refreshUntil("#study-1", "Excluded from the study")
		require.Equal(t, "Revoke consent", p.getText("#study-1 .row"))
		e.createBeatStudy("heart", heartTitle, heartDescription, "USD", 5)
		callLedger[any](e, "patient", "close", invited.PatientID, "--yes")
		p.refreshUntil("#status", "Your account was closed")
		require.Regexp(t, "(?s)closed your account.*You were excluded", p.getText("#history"))
		require.Zero(t, p.countElements("[id^=review-], #link-device"))
		p.checkLayoutInBothLanguages("closed")
	})
}
