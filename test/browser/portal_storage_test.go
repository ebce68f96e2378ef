package browser

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// WebKit returns null for a record whose key it cannot unwrap, as on a locked phone.
func TestEmptyReadDoesNotOverwriteKey(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		s.exchange.proxy.setStartupScript(`{
		const getRecord = IDBObjectStore.prototype.get;
		const results = [null, undefined, null, null, undefined];
		IDBObjectStore.prototype.get = function (key) {
			const request = getRecord.call(this, key);
			window.isStorageIntact = results.length === 0;
			return isStorageIntact ? request : Object.defineProperty(request, 'result', { value: results.shift() });
		};
	}`)
		s.reloadPage()
		s.waitForText("#patient-id", s.invited.PatientID)
		s.waitUntil("window.isStorageIntact")
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
	})
}

func TestPendingRevocationSurvivesLostDatabaseConnection(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		for name, fault := range map[string]string{
			"closed once":  "IDBDatabase.prototype.transaction = startTransaction; this.close();",
			"until reload": "this.close();",
		} {
			t.Run(name, func(t *testing.T) {
				s := startParticipation(t)
				s.waitUntil("navigator.serviceWorker.ready")
				s.portal.stopProcess()
				evaluateScript[any](s.page, `(() => {
				const startTransaction = IDBDatabase.prototype.transaction;
				IDBDatabase.prototype.transaction = function (...parameters) { `+fault+` return startTransaction.apply(this, parameters); };
			})()`)
				s.pressButtons("#revoke-1", "#dialog-submit")
				s.waitForText("#status", "You asked to revoke")
				require.Equal(t, name == "until reload", s.countElements("#status .error") > 0)
				s.reloadPage()
				s.exchange.startPortal()
				s.requireRevocation()
			})
		}
	})
}

func TestInvitationLinkNeverAdvisesRemovingKey(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		evaluateScript[string](s.page, "location.href = '"+s.invited.Link+"'")
		s.waitForText("#status", "You are already enrolled")
		require.NotContains(t, s.getText("#status"), "remove")
		evaluateScript[string](s.page, "location.href = '"+s.exchange.invitePatient().Link+"'")
		s.waitForText("#status", "This invitation is for another patient ID")
		require.NotContains(t, s.getText("#status"), "remove")
	})
}

func TestKeyIsRemovedOnlyAfterConsentHasEnded(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		s.portal.stopProcess()
		s.checkLayoutInBothLanguages("remove-key", "#remove-key")
		s.pressButtons("#remove-key", "#dialog-submit")
		s.waitForText("#status", "You asked to revoke")
		require.Equal(t, s.invited.PatientID, s.getText("#patient-id"))
		s.exchange.startPortal()
		s.waitForText("#enrollment", "Enroll in this browser")
		s.requireRevocation()
	})
}

func TestStorageFailureDoesNotPreventRevocation(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		evaluateScript[bool](s.page, "IDBDatabase.prototype.transaction = () => { throw new DOMException('disk is full', 'QuotaExceededError'); }, true")
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
		require.Contains(t, s.getText("#status"), "This browser cannot store data")
	})
}

func TestLinkOfKeyReplacementOrNewAccountLeadsToEnrollment(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	e := s.exchange
	e.proxy.blockRequests("/GetAudit")
	s.refreshUntil("#status", "may be out of date")
	evaluateScript[string](s.page, "location.href = '"+e.invitePatient("--patient", s.invited.PatientID).Link+"'")
	s.waitUntil("!location.hash")
	require.NotContains(t, s.getText("#status"), "no longer need")
	e.proxy.unblockRequests()
	s.refreshUntil("#status", "Your key was replaced")
	s.pressButtons("#enroll")
	s.saveRecoveryCode()

	callLedger[any](e, "patient", "close", s.invited.PatientID, "--yes")
	invited := e.invitePatient()
	evaluateScript[string](s.page, "location.href = '"+invited.Link+"'")
	s.waitForText("#status", "first remove the key of your closed account")
	s.pressButtons("#remove-key", "#dialog-submit", "#enroll")
	s.waitForText("#patient-id", invited.PatientID)
}
