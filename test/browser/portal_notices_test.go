package browser

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAmendmentThatNeedsSignatureHasBannerAndConsistentHistory(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		const studyCount = 9
		e, lastPath := startExchange(t, 1), ""
		for id := 1; id <= studyCount; id++ {
			lastPath = e.createStudy(fmt.Sprint("study", id), fmt.Sprint("Study number ", id), translatedStudy)
		}
		e.startPortal()
		p, _ := e.enrollAndGrant(e.invitePatient())
		for id := 2; id <= studyCount; id++ {
			p.pressButtons(fmt.Sprint("#review-", id), "#dialog-submit")
			p.waitForText("#status", fmt.Sprint("Study number ", id))
		}
		require.NotContains(t, p.getText("#own-studies"), "Study number 9")

		e.amendStudy(lastPath, "never sold", "licensed to insurers")
		e.amendStudy(lastPath, "compensation: 5", "compensation: 7")
		p.refreshUntil("#history", "to give you more. Because of another change, later rounds need a new signature.")
		require.NotContains(t, p.getText("#history"), "needs no new signature")
		require.Regexp(t, "(?s)A study needs your decision.*Study number 9", p.getText("#status"))
		require.Contains(t, p.getText("#own-studies article"), "Study number 9")
		p.checkLayoutInBothLanguages("amendment-banner")

		p.pressButtons("#amended-9", "#dialog-submit")
		p.waitUntilStatusLacks("needs your decision")
		p.waitForText("#history", "This needs no new signature.")
	})
}

func TestDefaultDeviceNameIsUniqueAfterRemoval(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e := startExchange(t, 1)
		e.startPortal()
		p := openPage(t, e.invitePatient().Link)
		p.pressButtons("#enroll")
		linkUnnamedDevice := func() {
			_, keys := e.createDevice()
			p.pressButtons("#link-device")
			p.typeText("#device-key", keys.WithChecksum)
			p.pressButtons("#dialog-submit")
			p.waitForText("#pairing-code", "02")
			p.pressButtons("#dialog-cancel")
		}
		linkUnnamedDevice()
		linkUnnamedDevice()
		p.pressButtons("#devices li:first-child [id^=remove-]", "#dialog-submit")
		p.waitForText("#status", "You removed Device 1")
		linkUnnamedDevice()
		require.Regexp(t, "(?s)Device 2.*Device 3", p.getText("#devices"))
	})
}
