package browser

import (
	"testing"
)

func TestServiceWorkerSendsRevocationAfterPageIsClosed(t *testing.T) {
	t.Parallel()
	r := startDecisionRunner(t)
	r.runSteps("grant alpha", "network offline", "start_grant beta", "revoke_missing_study", "revoke alpha")
	r.waitUntil("navigator.serviceWorker.ready.then(({ sync }) => sync.getTags()).then((tags) => tags.includes('revocations'))")
	r.runCommand("/url", object{"url": "about:blank"})
	r.network.Store(&networkState{name: "online"})
	// The browser would repeat the event only after minutes. A profile's first registration has ID 0.
	r.runCommand("/goog/cdp/execute", object{"cmd": "ServiceWorker.enable", "params": object{}})
	r.exchange.WaitUntil("the mandate is revoked", func() bool {
		r.runCommand("/goog/cdp/execute", object{
			"cmd": "ServiceWorker.dispatchSyncEvent", "params": object{"origin": r.exchange.portalURL, "registrationId": "0", "tag": "revocations", "lastChance": false},
		})
		return r.exchange.getAudit(r.patientID).Mandates[0].State == "revoked"
	})
	r.runSteps("expect_active")
	r.runCommand("/url", object{"url": r.exchange.portalURL})
	r.waitForText("#status", "You revoked consent")
}
