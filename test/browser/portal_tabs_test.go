package browser

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// openTab selects a new tab with url, and returns a function that selects the previous tab.
func (p *page) openTab(url string) (selectPreviousTab func()) {
	previousHandle, err := callDriver[string](http.MethodGet, p.sessionURL+"/window", nil)
	require.NoError(p.t, err)
	tab, err := callDriver[struct{ Handle string }](http.MethodPost, p.sessionURL+"/window/new", object{"type": "tab"})
	require.NoError(p.t, err)
	p.runCommand("/window", object{"handle": tab.Handle})
	p.runCommand("/url", object{"url": url})
	return func() { p.runCommand("/window", object{"handle": previousHandle}) }
}

func (p *page) removeKeyAndKeepConsent() {
	p.pressButtons("#remove-key")
	p.focusWithTab("dialog [name=revoke]:checked")
	p.pressKeys(" ")
	p.pressButtons("#dialog-submit")
	p.waitForText("#enrollment", "Enroll in this browser")
}

func TestTabWithFailedStorageDropsKeyThatAnotherTabRemoved(t *testing.T) {
	t.Parallel()
	for _, modePattern := range []string{"readwrite", "read"} {
		t.Run(modePattern, func(t *testing.T) {
			t.Parallel()
			s := startParticipation(t)
			code := s.saveRecoveryCode()
			evaluateScript[any](s.page, "(() => "+buildStorageFault(modePattern)+")()")
			s.refreshUntil("#status", storageWarning)
			selectFailedTab := s.openTab(s.exchange.portalURL)
			s.removeKeyAndKeepConsent()
			selectFailedTab()
			s.waitForText("#enrollment", "Enroll in this browser")
			require.NotContains(t, s.getStateText(), s.invited.PatientID)

			// The recovery of the storage must not repeat the removal after a new login.
			s.openTab(s.exchange.portalURL)
			s.enterRecoveryCode(code)
			s.waitForText("#patient-id", s.invited.PatientID)
			selectFailedTab()
			s.endStorageFault()
			require.Equal(t, s.invited.PatientID, s.getText("#patient-id"))
		})
	}
}

// A tab of an earlier release names no removed key in its broadcast.
func TestTabWithExceededQuotaDropsKeyThatTheRecordNoLongerHas(t *testing.T) {
	t.Parallel()
	for name, statement := range map[string]string{
		"removal":         "record.identity = null;",
		"replacement":     "record.identity.keyGeneration++;",
		"another patient": "record.identity.patientId = '1'.repeat(32);",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startParticipation(t)
			s.injectStorageFault("readwrite")
			selectFailedTab := s.openTab(s.exchange.portalURL + "/config.json")
			s.updateRecord(statement)
			selectFailedTab()
			s.waitForText("#enrollment", "Enroll in this browser")
		})
	}
}

func TestTabWithFailedStorageLearnsTheAnswerThatAnotherTabReceived(t *testing.T) {
	t.Parallel()
	r := startDecisionRunner(t)
	r.runSteps("grant alpha", "network offline", "revoke alpha", "network online", "storage failing")
	r.refreshUntil("#status", storageWarning)
	evaluateScript[bool](r.page, "window.fetch = () => window.Promise.reject(new TypeError('injected fault')), true")
	selectFailedTab := r.openTab(r.exchange.portalURL)
	r.runSteps("expect_pending yes", "storage failing", "resend")
	selectFailedTab()
	r.runSteps("expect_pending no", "expect_active")
	r.waitForText("#study-1", "Consent revoked")
}
