package browser

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/test/compatibility/releasetest"
)

// storeReleasedRecord writes a file of testdata to IndexedDB as the release did. Each file
// is the record that the release's page stored for the patient p256.json of the
// release's archive, with the private key as a JSON Web Key. The key protects nothing.
func (p *page) storeReleasedRecord(name string) {
	record, err := os.ReadFile("testdata/" + name)
	require.NoError(p.t, err)
	evaluateScript[bool](p, fmt.Sprintf(`(async (record) => {
		record.identity.privateKey = await crypto.subtle.importKey('jwk', record.identity.privateKey, { name: 'ECDSA', namedCurve: 'P-256' }, false, ['sign']);
		indexedDB.deleteDatabase('fedfence');
		const request = indexedDB.open('fedfence', 1);
		request.onupgradeneeded = () => request.result.createObjectStore('state').put(record, 0);
		return new Promise((resolve) => { request.onsuccess = () => resolve(true); });
	})(%s)`, record))
}

// openReleasedRecord stops the portal, so the page shows only what is stored.
func (e *exchange) openReleasedRecord(name string) *page {
	portal := e.startPortal()
	p := openPage(e.T, e.portalURL+"/#")
	p.waitUntil("navigator.serviceWorker.ready")
	portal.stopProcess()
	p.storeReleasedRecord(name)
	p.reloadPage()
	return p
}

func TestStorageOfReleaseOpensWhole(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		for kind, expectedStates := range map[string][]string{"grant": {"superseded", "superseded", "active"}, "revocation": {"revoked", "active"}} {
			t.Run(kind, func(t *testing.T) {
				e := newExchange(t, releasetest.StartStoredCluster(t, releasetest.ExtractArchive(t, "../compatibility/testdata/116244a.tar.gz")))
				p := e.openReleasedRecord("116244a-pending-" + kind + ".json")
				for selector, text := range map[string]string{
					"#status": "Not saved yet", "#study-1 h3": "Predicting cardiovascular risk", "#study-1": "Contributions: 5 · Earned: EUR\u00a00.12",
					"#devices": "My watch", "#earnings": "Version 1", "#history": "You gave consent", "#patient-id": "c38f8502adcfeb254aa566435d5c019a",
				} {
					p.waitForText(selector, text)
				}

				e.startPortal()
				p.waitForText("#status", "Saved.")
				p.pressButtons("#dismiss-0", "#signed-7")
				p.waitForText("dialog", "At that time a signature covered only these items")
				p.waitUntil(importModule("store.js") + ".then(({ getState }) => getState().studies[0].termsDocument)")
				p.pressButtons("#dialog-cancel", "#review-1")
				require.Contains(t, p.getText("#study-1"), "No privacy protection")
				require.Regexp(t, "(?s)No exact columns.*No privacy protection.*at least 2 people", p.getText("dialog"))
				p.checkLayout("released-study")
				if kind == "revocation" {
					// The ledger has no link of the stored device, and no mandate needs it.
					p.toggleCheckbox(p.listValues("dialog [name=device]:not(:checked)")[0])
				}
				p.pressButtons("#dialog-submit")
				p.waitForText("#status", "You gave consent")
				var states []string
				for _, mandate := range e.getAudit(p.getText("#patient-id")).Mandates {
					states = append(states, mandate.State)
				}
				require.Equal(t, expectedStates, states)
			})
		}
	})
}

func TestStorageOfVersion2OpensWhole(t *testing.T) {
	t.Parallel()
	requireEngine(t)
	e := newExchange(t, releasetest.StartStoredCluster(t, releasetest.ExtractArchive(t, "../compatibility/testdata/1f132b5.tar.xz")))
	p := e.openReleasedRecord("1f132b5-pending-revocation.json")
	for selector, text := range map[string]string{
		"#status": "Not saved yet", "#study-1 h3": "Predicting cardiovascular risk", "#study-2": "Earned: USD", "#history": "You gave consent",
	} {
		p.waitForText(selector, text)
	}
	e.startPortal()
	p.waitForText("#status", "Saved.")
	// The stored key is that of a recovery code.
	p.pressButtons("#revoke-2", "#dialog-submit")
	e.WaitUntil("both mandates are revoked", func() bool {
		mandates := e.getAudit(p.getText("#patient-id")).Mandates
		return mandates[0].State == "revoked" && mandates[1].State == "revoked"
	})
}

