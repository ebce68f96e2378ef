package browser

import (
	"fmt"
	"os"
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
