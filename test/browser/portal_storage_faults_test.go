package browser

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	storageWarning    = "This browser cannot store data"
	backupCountScript = "Object.keys(localStorage).filter((key) => key.startsWith('revocation/')).length"
)

// buildStorageFault returns a script block. IndexedDB transactions whose mode matches modePattern then fail, until endStorageFault.
func buildStorageFault(modePattern string) string {
	return `{
		const startTransaction = IDBDatabase.prototype.transaction;
		IDBDatabase.prototype.transaction = function (name, mode, options) {
			if (!window.isStorageIntact && /` + modePattern + `/.test(mode)) throw new DOMException('injected fault', 'QuotaExceededError');
			return startTransaction.call(this, name, mode, options);
		};
		const openDatabase = IDBFactory.prototype.open;
		window.openCount = 0;
		IDBFactory.prototype.open = function (...parameters) { openCount++; return openDatabase.apply(this, parameters); };
	}`
}

// injectStorageFault reloads the page with the script of buildStorageFault.
func (s participation) injectStorageFault(modePattern string) {
	s.exchange.proxy.setStartupScript(buildStorageFault(modePattern))
	s.reloadPage()
	s.waitForText("#status", storageWarning)
	s.exchange.proxy.setStartupScript("")
}

func (p *page) endStorageFault() {
	evaluateScript[bool](p, "window.isStorageIntact = true")
	p.waitUntilStatusLacks(storageWarning)
}

// blockRequests fails the requests whose path ends with suffix, until unblockRequests.
func (p *proxy) blockRequests(suffix string) {
	p.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
		if strings.HasSuffix(request.URL.Path, suffix) {
			writer.WriteHeader(http.StatusBadGateway)
		} else {
			portal.ServeHTTP(writer, request)
		}
	})
}

func (p *proxy) unblockRequests() { p.interceptor.Store(nil) }

// deleteDatabase has the effect of corrupt files, which a browser replaces with an empty database.
func (p *page) deleteDatabase() {
	evaluateScript[bool](p, "new Promise((resolve) => { indexedDB.deleteDatabase('fedfence').onsuccess = () => resolve(true); })")
}

func TestKeyAndRevocationOutlastLostDatabase(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.exchange.proxy.blockRequests("/Write")
	s.pressButtons("#revoke-1", "#dialog-submit")
	s.deleteDatabase()
	s.refreshState()
	require.Contains(t, s.getText("#status"), "You asked to revoke")
	require.Equal(t, 1, evaluateScript[int](s.page, backupCountScript))
	s.reloadPage()
	s.waitForText("#patient-id", s.invited.PatientID)
	s.exchange.proxy.unblockRequests()
	s.requireRevocation()
	s.waitUntil(backupCountScript + " === 0")
}

func TestClearedSiteDataLosesKeyButNotRevocation(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.exchange.proxy.blockRequests("/Write")
	s.pressButtons("#revoke-1", "#dialog-submit")
	// Both storages are empty before the page opens the database again.
	evaluateScript[bool](s.page, "new Promise((resolve) => { indexedDB.deleteDatabase('fedfence').onsuccess = () => resolve(!localStorage.clear()); })")
	s.refreshUntil("#enrollment", "Enroll in this browser")
	require.Contains(t, s.getText("#status"), "Not saved yet")
	s.exchange.proxy.unblockRequests()
	s.waitUntilStatusLacks("Not saved yet")
	require.Equal(t, "revoked", s.exchange.getAudit(s.invited.PatientID).Mandates[0].State)
}

func TestRevocationIsSentWhileStorageHangs(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.pressButtons("#revoke-1")
	// Without long timers, no IndexedDB request ever times out.
	evaluateScript[bool](s.page, `IDBFactory.prototype.open = () => ({}), window.startTimer = setTimeout,
		window.setTimeout = (handleExpiry, delayMs) => delayMs > 1000 || startTimer(handleExpiry, delayMs), document.getElementById('dialog-submit').click(), true`)
	s.exchange.WaitUntil("the mandate is revoked", func() bool { return s.exchange.getAudit(s.invited.PatientID).Mandates[0].State == "revoked" })
}

func TestFirstViewShowsRevocationThatOnlyLocalStorageHas(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.exchange.proxy.blockRequests("/Write")
	s.injectStorageFault("readwrite")
	s.pressButtons("#revoke-1", "#dialog-submit")
	s.exchange.proxy.setStartupScript(`{
		const { replaceChildren } = Element.prototype;
		Element.prototype.replaceChildren = function (...nodes) {
			replaceChildren.apply(this, nodes);
			window.firstBadge ??= document.querySelector('#study-1 .badge')?.textContent;
		};
	}`)
	s.reloadPage()
	s.waitUntil("window.firstBadge")
	require.Equal(t, "Revoking: not saved yet", evaluateScript[string](s.page, "window.firstBadge"))
}