// updateRecord runs statements on the stored record, as a tab of an earlier release would.
func (p *page) updateRecord(statements string) {
	evaluateScript[bool](p, `new Promise((resolve) => { indexedDB.open('fedfence').onsuccess = resolve; }).then(({ target }) => new Promise((resolve) => {
		const store = target.result.transaction('state', 'readwrite').objectStore('state');
		store.get(0).onsuccess = ({ target: { result: record } }) => { `+statements+` store.put(record, 0); };
		store.transaction.oncomplete = () => resolve(true);
	}))`)
}

// storeReleasedRecoveryCode stores an unconfirmed code as release 1f132b5 does.
func (p *page) storeReleasedRecoveryCode(code string) {
	publicKey := evaluateScript[string](p, fmt.Sprintf(
		"%s.then(({ parseRecoveryCode }) => parseRecoveryCode(%q)).then(({ signerKey }) => btoa(String.fromCharCode(...signerKey)))", importModule("codes.js"), code))
	p.updateRecord(fmt.Sprintf("record.recoveryKeys.push(%[1]q); record.newRecoveryCode = { publicKey: %[1]q, code: %q };", publicKey, code))
}

func (p *page) getStateText() string {
	return evaluateScript[string](p, importModule("store.js")+".then(({ getState }) => JSON.stringify(getState()))")
}

func TestRecoveryCodesOfVersion2AreKeptAndEncrypted(t *testing.T) {
	t.Parallel()
	e := startExchange(t, 1)
	portal := e.startPortal()
	e.proxy.blockRequests("/Write")
	p := openPage(t, e.invitePatient().Link)
	p.pressButtons("#enroll")
	p.waitForText("#account", "Valid recovery codes: 0")
	backupDirectory := e.createBackup()
	e.proxy.unblockRequests()
	p.waitForText("#recovery-code", "-")
	require.NotContains(t, p.getStateText(), p.getText("#recovery-code"))
	p.saveRecoveryCode()
	p.updateRecord("record.recoveryKeys = record.identity.recoveryKeys; delete record.identity.recoveryKeys;")
	code := evaluateScript[string](p, fmt.Sprintf("%s.then((codes) => codes.generateRecoveryCode({ patientId: %q, keyGeneration: 1 }))",
		importModule("codes.js"), p.getText("#patient-id")))
	p.storeReleasedRecoveryCode(code)
	p.reloadPage()
	p.waitForText("#recovery-code", code)
	require.NotContains(t, p.getStateText(), code)

	portal.stopProcess()
	e.restoreBackup(backupDirectory)
	e.startPortal()
	p.refreshUntil("#status", "restored from a backup")
	p.waitForText("#account", "Valid recovery codes: 2")
}

// A tab of release 116244a replaces the identity, and leaves the recovery codes that release 1f132b5 stored.
func TestCancelledRecoveryCodeIsNeverAuthorizedAgain(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	cancelledCode := s.saveRecoveryCode()
	replacement := s.exchange.invitePatient("--patient", s.invited.PatientID)
	s.refreshUntil("#status", "Your key was replaced")
	s.typeText("#code", replacement.Code)
	s.pressButtons("#enroll")
	s.saveRecoveryCode()
	s.storeReleasedRecoveryCode(cancelledCode)
	s.reloadPage()
	s.pressButtons("#create-recovery-code")
	require.NotEqual(t, cancelledCode, s.saveRecoveryCode())
	s.refreshState()
	require.Contains(t, s.getText("#account"), "Valid recovery codes: 2")
	require.NotContains(t, s.getStateText(), cancelledCode)
}

func TestBrowserDoesNotReturnToPageOfEarlierRelease(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e := startExchange(t, 1)
		e.startPortal()
		p := openPage(t, e.portalURL+"/#")
		p.waitUntil("navigator.serviceWorker.ready.then(({ active }) => active.state === 'activated')")
		// Both earlier releases serve their worker at this path only.
		e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, _ http.Handler) {
			if request.URL.Path != "/service-worker.js" {
				http.NotFound(writer, request)
				return
			}
			writer.Header().Set("Content-Type", "text/javascript")
			_, _ = io.WriteString(writer, "self.addEventListener('install', () => self.skipWaiting());")
		})
		require.False(t, evaluateScript[bool](p, "navigator.serviceWorker.ready.then((registration) => registration.update()).then(() => true, () => false)"))
		p.reloadPage()
		p.waitForText("#enrollment", "Enroll in this browser")
	})
}

