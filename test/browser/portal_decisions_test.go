package browser

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/test/decisions"
)

// storageScripts put the page's storage in the states of the step "storage". The lock is an endless transaction.
var storageScripts = map[string]string{
	"working": "window.endStorageFault?.();",
	"failing": `const [{ put }, { setItem }] = [IDBObjectStore.prototype, Storage.prototype];
		IDBObjectStore.prototype.put = function () { this.transaction.abort(); };
		Storage.prototype.setItem = () => { throw new DOMException('injected fault', 'QuotaExceededError'); };
		window.endStorageFault = () => { [IDBObjectStore.prototype.put, Storage.prototype.setItem] = [put, setItem]; };`,
	"locked": `const { target } = await new Promise((resolve) => { indexedDB.open('fedfence').onsuccess = resolve; });
		const store = target.result.transaction('state', 'readwrite').objectStore('state');
		let isLocked = true;
		const holdLock = () => { if (isLocked) store.count().onsuccess = holdLock; };
		holdLock();
		window.endStorageFault = () => { isLocked = false; };`,
}

// networkState decides which of the page's requests arrive. The page resends without a call, so the
// writes that were pending during an outage are held back until a step asks for their answers.
type networkState struct {
	name         string
	heldPayloads []string
	// allowsConfig lets an offline page learn of a restore.
	allowsConfig bool
}

// decisionRunner runs one scenario of package decisions in a page.
type decisionRunner struct {
	*page
	exchange                                 *exchange
	portal                                   *process
	patientID, recoveryCode, backupDirectory string
	// studyNames is in the order of the studies' IDs.
	studyNames        []string
	missingStudyID    int
	network           atomic.Pointer[networkState]
	droppedWriteCount atomic.Int32
}

func TestDecisionScenarios(t *testing.T) {
	t.Parallel()
	scenarios, err := decisions.LoadScenarios()
	require.NoError(t, err)
	// The page has no field for a study's name, and is never a linked device.
	revokesByName := func(step string) bool { return strings.HasPrefix(step, "revoke_by_unknown_name ") }
	for _, scenario := range scenarios {
		if !slices.Contains(scenario.Clients, "patient") || slices.ContainsFunc(scenario.Steps, revokesByName) {
			continue
		}
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			startDecisionRunner(t).runSteps(scenario.Steps...)
		})
	}
}

func TestUnansweredRevocationDelaysEveryGrantAndNoOtherRevocation(t *testing.T) {
	t.Parallel()
	r := startDecisionRunner(t)
	r.runSteps("grant alpha", "grant beta", "network offline", "revoke alpha", "network online")
	r.pressButtons("#revoke-2", "#dialog-submit")
	r.waitForText("#study-2", "Consent revoked")
	r.submitGrant("beta")
	r.refreshState()
	r.runSteps("restart", "expect_active alpha", "resend", "expect_active beta")
}

func startDecisionRunner(t *testing.T) *decisionRunner {
	e := startExchange(t, 1)
	enrolled := callLedger[object](e, "patient", "enroll", filepath.Join(t.TempDir(), "patient.json"))
	r := &decisionRunner{
		exchange: e, portal: e.startPortal(), backupDirectory: e.createBackup(), missingStudyID: 100,
		patientID: enrolled["patient_id"].(string), recoveryCode: enrolled["recovery_code"].(string),
	}
	r.createStudies("alpha", "beta")
	r.network.Store(&networkState{name: "online"})
	e.proxy.setInterceptor(r.interceptRequest)
	r.page = openPage(t, e.portalURL)
	r.enterRecoveryCode(r.recoveryCode)
	r.waitForText("#study-2", "beta")
	e.linkDevice(r.page)
	return r
}

func (r *decisionRunner) createStudies(names ...string) {
	r.studyNames = names
	for _, name := range names {
		r.exchange.createBeatStudy(name, name, heartDescription, "USD", 5)
	}
}

func (r *decisionRunner) interceptRequest(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
	network := r.network.Load()
	body := peekBody(request)
	isCall := request.Method == http.MethodPost || request.URL.Path == "/config.json" && !network.allowsConfig
	isHeld := slices.ContainsFunc(network.heldPayloads, func(payload string) bool { return strings.Contains(body, payload) })
	if !isCall || network.name == "online" && !isHeld {
		portal.ServeHTTP(writer, request)
		return
	}
	if network.name == "drop_responses" {
		response := httptest.NewRecorder()
		if portal.ServeHTTP(response, request); response.Code == http.StatusOK && path.Base(request.URL.Path) == "Write" {
			r.droppedWriteCount.Add(1)
		}
	}
	writer.WriteHeader(http.StatusBadGateway)
}

func (r *decisionRunner) runSteps(steps ...string) {
	for _, step := range steps {
		r.t.Log(step)
		action, argument, _ := strings.Cut(step, " ")
		r.runStep(action, argument)
	}
}

