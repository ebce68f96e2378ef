package browser

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func (p *page) goBack() { evaluateScript[bool](p, "history.back(), true") }

func (p *page) requireFocus(selector string) {
	p.t.Helper()
	p.waitUntil(fmt.Sprintf("document.activeElement.matches(%q)", selector))
}

// tapTwice clicks two elements at one point, as if the second had appeared under the finger. Both events are
// created first, so that their interval does not depend on the machine's load.
func (p *page) tapTwice(firstSelector, secondSelector string, x int) {
	p.t.Helper()
	evaluateScript[bool](p, fmt.Sprintf(`[0, 1].map(() => new MouseEvent('click', { bubbles: true, cancelable: true, detail: 1, clientX: %d }))
		.map((event, index) => (index ? %s : %s).dispatchEvent(event)), true`, x, showElement(secondSelector), showElement(firstSelector)))
}

func TestFortyStudiesAreSearchedAndPagedWithBackButton(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		const studyCount, maxHeightPixels = 40, 2500
		e := startExchange(t, 1)
		titles := map[int]string{1: heartTitle, 2: heartTitle, 30: "Đái tháo đường"}
		for id := 1; id <= studyCount; id++ {
			e.createStudy(fmt.Sprint("study-", id), cmp.Or(titles[id], fmt.Sprint("Cohort ", id)), `
terms: {purpose: research, compensation: 5, currency: USD, description: Text.}
schedule: {round_duration: 1h}
model: {architecture: logistic, preset: ecg_beats}`)
		}
		callLedger[any](e, "study", "pause", "3")
		e.startPortal()
		p, _ := e.enrollAndGrant(e.invitePatient())
		p.saveRecoveryCode()
		require.Contains(t, p.getText("#status"), heartTitle+" (study-1)")
		p.pressButtons("#dismiss-0", "#show-view-find")
		require.Equal(t, heartTitle+" (study-2)", p.getText("#study-2 h3"))
		require.Less(t, evaluateScript[int](p, "document.documentElement.scrollHeight"), maxHeightPixels)
		p.checkLayoutInBothLanguages("find")
		p.pressButtons("#find-next", "#find-next", "#find-next", "#find-next")
		require.Contains(t, p.getText("#study-3"), "Paused")
		p.goBack()
		p.waitForText("main", "4 of 5")

		p.typeText("#query", "THAO dai")
		p.waitUntil("document.querySelectorAll('#open-studies article').length === 1")
		p.pressButtons("#review-30")
		p.goBack()
		p.requireFocus("#review-30")
		p.pressButtons("#review-30", "#dialog-cancel", "#show-view-devices", "#link-device", "#dialog-cancel")
		p.goBack()
		p.waitForText("main", titles[30])
		require.Equal(t, "THAO dai", evaluateScript[string](p, "document.getElementById('query').value"))
		require.Equal(t, e.portalURL+"/", evaluateScript[string](p, "location.href"))

		callLedger[any](e, "study", "pause", "1")
		p.pressButtons("#show-view-own")
		p.refreshUntil("#study-1", "Paused. Your consent lasts until")
	})
}

func TestOnlyDeliberateInputSignsRevokesOrRemoves(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		const lastRemoveButton = "#devices li:last-child [id^=remove-]"
		s := startParticipation(t)
		s.exchange.linkDevice(s.page)
		for i, opener := range []string{"#review-1", "#revoke-1", lastRemoveButton} {
			s.focusWithTab(opener)
			s.tapTwice(opener, "#dialog-submit", 100*i)
			require.Equal(t, 1, s.countElements("dialog:not([aria-busy])"))
			s.pressKeys(keyEscape)
			s.requireFocus(opener)
			s.waitUntil("!document.querySelector('dialog')")
		}
		s.pressButtons("#review-1", "dialog [type=checkbox]", "#dialog-cancel")
		s.requireFocus("#review-1")
		recorded := s.exchange.getAudit(s.invited.PatientID)
		require.Len(t, recorded.Mandates, 1)
		require.Empty(t, recorded.Revocations)
		s.pressButtons(lastRemoveButton, "#dialog-submit")
		require.Equal(t, 1, s.countElements("#devices h3"))
		s.requireFocus("#status")

		// A receipt fails, and a device link arrives, while the patient reads the revocation dialog.
		failure, failRequests := context.WithCancel(t.Context())
		s.exchange.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
			if !strings.HasSuffix(request.URL.Path, "/GetReceipt") {
				portal.ServeHTTP(writer, request)
				return
			}
			<-failure.Done()
			writer.WriteHeader(http.StatusBadGateway)
		})
		s.pressButtons("[id^=receipt-]")
		evaluateScript[bool](s.page, "window.receiptDialog = document.querySelector('dialog'), document.getElementById('dialog-submit').click(), true")
		s.pressButtons("#dialog-cancel", "#revoke-1")
		failRequests()
		evaluateScript[string](s.page, "location.hash = 'device=01'")
		s.waitUntil("!location.hash && window.receiptDialog.textContent.includes('not available right now')")
		require.Contains(t, s.getText("dialog"), "Revoke consent for")
		s.pressButtons("#dialog-submit")
		s.requireRevocation()
	})
}

func TestDeviceKeysAreCheckedAndDevicesAreListedPerStudy(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		path, keys := s.exchange.createDevice()
		s.pressButtons("#link-device")
		for _, step := range [][3]string{
			{"#device-key", mistypeDigit(keys.WithChecksum), "This key has a typing error"},
			{"#device-key", keys.Plain, "Enter it a second time"},
			{"#repeated-device-key", mistypeDigit(keys.Plain), "The two keys differ"},
			// A device without checksums reads only the pairing code of format 1.
			{"#repeated-device-key", keys.Plain, "01" + s.invited.PatientID[:4]},
		} {
			s.typeText(step[0], step[1])
			s.pressButtons("#dialog-submit")
			s.waitForText("dialog", step[2])
		}
		s.exchange.runCommand("device", "link", path, s.getText("#pairing-code"))
		s.pressButtons("#dialog-cancel")
		require.Regexp(t, "(?s)My watch.*"+heartTitle+".*Device 2.*Takes part in no study", s.getText("#devices"))
		s.checkLayoutInBothLanguages("devices")

		s.pressButtons("#review-1", "#dialog-submit")
		s.waitForText("#study-1", "Devices: My watch, Device 2")
		s.pressButtons("#review-1")
		s.focusWithTab("dialog [type=checkbox]")
		s.pressKeys(" ")
		s.pressButtons("#dialog-submit")
		s.waitForText("#study-1", "Devices: Device 2")
		s.pressButtons("#review-1")
		require.Equal(t, 1, s.countElements("dialog input:checked"))
	})
}
