package browser

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const (
	heartDescription = "Your device trains a heartbeat classifier on your ECG recordings. The recordings stay on your device. Only changes to the model leave it."
	notErased        = "It does not erase past versions"
)

type invitation struct {
	PatientID  string `json:"patient_id"`
	Code, Link string
}

type audit struct {
	Position int
	Mandates []struct {
		State, Purpose    string
		StudyID           int   `json:"study_id"`
		ExpiryMs          int64 `json:"expiry_ms"`
		Earned            int
		DeviceKeys        []string `json:"device_keys"`
		TermsHash         string   `json:"terms_hash"`
		ContributionCount int      `json:"contribution_count"`
	}
	Revocations []struct {
		Kind     string
		Position int
	}
}

func startPortalExchange(t *testing.T) (*exchange, *process) {
	e := startExchange(t, 3)
	e.roundDuration = 2 * time.Second
	e.createBeatStudy("heart", heartTitle, heartDescription, "USD", 5)
	e.createBeatStudy("screening", "Sàng lọc rung nhĩ bằng đồng hồ thông minh", "Thiết bị của bạn huấn luyện mô hình phát hiện rung nhĩ.", "VND", 200)
	return e, e.startPortal()
}

func (e *exchange) invitePatient(arguments ...string) invitation {
	return callLedger[invitation](e, append([]string{"patient", "invite", "--portal-url", e.portalURL}, arguments...)...)
}

func (e *exchange) getAudit(patientID string) audit {
	return callLedger[audit](e, "patient", "audit", "--patient", patientID)
}

type deviceKeys struct {
	Plain        string `json:"device_key"`
	WithChecksum string `json:"device_key_with_checksum"`
}

func (e *exchange) createDevice() (path string, keys deviceKeys) {
	path = filepath.Join(e.T.TempDir(), "device.json")
	return path, clustertest.RequireJSON[deviceKeys](e.T, e.Directory, "device", "key", path)
}

// linkDevice follows the steps of docs/registrars.md, and returns the device file.
func (e *exchange) linkDevice(p *page) string {
	path, keys := e.createDevice()
	p.pressButtons("#link-device")
	p.typeText("#device-key", keys.WithChecksum)
	p.typeText("#device-name", "My watch")
	p.pressButtons("#dialog-submit")
	p.waitForText("#pairing-code", "02")
	e.runCommand(append([]string{"device", "link", path}, strings.Fields(p.getText("#pairing-code"))...)...)
	p.pressButtons("#dialog-cancel")
	return path
}

// enrollAndGrant returns the page of a new patient who has joined study 1, and the device file.
func (e *exchange) enrollAndGrant(invited invitation) (*page, string) {
	p := openPage(e.T, invited.Link)
	p.pressButtons("#enroll")
	devicePath := e.linkDevice(p)
	p.pressButtons("#review-1", "#dialog-submit")
	p.waitForText("#status", "Saved.")
	return p, devicePath
}

// participation is the page of a patient who has joined the only study of an exchange.
type participation struct {
	*page
	exchange  *exchange
	portal    *process
	invited   invitation
	studyPath string
}

func startParticipation(t *testing.T) participation { return startExchange(t, 1).startParticipation() }

func (e *exchange) startParticipation() participation {
	s := participation{exchange: e, studyPath: e.createBeatStudy("heart", heartTitle, heartDescription, "USD", 5), portal: e.startPortal(), invited: e.invitePatient()}
	s.page, _ = e.enrollAndGrant(s.invited)
	return s
}

// requireRevocation waits until the page reports a saved revocation, and checks it at the ledger.
func (s participation) requireRevocation() {
	s.t.Helper()
	s.waitForText("#status", "You revoked consent")
	require.Equal(s.t, "revoked", s.exchange.getAudit(s.invited.PatientID).Mandates[0].State)
}

// importModule returns an expression that imports one of the page's modules.
func importModule(name string) string {
	return fmt.Sprintf("window.importModule(%q)", name)
}

// refreshState waits for a whole refresh, which may fail.
func (p *page) refreshState() {
	evaluateScript[bool](p, importModule("refresh.js")+".then(({ refreshState }) => refreshState()).then(() => true)")
}

// refreshUntil runs at least one whole refresh, and leaves none running.
func (p *page) refreshUntil(selector, text string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("%s.then(({ refreshState }) => refreshState()).then(() => %s?.innerText.includes(%q))",
		importModule("refresh.js"), showElement(selector), text))
}

func (p *page) checkLayoutInBothLanguages(name string, openDialog ...string) {
	for _, language := range []string{"en", "vi"} {
		require.Equal(p.t, language, evaluateScript[string](p, "document.documentElement.lang"))
		p.pressButtons(openDialog...)
		p.checkLayout(name + "-" + language)
		if len(openDialog) > 0 {
			p.pressButtons("#dialog-cancel")
		}
		p.pressButtons("#language")
	}
}

