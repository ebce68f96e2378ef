package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestKnownBugRemoteClientReadsExactCountersWithoutACredential(t *testing.T) {
	config := &Config{Metrics: prometheus.NewRegistry()}
	counter := prometheus.NewCounter(prometheus.CounterOpts{Name: "requests_total"})
	config.Metrics.MustRegister(counter)
	counter.Add(7)
	recorder := httptest.NewRecorder()
	// The RemoteAddr of httptest.NewRequest is not a loopback address.
	config.newMetricsHandler(nil).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
	require.Contains(t, recorder.Body.String(), "requests_total 7\n", "if /metrics now requires a credential, update docs/known-issues.md")
}
