package portal

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

// newRequestSender returns a function that calls the portal of a cluster whose nodes do not run.
func newRequestSender(t *testing.T) func(method, path, body string) *httptest.ResponseRecorder {
	handler, err := New(nodetest.NewCluster(t, 1, 1).Description)
	require.NoError(t, err)
	t.Cleanup(handler.Close)
	return func(method, path, body string) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(method, path, strings.NewReader(body)))
		return recorder
	}
}

func TestRelayRefusesOtherProceduresAndLargeRequests(t *testing.T) {
	sendRequest := newRequestSender(t)
	require.Equal(t, http.StatusMethodNotAllowed, sendRequest(http.MethodPost, rpc.PatientServiceWriteBatchProcedure, "{}").Code)
	require.Equal(t, http.StatusRequestEntityTooLarge, sendRequest(http.MethodPost, rpc.PatientServiceWriteProcedure, strings.Repeat(" ", maxRequestBytes+1)).Code)
}

func TestEveryCachedFileIsServedWithThePolicy(t *testing.T) {
	sendRequest := newRequestSender(t)
	match := regexp.MustCompile(`const PATHS = (.*);`).FindStringSubmatch(sendRequest(http.MethodGet, "/service-worker.js", "").Body.String())
	var paths []string
	require.NoError(t, json.Unmarshal([]byte(match[1]), &paths))
	require.Subset(t, paths, []string{paths[0] + "main.js", paths[0] + "shared/dom.js"})
	for _, path := range paths {
		response := sendRequest(http.MethodGet, path, "")
		require.Equal(t, http.StatusOK, response.Code, path)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'", path)
	}
}
