package browser

import (
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func (e *exchange) createBackup() string {
	directory := filepath.Join(e.T.TempDir(), "backup")
	callLedger[any](e, "backup", directory)
	return directory
}

// restoreBehindPortal replaces the cluster, and returns the portal of its successor.
func (s participation) restoreBehindPortal(backupDirectory string) *process {
	s.portal.stopProcess()
	s.exchange.restoreBackup(backupDirectory)
	return s.exchange.startPortal()
}

// recoverIdentityFile returns the path of a new identity file that signs with the code's key.
func (e *exchange) recoverIdentityFile(code string) string {
	path := filepath.Join(e.T.TempDir(), "patient.json")
	callLedger[any](e, "patient", "recover", path, code)
	return path
}

func TestRevocationSignedForEarlierClusterEndsLaterMandate(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	e, code := s.exchange, s.saveRecoveryCode()
	earlierConfig := evaluateScript[string](s.page, "fetch('/config.json').then((response) => response.text())")
	s.portal.stopProcess()
	e.restoreBackup(e.createBackup())
	callLedger[any](e, "patient", "grant", e.recoverIdentityFile(code), "heart", "--yes")
	s.pressButtons("#revoke-1", "#dialog-submit")

	// At first the configuration comes from a server that has not learned of the restore.
	var writeCount atomic.Int32
	e.proxy.blockRequests("")
	e.startPortal()
	e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
		if filepath.Base(request.URL.Path) == "Write" {
			writeCount.Add(1)
		}
		if request.URL.Path == "/config.json" && writeCount.Load() < 3 {
			_, _ = writer.Write([]byte(earlierConfig))
		} else {
			portal.ServeHTTP(writer, request)
		}
	})
	s.waitForText("#status", "You revoked consent")
	require.Equal(t, "revoked", e.getAudit(s.invited.PatientID).Mandates[1].State)
}

func TestLostRevocationIsListedAfterSeveralRestores(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	e := s.exchange
	code := s.saveRecoveryCode()
	backupDirectory := e.createBackup()
	callLedger[any](e, "patient", "revoke", e.recoverIdentityFile(code), "heart")
	s.refreshUntil("#study-1", "Consent revoked")
	s.portal.stopProcess()
	e.restoreBackup(backupDirectory)
	// The second restore gets a higher position than the lost revocation had.
	lostPosition := evaluateScript[int](s.page, importModule("store.js")+".then(({ getState }) => getState().audit.position)")
	for e.getAudit(s.invited.PatientID).Position <= lostPosition {
		callLedger[any](e, "patient", "enroll", filepath.Join(t.TempDir(), "patient.json"))
	}
	e.restoreBackup(e.createBackup())
	portal := e.startPortal()
	s.refreshUntil("#status", "restored from a backup")
	require.Contains(t, s.getText("#status"), "Lost: the revocation for")
	require.Contains(t, s.getText("#study-1"), "Consent revoked")
	require.Zero(t, s.countElements("#dismiss-renewal"))

	// The next cluster does not descend from the one that the browser knows.
	s.pressButtons("#review-1", "#dialog-submit")
	s.waitForText("#study-1", "Taking part until")
	portal.stopProcess()
	e.restoreBackup(backupDirectory)
	e.startPortal()
	s.refreshUntil("#study-1", "Stopped after a system restore")
	require.Regexp(t, "(?s)Lost: the revocation for.*Lost: your consent for", s.getText("#status"))
}

func TestBrowserWithLostCodeDoesNotSayThatConsentHasEnded(t *testing.T) {
	t.Parallel()
	e, path := startExchange(t, 1), filepath.Join(t.TempDir(), "patient.json")
	e.createBeatStudy("heart", heartTitle, heartDescription, "USD", 5)
	enrolled := callLedger[object](e, "patient", "enroll", path)
	backupDirectory, portal := e.createBackup(), e.startPortal()
	p := openPage(t, e.portalURL)
	p.enterRecoveryCode(callLedger[object](e, "patient", "recovery-code", path)["recovery_code"].(string))
	p.waitForText("#own-studies", "You have not joined any study")
	portal.stopProcess()
	e.restoreBackup(backupDirectory)
	callLedger[any](e, "patient", "grant", path, "heart", "--yes")
	e.startPortal()
	p.refreshUntil("#status", "older than your key")
	require.NotContains(t, p.getText("#status"), "Nothing trains")
	require.Contains(t, p.getText("#status"), "may be in force")
	p.enterRecoveryCode(enrolled["recovery_code"].(string))
	p.waitForText("#study-1", "Taking part until")
}

func TestDeviceOfSuspendedMandateStaysSelected(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.restoreBehindPortal(s.exchange.createBackup())
	s.refreshUntil("#study-1", "Stopped after a system restore")
	s.pressButtons("#review-1")
	require.Equal(t, 1, s.countElements("dialog [name=device]:checked"))
	for _, selector := range []string{"dialog", "#study-1"} {
		require.Contains(t, s.getText(selector), "the privacy used includes every round that may have been lost")
	}
}

func TestRestoreThatLostNoRoundDoesNotWarnOfUncountedPrivacy(t *testing.T) {
	t.Parallel()
	e := startExchange(t, 1)
	s := e.startParticipation()
	// The suspension aborts the open round.
	callLedger[any](e, "study", "suspend", "heart", "--comment", "Under review")
	s.restoreBehindPortal(e.createBackup())
	s.refreshUntil("#study-1", "Stopped after a system restore")
	require.Contains(t, s.getText("#study-1"), "the privacy used includes every round that may have been lost")
}

func TestDescriptionOfAbandonedRestoreIsIgnored(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	e := s.exchange
	s.portal.stopProcess()
	e.restoreBackup(e.createBackup())
	e.startPortal()
	s.refreshUntil("#study-1", "Stopped after a system restore")
	abandonedConfig := evaluateScript[string](s.page,
		"fetch('/config.json').then(async (response) => JSON.stringify({ ...await response.json(), clusterId: 'ab'.repeat(16) }))")
	e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
		switch filepath.Base(request.URL.Path) {
		case "config.json":
			_, _ = writer.Write([]byte(abandonedConfig))
		case "Write":
			writer.WriteHeader(http.StatusBadGateway)
		default:
			portal.ServeHTTP(writer, request)
		}
	})
	s.pressButtons("#review-1", "#dialog-submit")
	s.refreshState()
	require.Contains(t, s.getText("#study-1"), "Joining: not saved yet")
	e.proxy.unblockRequests()
	s.waitForText("#status", "You gave consent")
	require.NotContains(t, s.getText("#status"), "Lost:")
}
