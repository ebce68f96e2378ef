package browser

import "testing"

func TestPageRefreshesPeriodicallyAndWhenItBecomesVisible(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		s.refreshState()
		s.exchange.amendStudy(s.studyPath, "arrhythmia_research", "insurance_pricing")
		s.waitUntil("window.runPeriodicRefresh")
		evaluateScript[bool](s.page, "runPeriodicRefresh(), delete window.runPeriodicRefresh")
		s.waitForText("#study-1", "Terms changed")

		// Without the next periodic refresh, only the event can update the page.
		s.waitUntil("window.runPeriodicRefresh && delete window.runPeriodicRefresh")
		callLedger[any](s.exchange, "study", "close", "heart", "--yes")
		s.waitUntil("document.dispatchEvent(new Event('visibilitychange')) && " +
			importModule("store.js") + ".then(({ getState }) => getState().studies[0].state === 'CLOSED')")
	})
}
