package deviceapi

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestOnlyDeclinedTokensEndTheHandshakeAndOutcomesAreCounted(t *testing.T) {
	nodes, registry := nodetest.NewCluster(t, 1, 1), prometheus.NewRegistry()
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	address, config := listener.Addr().String(), NewConfig(nodes.Aggregators[0], 0, false)
	config.Handler, config.Metrics, config.AdjustsCoreCount = mockHandler{}, NewMetrics(registry), false
	config.DeclinesHandshake = func(token []byte, _ int) bool { return string(token) == "surplus" }
	var server errgroup.Group
	server.Go(func() error { return ServeListener(t.Context(), listener, config) })
	t.Cleanup(func() { require.NoError(t, server.Wait()) })
	roots, err := nodes.Description.NewCertPool()
	require.NoError(t, err)
	sessions := tls.NewLRUClientSessionCache(1)
	sendRequest := func(token string) error {
		conn, err := tls.Dial("tcp", address, &tls.Config{
			RootCAs: roots, ServerName: protocol.AggregatorServerName, ClientSessionCache: sessions, CurvePreferences: []tls.CurveID{tls.CurveP256},
			NextProtos: []string{"http/1.1", protocol.FormatStandbyProtocol([]byte(token))},
		})
		if err != nil {
			return err
		}
		defer conn.Close()
		_, _ = io.WriteString(conn, "GET / HTTP/1.1\r\n\r\n") // The read reports a broken connection.
		_, err = conn.Read(make([]byte, 1))
		return err
	}
	require.Error(t, sendRequest("surplus"))
	require.NoError(t, sendRequest("needed"))
	require.NoError(t, sendRequest("needed"))
	require.NoError(t, sendRequest(""))

	families, err := registry.Gather()
	require.NoError(t, err)
	require.Equal(t, "fedfence_aggregator_device_handshakes_total", families[0].GetName())
	counts := make(map[string]float64)
	for _, metric := range families[0].GetMetric() {
		counts[metric.GetLabel()[0].GetValue()] = metric.GetCounter().GetValue()
	}
	require.Equal(t, map[string]float64{"full": 1, "resumed": 2, "declined": 1, "failed": 0, "psk": 0}, counts)
}