func TestOpenTabSendsRevocationThatAnotherTabStoredOnlyInLocalStorage(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.storeInLocalStorage(s.signReleasedRevocation(1))
	s.refreshState()
	s.requireRevocation()
}

func (p *page) storeInLocalStorage(write string) {
	evaluateScript[any](p, "((write) => localStorage.setItem('revocation/1/' + write.signed.payload, JSON.stringify(write)))("+write+")")
}

func TestRemovedKeyIsDeletedWhileQuotaIsExceeded(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	evaluateScript[bool](s.page, `window.deleteValue = IDBObjectStore.prototype.delete,
		['put', 'add', 'delete'].forEach((name) => { IDBObjectStore.prototype[name] = function () { this.transaction.abort(); }; }), true`)
	s.pressButtons("#remove-key", "#dialog-submit")
	s.waitForText("#status", "still stored in this browser")
	evaluateScript[bool](s.page, "IDBObjectStore.prototype.delete = deleteValue, true")
	s.waitUntilStatusLacks("still stored in this browser")
	s.reloadPage()
	s.waitForText("#enrollment", "Enroll in this browser")
}

func TestChangesOfAnotherPatientAreNotAppliedToUnreadableRecord(t *testing.T) {
	t.Parallel()
	s, path := startParticipation(t), filepath.Join(t.TempDir(), "patient.json")
	e := s.exchange
	guest := callLedger[object](e, "patient", "enroll", path)
	callLedger[any](e, "patient", "grant", path, "heart", "--yes")
	requireOwner := func() {
		require.Equal(t, s.invited.PatientID, s.getText("#patient-id"))
		require.Contains(t, s.getText("#study-1"), "Taking part until")
		require.NotRegexp(t, "You revoked|You asked", s.getText("#status"))
	}

	s.injectStorageFault("read")
	s.enterRecoveryCode(guest["recovery_code"].(string))
	e.proxy.blockRequests("/Write")
	s.pressButtons("#revoke-1", "#dialog-submit", "#remove-key")
	s.endStorageFault()
	require.Zero(t, s.countElements("dialog"))
	requireOwner()
	require.Contains(t, s.getText("#status"), "Not saved yet")
	e.proxy.unblockRequests()
	s.waitUntilStatusLacks("Not saved yet")
	require.Equal(t, "revoked", e.getAudit(guest["patient_id"].(string)).Mandates[0].State)
	requireOwner()

	s.injectStorageFault("read")
	s.enterRecoveryCode(guest["recovery_code"].(string))
	s.pressButtons("#remove-key", "#dialog-submit")
	s.waitForText("#enrollment", "Enroll in this browser")
	s.endStorageFault()
	requireOwner()
	require.Empty(t, e.getAudit(s.invited.PatientID).Revocations)
}

func TestExceededQuotaKeepsCurrentStateAndWarning(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.injectStorageFault("readwrite")
	callLedger[any](s.exchange, "patient", "revoke", "--patient", s.invited.PatientID)
	s.refreshUntil("#study-1", "Consent revoked")
	// An attempt to recover opens the database three times, so these span a whole one.
	for range 6 {
		evaluateScript[int](s.page, "window.openCount = 0")
		s.waitUntil("window.openCount > 0")
		require.Regexp(t, "(?s)"+storageWarning+".*Consent revoked", s.getText("main"))
	}
	s.exchange.proxy.blockRequests("/GetAudit")
	s.endStorageFault()
	s.reloadPage()
	s.waitForText("#status", "may be out of date")
	require.Contains(t, s.getText("#study-1"), "Consent revoked")
}

func TestKeyRemovalRevokesMandateThatTheStoredAuditLacks(t *testing.T) {
	t.Parallel()
	e, path := startExchange(t, 1), filepath.Join(t.TempDir(), "patient.json")
	e.createBeatStudy("heart", heartTitle, heartDescription, "USD", 5)
	enrolled := callLedger[object](e, "patient", "enroll", path)
	e.startPortal()
	p := openPage(t, e.portalURL)
	p.enterRecoveryCode(enrolled["recovery_code"].(string))
	p.waitForText("#own-studies", "You have not joined any study")
	e.proxy.blockRequests("/GetAudit")
	p.refreshUntil("#status", "may be out of date")
	callLedger[any](e, "patient", "grant", path, "heart", "--yes")
	require.Equal(t, 1, p.countElements("#revoke-all"))
	p.pressButtons("#remove-key", "#dialog-submit")
	p.waitForText("#enrollment", "Enroll in this browser")
	require.Equal(t, "revoked", e.getAudit(enrolled["patient_id"].(string)).Mandates[0].State)
}

func TestPatientRemovesKeyAndKeepsConsent(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.removeKeyAndKeepConsent()
	require.Equal(t, "active", s.exchange.getAudit(s.invited.PatientID).Mandates[0].State)
}
