package browser

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// disablePeriodicRefresh leaves only the patient's actions to update the page.
func (p *page) disablePeriodicRefresh() {
	p.waitUntil("window.runPeriodicRefresh && delete window.runPeriodicRefresh")
	p.refreshState()
}

// holdAudits delays the answers to GetAudit until the returned function is called.
func (e *exchange) holdAudits() (releaseAudits func()) {
	ctx, cancel := context.WithCancel(e.T.Context())
	e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/GetAudit") {
			<-ctx.Done()
		}
		portal.ServeHTTP(writer, request)
	})
	return cancel
}

func (p *page) performMouseActions(actions ...object) {
	p.runCommand("/actions", object{"actions": []object{{"type": "pointer", "id": "mouse", "actions": actions}}})
}

func TestClickSurvivesARefreshThatReplacesItsButton(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startTwoBrowsers(t)
		s.pressButtons("#show-view-own")
		s.disablePeriodicRefresh()
		center := evaluateScript[[]int](s.page, `(() => {
			const button = document.getElementById('revoke-all');
			button.scrollIntoView({ block: 'center' });
			const { x, y, width, height } = button.getBoundingClientRect();
			addEventListener('mousedown', ({ target }) => { window.pressedButton = target; });
			window.clickCount = 0;
			addEventListener('click', ({ target }) => { window.clickCount += target.id === 'revoke-all'; }, true);
			return [x + width / 2, y + height / 2].map(Math.round);
		})()`)
		s.performMouseActions(object{"type": "pointerMove", "x": center[0], "y": center[1]}, object{"type": "pointerDown", "button": 0})
		s.second.joinStudy(2)
		s.refreshUntil("#study-2", "Taking part until")
		require.True(t, evaluateScript[bool](s.page, "pressedButton.id === 'revoke-all' && !pressedButton.isConnected"))
		s.performMouseActions(object{"type": "pointerUp", "button": 0})
		s.waitUntil("document.querySelector('dialog[open] #dialog-submit')")
		require.Equal(t, 1, evaluateScript[int](s.page, "clickCount"))
	})
}

func TestDeviceIsRemovedWhileThePageDiscoversARestore(t *testing.T) {
	t.Parallel()
	s := startTwoBrowsers(t)
	e := s.exchange
	s.disablePeriodicRefresh()
	releaseAudits := e.holdAudits()
	s.restoreBehindPortal(e.createBackup())
	s.pressButtons("#show-view-devices")
	s.waitUntil(importModule("store.js") + ".then(({ getState }) => getState().beforeRestore !== null)")
	s.pressButtons("#remove-"+s.phone.Plain, "#dialog-submit")
	releaseAudits()
	s.waitForText("#status", "You removed")
}

func TestPageFollowsTheDecisionsOfAnotherBrowser(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	second := s.openSecondBrowser()
	second.disablePeriodicRefresh()
	second.pressButtons("#revoke-1", "#dialog-submit")
	second.waitForText("#status", "You revoked consent")
	second.pressButtons("#show-view-history")
	second.refreshState()
	require.Zero(t, second.countElements("#dismiss-revoked"))

	s.refreshUntil("#status", "revoked from another browser")
	s.joinStudy(1)
	require.Zero(t, s.countElements("#dismiss-revoked"))
	second.goBack()
	second.waitUntil("document.getElementById('revoke-1')")

	// A revocation that has waited ends the mandate that the patient grants meanwhile.
	s.exchange.disconnectBrowser(s.page)
	s.pressButtons("#revoke-1", "#dialog-submit")
	s.waitForText("#status", "Not saved yet")
	second.pressButtons("#revoke-all", "#dialog-submit")
	second.waitForText("#study-1", "Consent revoked")
	second.joinStudy(1)
	second.refreshState()
	s.exchange.proxy.unblockRequests()
	s.waitForText("#status", "You revoked consent")
	evaluateScript[bool](second, "window.dispatchEvent(new Event('focus'))")
	second.waitForText("#status", "revoked from another browser")
	require.Contains(t, second.getText("#history li:first-child"), "may be later than you asked")
}

func TestCardDoesNotPromiseARoundAfterARaiseOfThePayAndASpentBudget(t *testing.T) {
	t.Parallel()
	e := startExchange(t, 1)
	studyPath := e.createStudy("heart", heartTitle, `terms: {purpose: arrhythmia_research, compensation: 5, currency: USD, description: Heartbeats, privacy: {epsilon: 4, max_contributions: 1}}
schedule: {round_duration: 2s}
model: {architecture: logistic, preset: ecg_beats}`)
	e.startPortal()
	p, devicePath := e.enrollAndGrant(e.invitePatient())
	e.amendStudy(studyPath, "compensation: 5", "compensation: 6")
	e.startProcess("device", "run", devicePath, "--synthetic")
	p.refreshUntil("#study-1", "Privacy limit reached")
	require.NotContains(t, p.getText("#study-1"), "can still include you")
}

func TestPageStatesNoStatusThatTheStudyOrTheClockContradicts(t *testing.T) {
	t.Parallel()
	const deviceHint = "To make it start sooner"
	s := startParticipation(t)
	s.disablePeriodicRefresh()
	require.Contains(t, s.getText("#status"), deviceHint)

	// The clocks of the page advance by two years during an outage.
	s.exchange.disconnectBrowser(s.page)
	for _, step := range [][2]string{{"Date", "cannot be confirmed"}, {"performance", "Consent expired"}} {
		evaluateScript[bool](s.page, fmt.Sprintf("%[1]s.now = ((read) => Object.assign(() => read() + 730 * 86400000, { read }))(%[1]s.now.bind(%[1]s)), true", step[0]))
		s.refreshState()
		require.Contains(t, s.getText("#study-1"), step[1])
		require.Equal(t, 1, s.countElements("#revoke-1"))
	}
	evaluateScript[bool](s.page, "Date.now = Date.now.read, performance.now = performance.now.read, true")
	s.exchange.proxy.unblockRequests()
	s.refreshUntil("#study-1", "Taking part until")

	s.exchange.amendStudy(s.studyPath, "arrhythmia_research", "insurance_pricing")
	s.refreshUntil("#study-1", "Terms changed")
	require.NotContains(t, s.getText("#status"), deviceHint)

	// A ledger that does not answer leads to a notice after a navigation, and a closed form to a message.
	releaseAudits := s.exchange.holdAudits()
	s.pressButtons("#show-view-history")
	s.waitForText("#status", "may be out of date")
	s.pressButtons("#review-1")
	evaluateScript[bool](s.page, "document.getElementById('dialog-submit').click(), history.back(), true")
	s.waitForText("#status", "You closed the form")
	releaseAudits()
	require.Len(t, s.exchange.getAudit(s.invited.PatientID).Mandates, 1)

	s.pressButtons("#revoke-1", "#dialog-submit")
	s.requireRevocation()
	callLedger[any](s.exchange, "study", "close", "heart", "--yes")
	s.refreshUntil("#study-1", "Study closed")
}
