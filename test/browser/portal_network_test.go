package browser

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// The other release has another audit.js: at its plain path, and at no path that names this release.
func TestPageLoadsFromServersOfTwoReleases(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		var requestCount atomic.Int32
		e := startExchange(t, 1)
		e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
			switch {
			case !strings.HasSuffix(request.URL.Path, "/audit.js") || requestCount.Add(1)%2 == 0:
				portal.ServeHTTP(writer, request)
			case request.URL.Path == "/audit.js":
				writer.Header().Set("Content-Type", "text/javascript")
				_, _ = io.WriteString(writer, "export {};")
			default:
				http.NotFound(writer, request)
			}
		})
		// First the page's own request reaches the other release, and then that of the service worker.
		for _, initialCount := range []int32{0, 1} {
			t.Run(fmt.Sprint(initialCount), func(t *testing.T) {
				requestCount.Store(initialCount)
				portal := e.startPortal()
				defer portal.stopProcess()
				p := openPage(t, e.portalURL+"/#")
				p.waitForText("#enroll", "Enroll")
				p.waitUntil("navigator.serviceWorker.ready")
				portal.stopProcess()
				p.reloadPage()
				p.waitForText("#enrollment", "Enroll in this browser")
			})
		}
	})
}

func TestHealthRequiresLedgerMajority(t *testing.T) {
	t.Parallel()
	e := startExchange(t, 3)
	e.startPortal()
	getStatusCode := func() int {
		response, err := http.Get("http://" + e.portalAddress + "/healthz")
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	ledgers := e.ListNodes(pki.RoleLedger)
	require.NoError(t, e.KillNode(ledgers[0]))
	require.Eventually(t, func() bool { return getStatusCode() == http.StatusOK }, waitTimeout, pollInterval)
	for _, name := range ledgers[1:] {
		require.NoError(t, e.KillNode(name))
		require.Equal(t, http.StatusServiceUnavailable, getStatusCode())
	}
}

func TestPortalWorksWithoutAPIsOfSafari16(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		s.exchange.proxy.setStartupScript("delete AbortSignal.timeout; delete AbortSignal.any; delete HTMLFormElement.prototype.requestSubmit;")
		s.reloadPage()
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
		s.pressButtons("#link-device")
		s.typeText("#device-key", "1234")
		s.pressKeys(keyEnter)
		s.waitForText("dialog", "This is not a device key")

		s.exchange.proxy.setStartupScript("delete window.BroadcastChannel; delete window.HTMLDialogElement;")
		s.reloadPage()
		s.waitForText("#status", "This browser is too old")
	})
}

func TestExpiryIgnoresDeviceClock(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		s.pressButtons("#dismiss-0")
		s.waitUntil("navigator.serviceWorker.ready")
		s.portal.stopProcess()
		s.exchange.proxy.setStartupScript("{ const readClock = Date.now; Date.now = () => readClock() + 365 * 86_400_000; }")
		s.reloadPage()
		s.pressButtons("#review-1")
		s.selectDuration("30 days")
		s.pressButtons("#dialog-submit")
		s.waitForText("#status", "You asked to join")
		s.exchange.startPortal()
		s.waitForText("#status", "Saved.")
		require.WithinDuration(t, time.Now().AddDate(0, 0, 30), time.UnixMilli(s.exchange.getAudit(s.invited.PatientID).Mandates[1].ExpiryMs), 2*time.Hour)
	})
}

func TestUnansweredWriteStaysOpenWhileAnotherAttemptIsMade(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		var isStalling, isStalledAttemptOpen, hasOverlap atomic.Bool
		e := startExchange(t, 1)
		e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
			if strings.HasSuffix(request.URL.Path, "/Write") {
				if isStalling.Swap(false) {
					isStalledAttemptOpen.Store(true)
					defer isStalledAttemptOpen.Store(false)
					_, _ = io.Copy(io.Discard, request.Body) // The server detects a disconnection only after the body.
					<-request.Context().Done()
					return
				}
				hasOverlap.Store(isStalledAttemptOpen.Load())
			}
			portal.ServeHTTP(writer, request)
		})
		s := e.startParticipation()
		isStalling.Store(true)
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
		require.True(t, hasOverlap.Load())
	})
}

