package browser

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteIsRepeatedOnlyAfterRetryAfter(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		var requestTimes [2]atomic.Pointer[time.Time]
		e := startExchange(t, 1)
		s := e.startParticipation()
		e.proxy.setInterceptor(func(writer http.ResponseWriter, request *http.Request, portal http.Handler) {
			if strings.HasSuffix(request.URL.Path, "/Write") {
				// The page's second attempts have a shorter timeout, and delays of their own.
				if request.Header.Get("Connect-Timeout-Ms") != "10000" || requestTimes[0].CompareAndSwap(nil, new(time.Now())) {
					writer.Header().Set("Retry-After", "1")
					http.Error(writer, "{}", http.StatusServiceUnavailable)
					return
				}
				requestTimes[1].CompareAndSwap(nil, new(time.Now()))
			}
			portal.ServeHTTP(writer, request)
		})
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
		// Without the header, the first retry follows within 500 ms.
		require.Greater(t, requestTimes[1].Load().Sub(*requestTimes[0].Load()), 900*time.Millisecond)
	})
}
