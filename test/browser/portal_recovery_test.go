package browser

import (
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// saveRecoveryCode returns the code that the page shows, and confirms it.
func (p *page) saveRecoveryCode() string {
	p.t.Helper()
	p.waitForText("#recovery-code", "-")
	code := p.getText("#recovery-code")
	p.pressButtons("#confirm-recovery-code")
	p.waitUntil("!document.querySelector('#recovery-code')")
	return code
}

func (p *page) enterRecoveryCode(code string) {
	p.t.Helper()
	p.typeText("#entered-recovery-code", code)
	p.pressButtons("#recover")
}

// mistypeDigit changes one digit of a key or a code.
func mistypeDigit(text string) string {
	const index = 21
	if text[index] == '7' {
		return text[:index] + "8" + text[index+1:]
	}
	return text[:index] + "7" + text[index+1:]
}

func TestRecoveryCodeAddsBrowserWithoutEndingMandates(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e, _ := startPortalExchange(t)
		invited := e.invitePatient()
		first, devicePath := e.enrollAndGrant(invited)
		saved, err := os.ReadFile(first.downloadFile("#download-recovery-code", "recovery-code.txt"))
		require.NoError(t, err)
		first.checkLayoutInBothLanguages("recovery-code")
		code := first.saveRecoveryCode()
		require.NotContains(t, first.getStateText(), code)

		second := openPage(t, e.portalURL)
		second.enterRecoveryCode(mistypeDigit(code))
		second.waitForText("#recovery", "This code has a typing error")
		second.enterRecoveryCode(strings.ToLower(string(saved)))
		second.waitForText("#study-1", "Taking part until")
		second.pressButtons("#show-view-find", "#review-2", "#dialog-submit")
		second.waitForText("#study-2", "Taking part until")
		require.Empty(t, e.getAudit(invited.PatientID).Revocations)

		// The device is paired with the first browser only.
		device := e.startProcess("device", "run", devicePath, "--synthetic", "--sync-interval", "200ms")
		device.waitForOutput("study 2: update accepted")
		callLedger[any](e, "device", "revoke", devicePath, "screening")
		device.waitForOutput("study 2: stopped")
		first.refreshUntil("#history", "Your device revoked consent")

		second.pressButtons("#create-recovery-code")
		callLedger[any](e, "patient", "recover", filepath.Join(t.TempDir(), "patient.json"), second.saveRecoveryCode())
		second.checkLayoutInBothLanguages("account")
		second.pressButtons("#revoke-all", "#dialog-submit")
		second.waitForText("#status", "You revoked consent for all studies")
		require.Equal(t, "revoked", e.getAudit(invited.PatientID).Mandates[0].State)

		cancelled := e.invitePatient("--patient", invited.PatientID)
		first.refreshUntil("#status", "Your key was replaced")
		second.refreshUntil("#status", "Your key was replaced")
		second.enterRecoveryCode(code)
		second.waitForText("#recovery", "This code was cancelled")
		e.invitePatient("--patient", invited.PatientID)
		second.typeText("#code", cancelled.Code)
		second.pressButtons("#enroll")
		second.waitForText("#enrollment", "This code was cancelled")
	})
}

func TestCommandLinePatientRevokesInBrowserWithoutStorage(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e, path := startExchange(t, 1), filepath.Join(t.TempDir(), "patient.json")
		e.createBeatStudy("heart", heartTitle, heartDescription, "USD", 5)
		enrolled := callLedger[object](e, "patient", "enroll", path)
		callLedger[any](e, "patient", "grant", path, "heart", "--yes")
		e.startPortal()
		e.proxy.setStartupScript("IDBFactory.prototype.open = () => { throw new DOMException('storage is blocked', 'SecurityError'); };")
		p := openPage(t, e.portalURL)
		p.enterRecoveryCode(enrolled["recovery_code"].(string))
		p.pressButtons("#revoke-1", "#dialog-submit")
		p.waitForText("#status", "You revoked consent")
		require.Equal(t, "revoked", e.getAudit(enrolled["patient_id"].(string)).Mandates[0].State)
	})
}

// buildClickScript returns a startup script that runs statements. In them, clickElement waits for an element and clicks it.
func buildClickScript(statements string) string {
	return `(async () => {
		const clickElement = async (selector) => {
			while (!document.querySelector(selector)) await new Promise((resolve) => setTimeout(resolve, 50));
			document.querySelector(selector).click();
		};` + statements + "})();"
}