// signReleasedRevocation returns the JSON of a pending revocation of studyID, as the earlier releases store it.
func (p *page) signReleasedRevocation(studyID int) string {
	return evaluateScript[string](p, fmt.Sprintf(`Promise.all(['store.js', 'payload.js'].map(importModule))
		.then(async ([{ getState }, { signRevocation }]) => JSON.stringify({ studyId: %[1]d, signed: await signRevocation(getState().identity, %[1]d) }))`, studyID))
}

func TestRevocationThatVersion1SignedWithoutSignerKeyIsSentAgain(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.page = s.openSecondBrowser()
	s.updateRecord("record.outcomes.push({ id: " + s.signReleasedRevocation(1) + ".signed.payload, studyId: 1, isGrant: false, result: 'BAD_SIGNATURE' });")
	s.reloadPage()
	s.requireRevocation()
	require.NotContains(t, s.getText("#status"), "refused")
}

func TestRevocationOfVersion2FollowsItsStudyThroughRestoreAndReload(t *testing.T) {
	t.Parallel()
	r := startDecisionRunner(t)
	r.runSteps("grant alpha", "network offline")
	r.updateRecord("record.pendingWrites.push(" + r.signReleasedRevocation(1) + ");")
	r.runSteps("restart", "restore", "other_grant alpha", "other_grant beta", "learn_restore", "resend", "expect_active beta")
}

// storeRefusedRevocation stores what the page of release 116244a does when the ledger refuses a revocation that a recovery code signed.
func (r *decisionRunner) storeRefusedRevocation(name string) {
	r.updateRecord("const { studyId, signed } = " + r.signReleasedRevocation(r.getStoredStudyID(name)) + `;
		record.outcomes.push({ id: signed.payload, studyId, isGrant: false, result: 'BAD_SIGNATURE' });
		record.keyProblem = 'unknown';`)
}

func TestRefusedRevocationOfVersion1EndsNoGrantThatFollowsLaterRevocation(t *testing.T) {
	t.Parallel()
	rejoin := []string{"other_revoke alpha", "other_grant alpha"}
	for name, test := range map[string]struct {
		// The stored audit has the effects of auditedSteps, and lacks those of laterSteps.
		auditedSteps, laterSteps     []string
		revokedStudy, expectedActive string
		isRefreshedByVersion2        bool
	}{
		"later grant":            {revokedStudy: "alpha", laterSteps: rejoin, expectedActive: "alpha beta"},
		"later grant of one":     {revokedStudy: "all", laterSteps: rejoin, expectedActive: "alpha"},
		"later grant in audit":   {revokedStudy: "alpha", auditedSteps: rejoin, isRefreshedByVersion2: true, expectedActive: "alpha beta"},
		"earlier grant":          {revokedStudy: "alpha", auditedSteps: rejoin, expectedActive: "beta"},
		"grant in unknown order": {revokedStudy: "all", laterSteps: []string{"other_grant alpha"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startDecisionRunner(t)
			r.runSteps("other_grant alpha", "other_grant beta")
			r.runSteps(test.auditedSteps...)
			r.runSteps("resend", "network offline", "restart")
			r.storeRefusedRevocation(test.revokedStudy)
			if test.isRefreshedByVersion2 {
				r.updateRecord("record.keyProblem = null;")
			}
			r.runSteps(test.laterSteps...)
			r.runSteps("restart", "resend")
			r.waitUntil(importModule("store.js") + ".then(({ getState }) => !getState().outcomes.some(({ unrevokedStudyIds }) => unrevokedStudyIds?.length))")
			r.runSteps("resend", "expect_active "+test.expectedActive)
			require.Equal(t, strings.Contains(test.expectedActive, "alpha"), strings.Contains(r.getText("#status"), "refused"))
			r.runSteps("other_grant alpha", "other_grant beta", "restart", "resend", "expect_active alpha beta")
		})
	}
}
