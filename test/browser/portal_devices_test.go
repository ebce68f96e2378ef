package browser

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// twoBrowsers is a patient whose mandate for study 1 names two devices. Study 2 is open.
type twoBrowsers struct {
	participation
	second         *page
	watch, phone   deviceKeys
	otherStudyPath string
	recoveryCode   string
}

func startTwoBrowsers(t *testing.T) twoBrowsers {
	e := startExchange(t, 1)
	s := twoBrowsers{participation: participation{exchange: e, studyPath: e.createBeatStudy("heart", heartTitle, heartDescription, "USD", 5)}}
	s.otherStudyPath = e.createBeatStudy("other", "Another study", heartDescription, "USD", 5)
	s.portal, s.invited = e.startPortal(), e.invitePatient()
	_, s.watch = e.createDevice()
	_, s.phone = e.createDevice()
	s.page = openPage(t, s.invited.Link)
	s.pressButtons("#enroll")
	s.linkKey(s.watch)
	s.linkKey(s.phone)
	s.joinStudy(1)
	s.second, s.recoveryCode = openPage(t, e.portalURL), s.saveRecoveryCode()
	s.second.enterRecoveryCode(s.recoveryCode)
	s.second.waitForText("#study-1", "Taking part until")
	return s
}

func (p *page) linkKey(keys deviceKeys) {
	p.t.Helper()
	p.submitDeviceKey(keys)
	p.waitForText("#pairing-code", "02")
	p.pressButtons("#dialog-cancel")
}

func (p *page) submitDeviceKey(keys deviceKeys) {
	p.pressButtons("#link-device")
	p.typeText("#device-key", keys.WithChecksum)
	p.pressButtons("#dialog-submit")
}

func (p *page) removeDevice(keys deviceKeys) {
	p.t.Helper()
	p.pressButtons("#remove-"+keys.Plain, "#dialog-submit")
	p.waitForText("#status", "You removed")
}

func (p *page) joinStudy(studyID int) {
	p.t.Helper()
	p.pressButtons("#show-view-find", fmt.Sprint("#review-", studyID), "#dialog-submit")
	p.waitForText(fmt.Sprint("#study-", studyID), "Taking part until")
}

func (p *page) toggleCheckbox(value string) {
	p.focusWithTab(fmt.Sprintf("dialog input[value=%q]", value))
	p.pressKeys(" ")
}

func (p *page) listValues(selector string) []string {
	return evaluateScript[[]string](p, fmt.Sprintf("[...document.querySelectorAll(%q)].map(({ value }) => value)", selector))
}

// requireOfferedDevices requires that the study's form lists and selects exactly keys.
func (p *page) requireOfferedDevices(studyID int, keys ...string) {
	p.t.Helper()
	p.pressButtons("#show-view-find", fmt.Sprint("#review-", studyID))
	require.ElementsMatch(p.t, keys, p.listValues("dialog [name=device]"))
	require.ElementsMatch(p.t, keys, p.listValues("dialog [name=device]:checked"))
	p.pressButtons("#dialog-cancel")
}

// disconnectBrowser fails the requests of one browser, until unblockRequests.
func (e *exchange) disconnectBrowser(p *page) {
	evaluateScript[string](p, "document.cookie = 'offline=1'")
	e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
		if _, err := request.Cookie("offline"); err == nil {
			writer.WriteHeader(http.StatusBadGateway)
		} else {
			portal.ServeHTTP(writer, request)
		}
	})
}

// listActiveDevices returns the device keys of the ledger's active mandates, by study ID.
func (s participation) listActiveDevices() map[int][]string {
	keysByStudy := map[int][]string{}
	for _, mandate := range s.exchange.getAudit(s.invited.PatientID).Mandates {
		if mandate.State == "active" {
			keysByStudy[mandate.StudyID] = mandate.DeviceKeys
		}
	}
	return keysByStudy
}

func TestRemovedDeviceIsNotOfferedByAnotherBrowserThatLinkedIt(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startTwoBrowsers(t)
		s.second.pressButtons("#pair-" + s.watch.Plain)
		s.second.waitForText("#pairing-code", " ")
		s.pressButtons("#pair-" + s.watch.Plain)
		s.waitForText("#pairing-code", s.second.getText("#pairing-code"))
		s.pressButtons("#dialog-cancel", "#revoke-all", "#dialog-submit")
		s.requireRevocation()
		s.second.pressButtons("#dialog-cancel")
		s.second.refreshUntil("#study-1", "Consent revoked")
		s.second.linkKey(s.watch)
		s.removeDevice(s.watch)
		require.Zero(t, s.countElements("#renew"))

		s.second.refreshState()
		s.second.requireOfferedDevices(2, s.phone.Plain)
		s.second.submitDeviceKey(s.watch)
		s.second.waitForText("dialog", "cannot be linked again")
		s.second.pressButtons("#dialog-cancel")
		s.second.joinStudy(1)
		require.Equal(t, map[int][]string{1: {s.phone.Plain}}, s.listActiveDevices())
		s.refreshUntil("#study-1", "Taking part until")
		require.NotContains(t, s.getText("#status"), "You revoked consent")
	})
}

func TestPendingGrantOfAnotherBrowserCannotNameRemovedDevice(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startTwoBrowsers(t)
		s.second.pressButtons("#show-view-find", "#review-2")
		s.exchange.disconnectBrowser(s.second)
		s.second.pressButtons("#dialog-submit")
		s.second.waitForText("#study-2", "Joining: not saved yet")
		s.removeDevice(s.watch)
		s.exchange.proxy.unblockRequests()
		s.second.waitForText("#status", "named a device that you have removed")
		require.Empty(t, s.listActiveDevices())
		s.second.pressButtons("#status [id^=reopen-]", "#dialog-submit")
		s.second.waitForText("#study-2", "Taking part until")
		require.Equal(t, map[int][]string{2: {s.phone.Plain}}, s.listActiveDevices())
	})
}

