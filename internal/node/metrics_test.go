package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProfilesAreRefusedToRemoteClients(t *testing.T) {
	handler := new(Config).newMetricsHandler(nil)
	for path, expected := range map[string]int{
		"/healthz":             http.StatusOK,
		"/debug/pprof/heap":    http.StatusForbidden,
		"/debug/pprof/profile": http.StatusForbidden,
		"/debug/pprof/trace":   http.StatusForbidden,
	} {
		recorder := httptest.NewRecorder()
		// The RemoteAddr of httptest.NewRequest is not a loopback address.
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		require.Equal(t, expected, recorder.Code, path)
	}
}
