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