func (r *decisionRunner) runStep(action, argument string) {
	e := r.exchange
	switch action {
	case "grant":
		r.resendWrites()
		r.submitGrant(argument)
		r.waitForAnswers()
		r.waitForText("#status", "You gave consent")
	case "start_grant":
		r.submitGrant(argument)
	case "revoke":
		r.revokeStudy(r.getStoredStudyID(argument))
	case "revoke_missing_study":
		r.missingStudyID++
		r.revokeStudy(r.missingStudyID)
	case "revoke_future_study":
		r.revokeStudy(len(r.studyNames) + 1)
		r.waitForText("#status", "may still be in force")
	case "other_grant":
		callLedger[any](e, "patient", "grant", e.recoverIdentityFile(r.recoveryCode), argument, "--yes")
	case "other_revoke":
		callLedger[any](e, "patient", "revoke", e.recoverIdentityFile(r.recoveryCode), strings.Replace(argument, "all", "--all", 1))
	case "network":
		r.network.Store(&networkState{name: argument, heldPayloads: r.listPendingPayloads()})
	case "storage":
		require.Contains(r.t, storageScripts, argument)
		evaluateScript[any](r.page, "(async () => {"+storageScripts[argument]+"})()")
	case "wait_until_stored":
		r.waitUntil(importModule("database.js") + ".then(({ updateRecord }) => updateRecord((stored) => stored, [])).then((record) => record.outbox.some(({ answer }) => !answer))")
	case "restart":
		r.reloadPage()
		r.waitForText("#patient-id", r.patientID)
	case "restore":
		r.portal.stopProcess()
		e.restoreBackup(r.backupDirectory)
		r.createStudies(r.studyNames[1], r.studyNames[0], "gamma")
		r.portal = e.startPortal()
	case "learn_restore":
		network := *r.network.Load()
		network.allowsConfig = true
		r.network.Store(&network)
		r.refreshState()
		r.runStep("restart", "")
	case "resend":
		r.resendWrites()
	default:
		r.checkExpectation(action, argument)
	}
}

func (r *decisionRunner) checkExpectation(action, argument string) {
	switch action {
	case "expect_active":
		var names []string
		for _, mandate := range r.exchange.getAudit(r.patientID).Mandates {
			if mandate.State == "active" {
				names = append(names, r.studyNames[mandate.StudyID-1])
			}
		}
		require.ElementsMatch(r.t, strings.Fields(argument), names)
	case "expect_training":
		// The page does not train, but shows these studies as "Taking part".
		r.waitUntil(fmt.Sprintf(`[...document.querySelectorAll('article .badge')].filter((badge) => badge.textContent.startsWith('Taking part until'))
			.map((badge) => badge.closest('article').querySelector('h3').textContent).sort().join(' ') === %q`, argument))
	case "expect_pending":
		r.waitUntil(fmt.Sprintf("document.getElementById('status').innerText.includes('You asked to revoke') === %t", argument == "yes"))
	default:
		r.t.Fatalf("step has the unknown action %q", action)
	}
}

func (r *decisionRunner) getStoredStudyID(name string) int {
	if name == "all" {
		return 0
	}
	return evaluateScript[int](r.page, fmt.Sprintf("%s.then(({ getState }) => getState().studies.find(({ name }) => name === %q).id)", importModule("store.js"), name))
}

// submitGrant and revokeStudy also act where the page has hidden the button, as a dialog does that was opened earlier.
func (r *decisionRunner) submitGrant(name string) {
	evaluateScript[any](r.page, fmt.Sprintf("%s.then(({ openGrant }) => openGrant(%d))", importModule("view-grant.js"), r.getStoredStudyID(name)))
	evaluateScript[bool](r.page, "document.querySelector('dialog [name=device]').checked = true")
	r.pressButtons("#dialog-submit")
	require.Empty(r.t, r.getText("dialog"))
}

func (r *decisionRunner) revokeStudy(studyID int) {
	droppedCount := r.droppedWriteCount.Load()
	evaluateScript[any](r.page, fmt.Sprintf("%s.then(({ revokeConsent }) => revokeConsent(%d))", importModule("revocations.js"), studyID))
	switch r.network.Load().name {
	case "online":
		// The libraries send the whole outbox with each revocation.
		r.resendWrites()
	case "drop_responses":
		r.exchange.WaitUntil("the revocation commits", func() bool { return r.droppedWriteCount.Load() > droppedCount })
	}
}

func (r *decisionRunner) listPendingPayloads() []string {
	return evaluateScript[[]string](r.page, `Promise.all(['store.js', 'revocations.js'].map(importModule))
		.then(([{ getState }, { listPendingWrites }]) => listPendingWrites(getState()).flatMap(({ signed, signedById }) => [signed, signedById]))
		.then((encodings) => encodings.filter(Boolean).map(({ payload }) => payload))`)
}

// waitForAnswers waits until only held writes are pending.
func (r *decisionRunner) waitForAnswers() {
	isNotHeld := func(payload string) bool { return !slices.Contains(r.network.Load().heldPayloads, payload) }
	r.exchange.WaitUntil("the writes are answered", func() bool { return !slices.ContainsFunc(r.listPendingPayloads(), isNotHeld) })
}

func (r *decisionRunner) resendWrites() {
	r.network.Store(&networkState{name: "online"})
	r.waitForAnswers()
	r.waitUntil(`Promise.all(['store.js', 'revocations.js'].map(importModule)).then(([{ getState }, { isOutboxEmpty }]) => isOutboxEmpty(getState()))`)
	// Only this view makes a refresh read the open studies.
	evaluateScript[any](r.page, importModule("navigation.js")+".then(({ showView }) => showView('find'))")
	r.refreshState()
}