func TestPatientEnrollsGrantsContributesRevokesAndAudits(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e, _ := startPortalExchange(t)
		invited := e.invitePatient()
		p := openPage(t, e.portalURL+"/#")
		p.typeText("#code", invited.Code[:len(invited.Code)-3])
		p.pressButtons("#enroll")
		p.waitForText("#enrollment", "This code is not valid")
		p.checkLayoutInBothLanguages("enroll")
		p.typeText("#code", strings.ToLower(invited.Link))
		p.pressButtons("#enroll")
		p.waitForText("#patient-id", invited.PatientID)
		require.Equal(t, "ECDSA P-256 InvalidAccessError", evaluateScript[string](p, importModule("store.js")+`.then(async ({ getState }) => {
		const key = getState().identity.privateKey;
		return [key.algorithm.name, key.algorithm.namedCurve, await crypto.subtle.exportKey('pkcs8', key).catch((error) => error.name)].join(' ');
	})`))
		p.waitForText("#study-2", "VND\u00a0200")
		p.checkLayoutInBothLanguages("new-patient")

		device := e.startProcess("device", "run", e.linkDevice(p), "--synthetic", "--sync-interval", "200ms")
		p.checkLayoutInBothLanguages("pairing", "[id^=pair-]")
		p.checkLayoutInBothLanguages("terms", "#review-1")
		p.pressButtons("#review-1")
		for _, text := range []string{heartDescription, "Arrhythmia research", "ECG waveform", "USD\u00a00.05", notErased} {
			require.Contains(t, p.getText("dialog"), text)
		}
		require.Contains(t, evaluateScript[string](p, "document.querySelector('option:checked').text"), "(1 year)")
		require.Empty(t, e.getAudit(invited.PatientID).Mandates)
		p.pressButtons("#dialog-submit")
		p.waitForText("#status", "Saved.")
		p.waitForText("#study-1", "Taking part until")

		p.refreshUntil("#earnings", "Version 2")
		p.checkLayoutInBothLanguages("active")
		p.checkLayoutInBothLanguages("revoke", "#revoke-1")
		p.pressButtons("#revoke-1", "#dialog-submit")
		p.waitForText("#status", "You revoked consent")
		require.Contains(t, p.getText("#status"), notErased)
		recorded := e.getAudit(invited.PatientID)
		require.Equal(t, "revoked", recorded.Mandates[0].State)
		device.waitForOutput("study 1: stopped")

		p.reloadPage()
		p.waitForText("#study-1", fmt.Sprintf("%d of 35 contributions · Earned: USD\u00a0%.2f", recorded.Mandates[0].ContributionCount, float64(recorded.Mandates[0].Earned)/100))
		require.Regexp(t, `(?s)You revoked consent for .*You gave consent for`, p.getText("#history"))
		p.checkLayoutInBothLanguages("revoked")
		p.pressButtons(fmt.Sprint("#receipt-", recorded.Revocations[0].Position))
		p.checkLayout("receipt")
		arguments := strings.Fields(p.getText("#verify-command"))[1:]
		verify := clustertest.NewCommand(t, "", arguments...)
		verify.Dir = filepath.Dir(p.downloadFile("#dialog-submit", arguments[1]))
		require.NoError(t, os.Symlink(filepath.Join(e.Directory, "cluster.json"), filepath.Join(verify.Dir, "cluster.json")))
		require.NoError(t, verify.Run())
	})
}

