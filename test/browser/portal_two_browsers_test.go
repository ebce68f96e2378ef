package browser

import (
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// openSecondBrowser returns another browser of the same patient.
func (s participation) openSecondBrowser() *page {
	second := openPage(s.t, s.exchange.portalURL)
	second.enterRecoveryCode(s.saveRecoveryCode())
	second.waitForText("#study-1", "Taking part until")
	return second
}

// signWithUnusedDevice opens a study, selects a device that no active mandate names, and signs.
func (p *page) signWithUnusedDevice(opener string) {
	p.t.Helper()
	p.pressButtons(opener)
	p.focusWithTab("dialog [name=device]:not(:checked)")
	p.pressKeys(" ")
	p.pressButtons("#dialog-submit")
}

func TestRemovedDeviceIsNotSelectedInAnotherBrowser(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		second := s.openSecondBrowser()
		var pairingCodes []string
		for _, p := range []*page{s.page, second} {
			p.pressButtons("[id^=pair-]")
			p.waitForText("#pairing-code", " ")
			pairingCodes = append(pairingCodes, p.getText("#pairing-code"))
			p.pressButtons("#dialog-cancel")
		}
		require.Equal(t, pairingCodes[0], pairingCodes[1])

		s.pressButtons("#revoke-all", "#dialog-submit")
		s.requireRevocation()
		s.pressButtons("#devices [id^=remove-]", "#dialog-submit")
		second.refreshUntil("#study-1", "Consent revoked")
		second.pressButtons("#review-1", "#dialog-submit")
		require.Contains(t, second.getText("dialog"), "Select at least one device")
		second.checkLayout("unused-device")
		second.pressButtons("#dialog-cancel")

		s.exchange.linkDevice(second)
		second.pressButtons("#review-1", "#dialog-submit")
		second.waitForText("#study-1", "Taking part until")
		require.Regexp(t, "Devices: My watch\n", second.getText("#study-1"))
		s.refreshUntil("#study-1", "Taking part until")
		require.NotContains(t, s.getText("#status"), "You revoked consent")
	})
}

func TestDeviceThatIsRemovedWhileTermsAreOnScreenIsNotSigned(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		s.exchange.createBeatStudy("other", "Another study", heartDescription, "USD", 5)
		second := s.openSecondBrowser()
		second.pressButtons("#show-view-find", "#review-2")
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
		s.pressButtons("#devices [id^=remove-]", "#dialog-submit")
		second.pressButtons("#dialog-submit")
		require.Contains(t, second.getText("dialog"), "no longer takes part")
		require.Len(t, s.exchange.getAudit(s.invited.PatientID).Mandates, 1)
	})
}

func TestRecoveryCodeInEnrollmentFieldIsNeverSent(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		saved, err := os.ReadFile(s.downloadFile("#download-recovery-code", "recovery-code.txt"))
		require.NoError(t, err)
		var redemptionCount atomic.Int32
		s.exchange.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
			if strings.HasSuffix(request.URL.Path, "/RedeemEnrollmentCode") {
				redemptionCount.Add(1)
			}
			portal.ServeHTTP(writer, request)
		})
		second := openPage(t, s.exchange.portalURL)
		second.typeText("#code", "code: "+mistypeDigit(string(saved)))
		second.pressButtons("#enroll")
		second.waitForText("#enrollment .form-error", "code")
		require.Zero(t, redemptionCount.Load())
		second.typeText("#code", string(saved))
		second.pressButtons("#enroll")
		second.waitForText("#study-1", "Taking part until")
		require.Zero(t, redemptionCount.Load())
		_, err = clustertest.NewRoleClient(t, s.exchange.Cluster, pki.RoleRegistrar).RedeemEnrollmentCode(t.Context(), s.saveRecoveryCode(), nil)
		require.ErrorContains(t, err, "was not sent")
		require.Contains(t, string(saved), s.exchange.portalURL)
		require.Contains(t, string(saved), s.invited.PatientID)
		s.exchange.recoverIdentityFile(string(saved))
	})
}