func TestRemovalEndsMandatesThatTheBrowserHasNotSeenAndOffersThemAgain(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startTwoBrowsers(t)
		s.waitUntil("navigator.serviceWorker.ready")
		s.exchange.disconnectBrowser(s.page)
		s.second.joinStudy(2)
		s.checkLayoutInBothLanguages("remove-device", "#remove-"+s.watch.Plain)
		s.pressButtons("#remove-"+s.watch.Plain, "#dialog-submit")
		s.reloadPage()
		s.waitForText("#status", "You asked to remove")
		require.NotContains(t, s.getText("#own-studies"), "Another study")
		s.exchange.proxy.unblockRequests()
		s.waitForText("#status", "You removed")
		require.Empty(t, s.listActiveDevices())

		s.waitForText("#status", "did not revoke them here: 2")
		s.checkLayoutInBothLanguages("renewal", "#renew")
		s.pressButtons("#renew", "#dialog-submit")
		s.waitForText("#study-1", "Taking part until")
		s.waitForText("#study-2", "Taking part until")
		require.Equal(t, map[int][]string{1: {s.phone.Plain}, 2: {s.phone.Plain}}, s.listActiveDevices())
		require.Contains(t, s.getText("#history"), "You removed a device")
	})
}

func TestDeviceThatIsRemovedWhileTermsAreOnScreenIsNotSigned(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startTwoBrowsers(t)
		s.second.pressButtons("#show-view-find", "#review-2")
		s.removeDevice(s.watch)
		s.second.pressButtons("#dialog-submit")
		require.Contains(t, s.second.getText("dialog"), "has been removed in the meantime")
		require.Equal(t, []string{s.phone.Plain}, s.second.listValues("dialog [name=device]"))
		require.Len(t, s.exchange.getAudit(s.invited.PatientID).Mandates, 1)
	})
}

func TestSecondBrowserOffersTheLinkedDevicesAfterRestore(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startTwoBrowsers(t)
		e := s.exchange
		_, tablet := e.createDevice()
		e.disconnectBrowser(s.second)
		s.removeDevice(s.watch)
		s.linkKey(tablet)
		s.joinStudy(1)
		s.portal = s.restoreBehindPortal(e.createBackup())
		e.proxy.unblockRequests()
		s.second.refreshUntil("#study-1", "Stopped after a system restore")
		s.second.requireOfferedDevices(1, s.phone.Plain, tablet.Plain)

		// The next restore loses a removal, and the browser that signed it never returns.
		backupDirectory := e.createBackup()
		s.removeDevice(s.phone)
		s.second.refreshState()
		e.disconnectBrowser(s.page)
		evaluateScript[string](s.second, "document.cookie = 'offline=; max-age=0'")
		s.restoreBehindPortal(backupDirectory)
		s.second.refreshState()
		s.second.requireOfferedDevices(1, tablet.Plain)
		s.second.joinStudy(1)
		third := openPage(t, e.portalURL)
		third.enterRecoveryCode(s.recoveryCode)
		third.waitForText("#study-1", "Taking part until")
		third.requireOfferedDevices(2, tablet.Plain)
	})
}

func TestReopenedFormKeepsDurationAndDevices(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startTwoBrowsers(t)
		s.pressButtons("#show-view-find", "#review-2")
		evaluateScript[int](s.page, "document.querySelector('dialog select').selectedIndex = 0")
		require.Contains(t, evaluateScript[string](s.page, "document.querySelector('option:checked').text"), "(30 days)")
		expectedExpiry := s.listValues("dialog select")[0]
		s.toggleCheckbox(s.watch.Plain)
		s.exchange.amendStudy(s.otherStudyPath, "arrhythmia_research", "insurance_pricing")
		s.pressButtons("#dialog-submit")
		s.waitForText("#status", "changed before your signature arrived")
		s.reloadPage()
		s.pressButtons("#status [id^=reopen-]", "#dialog-submit")
		s.waitForText("#study-2", "Taking part until")
		require.Equal(t, []string{s.phone.Plain}, s.listActiveDevices()[2])
		require.Equal(t, expectedExpiry, fmt.Sprint(s.exchange.getAudit(s.invited.PatientID).Mandates[1].ExpiryMs))
	})
}

func TestRemovalBelowClusterVersion4RevokesAndIsSignedAfterTheUpgrade(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startTwoBrowsers(t)
		// The page sees the answers of a ledger at cluster version 3.
		evaluateScript[bool](s.page, `(() => {
			const fetchOriginal = fetch;
			window.fetch = async (path, options) => {
				const payload = JSON.parse(options?.body ?? '{}').write?.payload;
				if (payload && atob(payload).includes('device-removal')) return fetchOriginal(path, { ...options, body: '{"write": {"payload": "AA=="}}' });
				const response = await fetchOriginal(path, options);
				return new Response((await response.text()).replace(/"clusterVersion": *4/, '"clusterVersion": 3'), response);
			};
			return true;
		})()`)
		s.refreshState()
		s.pressButtons("#remove-"+s.watch.Plain, "#dialog-submit")
		s.waitForText("#study-1", "Consent revoked")
		require.Empty(t, s.listActiveDevices())
		s.reloadPage()
		s.waitForText("#status", "You removed")
		s.second.refreshState()
		s.second.requireOfferedDevices(2, s.phone.Plain)
	})
}