func TestSecondAttemptsOfAWriteDoubleTheirTimeout(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		const failureCount, maxTimeoutMs = 10, "10000"
		timeouts := make(chan string, failureCount)
		e := startExchange(t, 1)
		s := e.startParticipation()
		e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
			if strings.HasSuffix(request.URL.Path, "/Write") {
				select {
				case timeouts <- request.Header.Get("Connect-Timeout-Ms"):
					http.Error(writer, "{}", http.StatusServiceUnavailable)
					return
				default:
				}
			}
			portal.ServeHTTP(writer, request)
		})
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
		var earlierTimeouts []string
		for range failureCount {
			if timeoutMs := <-timeouts; timeoutMs != maxTimeoutMs {
				require.NotContains(t, earlierTimeouts, timeoutMs)
				earlierTimeouts = append(earlierTimeouts, timeoutMs)
			}
		}
	})
}

func TestResponseThatMakesProgressDoesNotTimeOut(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		const chunkCount = 24
		var abortCount atomic.Int32
		e := startExchange(t, 1)
		e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
			if !strings.HasSuffix(request.URL.Path, "/ListStudies") {
				portal.ServeHTTP(writer, request)
				return
			}
			response := recordResponse(writer, request, portal)
			for chunk := range slices.Chunk(response.Body.Bytes(), max(1, response.Body.Len()/chunkCount)) {
				select {
				case <-request.Context().Done():
					abortCount.Add(1)
					return
				case <-time.After(time.Second):
					_, _ = writer.Write(chunk)
					writer.(http.Flusher).Flush()
				}
			}
		})
		e.createBeatStudy("heart", heartTitle, heartDescription, "USD", 5)
		e.startPortal()
		p := openPage(t, e.invitePatient().Link)
		p.pressButtons("#enroll")
		p.waitForText("#study-1", heartTitle)
		require.Zero(t, abortCount.Load())
	})
}

func TestPatientEnrollsGrantsAndRevokesOnSlowestLink(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e := startExchange(t, 1)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		go slowlink.New(3*time.Second, 64).ServeProxy(listener, e.proxy.Listener.Addr().String())
		e.portalURL = "https://" + listener.Addr().String()
		s := e.startParticipation()
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
	})
}

func TestRevocationFetchesNoListOfStudiesAndNoKnownTerms(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.refreshUntil("#study-1", "Taking part until")
	s.exchange.createBeatStudy("later", "A later study", heartDescription, "USD", 5)
	s.refreshState()
	var listCount, documentCount atomic.Int32
	s.exchange.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/ListStudies") {
			listCount.Add(1)
		}
		request.Header.Del("Accept-Encoding")
		body := recordResponse(writer, request, portal).Body
		documentCount.Add(int32(strings.Count(body.String(), `"document"`)))
		_, _ = body.WriteTo(writer)
	})
	s.pressButtons("#revoke-1", "#dialog-submit")
	s.requireRevocation()
	s.refreshState()
	require.Zero(t, listCount.Load())
	require.Zero(t, documentCount.Load())

	s.pressButtons("#show-view-find")
	s.waitForText("#study-2", "A later study")
	s.refreshState()
	require.EqualValues(t, 1, documentCount.Load())
}

func TestRepeatedShowMoreKeepsPageSizeValid(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	for range 12 {
		evaluateScript[any](s.page, importModule("refresh.js")+".then(({ showMoreContributions }) => showMoreContributions())")
	}
	callLedger[any](s.exchange, "patient", "revoke", "--patient", s.invited.PatientID)
	s.refreshUntil("#study-1", "Consent revoked")
}

func TestRevocationWaitsForNoAudit(t *testing.T) {
	t.Parallel()
	s := startParticipation(t)
	s.exchange.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/GetAudit") {
			_, _ = io.Copy(io.Discard, request.Body) // The server notices a disconnection only after the body.
			<-request.Context().Done()
			return
		}
		portal.ServeHTTP(writer, request)
	})
	s.reloadPage()
	s.pressButtons("#revoke-1", "#dialog-submit")
	s.requireRevocation()
}