func TestKeyAndPendingRevocationSurviveBrowserRestart(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e := startExchange(t, 1)
		e.createBeatStudy("heart", heartTitle, heartDescription, "USD", 5)
		e.startPortal()
		invited, browser := e.invitePatient(), newProfile(t)
		var isOffline, isReportedPending, hasFailedWrite atomic.Bool
		var pageText atomic.Value
		defer func() { t.Logf("the restarted page last had:\n%v", pageText.Load()) }()
		e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
			switch {
			case request.URL.Path == "/go-offline":
				isOffline.Store(true)
			case request.URL.Path == "/report-pending":
				isReportedPending.Store(true)
			case request.URL.Path == "/report-text":
				pageText.Store(peekBody(request))
			case isOffline.Load() && strings.HasSuffix(request.URL.Path, "/Write"):
				hasFailedWrite.Store(true)
				writer.WriteHeader(http.StatusBadGateway)
			default:
				portal.ServeHTTP(writer, request)
			}
		})
		_, keys := e.createDevice()
		e.proxy.setStartupScript(buildClickScript(`
			await clickElement('#enroll:enabled');
			await clickElement('#confirm-recovery-code');
			location.hash = 'device=` + keys.WithChecksum + `';
			for (const id of ['dialog-submit', 'pairing-code', 'dialog-cancel', 'review-1', 'dialog-submit', 'dismiss-0']) await clickElement('#' + id);
			await fetch('/go-offline');
			await clickElement('#revoke-1');
			await clickElement('#dialog-submit');
			// The dialog closes once the revocation is stored.
			await clickElement('body:not(:has(dialog)) #study-1 .badge.warning');
			await fetch('/report-pending');`))
		quitBrowser := browser.openWithDiskStorage(invited.Link)
		e.WaitUntil("the revocation is pending", func() bool { return isReportedPending.Load() && hasFailedWrite.Load() })
		quitBrowser()

		e.proxy.setStartupScript(buildClickScript(`
			setInterval(() => navigator.sendBeacon('/report-text', document.body?.innerText), 5000);
			for (const selector of ['#review-1', '#dialog-submit']) await clickElement(selector);`))
		e.proxy.CloseClientConnections()
		require.Equal(t, "active", e.getAudit(invited.PatientID).Mandates[0].State)
		browser.openWithDiskStorage(e.portalURL)
		isOffline.Store(false)
		e.WaitUntil("the stored key signs a grant", func() bool { return len(e.getAudit(invited.PatientID).Mandates) == 2 })
		require.Equal(t, "revoked", e.getAudit(invited.PatientID).Mandates[0].State)
	})
}

func TestPortalWithOwnCertificateIsInstallableAndRequestsPersistence(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e, path := startExchange(t, 1), filepath.Join(t.TempDir(), "portal.pem")
		key, err := x509.MarshalPKCS8PrivateKey(e.proxy.TLS.Certificates[0].PrivateKey)
		require.NoError(t, err)
		content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: e.proxy.Certificate().Raw})
		require.NoError(t, os.WriteFile(path, append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
		e.startProcess("portal", "--listen", e.portalAddress, "--tls-certificate", path, "--tls-key", path)
		waitForListener(t, e.portalAddress)
		e.portalURL = "https://" + e.portalAddress
		p := openPage(t, e.invitePatient().Link)
		evaluateScript[bool](p, `Object.defineProperty(navigator, 'storage', { value: { persist: () => window.Promise.resolve(true) } }), true`)
		p.pressButtons("#enroll")
		p.waitForText("#account", "has agreed to keep your key")
		p.waitUntil("navigator.serviceWorker.ready")
		p.waitUntil("fetch(document.querySelector('[rel=manifest]').href).then((reply) => reply.json()).then(({ display }) => display === 'standalone')")
		if p.engine == chromium {
			result, err := callDriver[map[string][]any](http.MethodPost, p.sessionURL+"/goog/cdp/execute",
				object{"cmd": "Page.getInstallabilityErrors", "params": object{}})
			require.NoError(t, err)
			require.Equal(t, map[string][]any{"installabilityErrors": {}}, result)
		}
	})
}

func TestRecoveryCodeRevokesWhileContributionsAreUnreadable(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.exchange.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/GetAudit") && !strings.Contains(peekBody(request), `"omitsContributions":true`) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			portal.ServeHTTP(writer, request)
		}
	})
	code := s.saveRecoveryCode()
	s.page = openPage(t, s.exchange.portalURL)
	s.enterRecoveryCode(code)
	s.pressButtons("#revoke-1", "#dialog-submit")
	s.requireRevocation()
	for _, selector := range []string{"#study-1", "#earnings"} {
		require.Contains(t, s.getText(selector), "cannot be read right now")
	}
	s.exchange.proxy.unblockRequests()
	s.refreshUntil("#study-1", "0 of 35 contributions")
}