func TestRevocationWithoutMajorityIsPendingUntilAcknowledged(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e, portal := startPortalExchange(t)
		invited := e.invitePatient()
		p, _ := e.enrollAndGrant(invited)
		p.waitUntil("navigator.serviceWorker.ready")
		ledgers := e.ListNodes(pki.RoleLedger)

		require.NoError(t, e.KillNode(ledgers[0]))
		p.pressButtons("#review-2", "#dialog-submit")
		p.waitForText("#study-2", "Taking part until")

		require.NoError(t, e.KillNode(ledgers[1]))
		var hasFailedWrite atomic.Bool
		e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
			response := recordResponse(writer, request, portal)
			if strings.HasSuffix(request.URL.Path, "/Write") && response.Code == http.StatusServiceUnavailable && request.Context().Err() == nil {
				hasFailedWrite.Store(true)
			}
			_, _ = response.Body.WriteTo(writer)
		})
		// A renewal that is still pending at the revocation must not outlast it, whichever commits first.
		p.pressButtons("#review-1", "#dialog-submit")
		p.waitForText("#study-1", "Joining: not saved yet")
		p.pressButtons("#revoke-all", "#dialog-submit")
		p.waitForText("#status", "You asked to revoke")
		requirePending := func() {
			p.waitForText("#status", "Not saved yet. Still trying")
			require.Contains(t, p.getText("#study-1"), "Revoking: not saved yet")
			require.NotContains(t, p.getText("body"), "Saved")
			require.Zero(t, p.countElements("#review-1, #review-2"))
		}
		e.WaitUntil("a write has failed", hasFailedWrite.Load)
		requirePending()
		p.checkLayoutInBothLanguages("pending")

		// With its server down too, the page loads from its cache, and still has the revocation.
		portal.stopProcess()
		p.reloadPage()
		requirePending()

		e.startPortal()
		require.NoError(t, e.RestartNode(ledgers[0]))
		require.NoError(t, e.RestartNode(ledgers[1]))
		p.waitForText("#status", "You revoked consent for all studies.")
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		require.NoError(t, e.WaitUntilReady(ctx, ledgers...))
		recorded := e.getAudit(invited.PatientID)
		require.Len(t, recorded.Revocations, 1)
		require.Equal(t, "revoked", recorded.Mandates[1].State)
		for _, mandate := range recorded.Mandates {
			require.NotEqual(t, "active", mandate.State)
		}
	})
}

func TestLostPhoneIsRevokedAndReplaced(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e, _ := startPortalExchange(t)
		invited := e.invitePatient()
		lost, devicePath := e.enrollAndGrant(invited)

		// A grant that was being read during the registrar's revocation must not undo it.
		lost.pressButtons("#review-1")
		callLedger[any](e, "patient", "revoke", "--patient", invited.PatientID)
		lost.pressButtons("#dialog-submit")
		lost.waitForText("#status", "was changed elsewhere")
		lost.waitForText("#history", "The registrar revoked your consent")
		require.Len(t, e.getAudit(invited.PatientID).Mandates, 1)

		replacement := openPage(t, invited.Link)
		replacement.pressButtons("#enroll")
		replacement.waitForText("#enrollment", "This code has already been used")
		// The replacement's clock is a day behind.
		e.proxy.setStartupScript("{ const readClock = Date.now; Date.now = () => readClock() - 86_400_000; }")
		replacement.reloadPage()
		replacement.typeText("#code", e.invitePatient("--patient", invited.PatientID).Code)
		replacement.pressButtons("#enroll")
		replacement.waitForText("#history", "The registrar replaced your key")
		require.Regexp(t, `(?s)replaced your key.*registrar revoked your consent.*You gave consent`, replacement.getText("#history"))
		replacement.checkLayoutInBothLanguages("lost-phone")

		// The device trains for the new key only after it is paired with that key.
		var device map[string]string
		require.NoError(t, json.Unmarshal([]byte(e.runCommand("device", "key", devicePath, "--json")), &device))
		evaluateScript[string](replacement, fmt.Sprintf("location.hash = 'device=%s'", device["device_key"]))
		replacement.pressButtons("#dialog-submit")
		replacement.waitForText("#pairing-code", "01")
		pairingCode := replacement.getText("#pairing-code")
		replacement.pressButtons("#dialog-cancel", "#review-1", "#dialog-submit")
		replacement.waitForText("#status", "Saved.")
		e.startProcess("device", "run", devicePath, "--synthetic").waitForOutput("does not match the pairing code")
		e.runCommand("device", "link", devicePath, pairingCode)
		e.startProcess("device", "run", devicePath, "--synthetic").waitForOutput("update accepted")

		lost.reloadPage()
		lost.waitForText("#status", "Your key was replaced")
		require.NotContains(t, lost.getText("body"), heartTitle)
	})
}

func TestMarkupStaysTextAndLanguagesHaveEqualKeys(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e := startExchange(t, 1)
		title := markup + "{study}" + strings.Repeat("W", 80)
		e.createBeatStudy("markup", title, markup, "USD", 0)
		e.startPortal()
		p, _ := e.enrollAndGrant(e.invitePatient())
		p.pressButtons("#review-1")
		for _, selector := range []string{"#status", "#study-1 h3", "#history", "#dialog-title"} {
			p.waitForText(selector, title)
		}
		require.Equal(t, markup, p.getText("dialog blockquote"))
		require.Zero(t, p.countElements("main img, dialog img, body script"))
		require.Equal(t, "My consent", evaluateScript[string](p, "document.title"))
		p.checkLayout("markup")

		listKeys := func(language string) []string {
			return evaluateScript[[]string](p, importModule("messages-"+language+".js")+`.then((module) =>
			Object.entries(module.default).map(([key, text]) => key + (text.match(/\{\w+\}/g) ?? []).sort()))`)
		}
		require.Equal(t, listKeys("en"), listKeys("vi"))
	})
}
