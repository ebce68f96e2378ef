package clustertest

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

// ReadMetrics returns the Prometheus text of the named node.
func ReadMetrics(t testing.TB, servers *localcluster.Cluster, name string) string {
	response, err := http.Get("http://" + servers.GetMetricsAddress(name) + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}
