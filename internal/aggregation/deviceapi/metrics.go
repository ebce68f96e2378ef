package deviceapi

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Metrics holds the counters of the device port.
type Metrics struct {
	requests *prometheus.CounterVec
	// acceptedRequests has the frequent series of requests, by path.
	acceptedRequests map[string]prometheus.Counter

	fullHandshakes, resumedHandshakes, pskHandshakes, declinedHandshakes, failedHandshakes prometheus.Counter
}

// NewMetrics registers the counters, so that they are exported before the port is served.
func NewMetrics(registry prometheus.Registerer) *Metrics {
	requests := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "fedfence_aggregator_device_requests_total", Help: "Device requests by path and outcome.",
	}, []string{"path", "outcome"})
	handshakes := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "fedfence_aggregator_device_handshakes_total", Help: "Device connections by the outcome of their TLS handshake.",
	}, []string{"outcome"})
	registry.MustRegister(requests, handshakes)
	m := &Metrics{
		requests: requests, acceptedRequests: make(map[string]prometheus.Counter),
		fullHandshakes: handshakes.WithLabelValues("full"), resumedHandshakes: handshakes.WithLabelValues("resumed"), pskHandshakes: handshakes.WithLabelValues("psk"),
		declinedHandshakes: handshakes.WithLabelValues("declined"), failedHandshakes: handshakes.WithLabelValues("failed"),
	}
	for _, r := range routes {
		m.acceptedRequests[r.path] = requests.WithLabelValues(r.path, "accepted")
	}
	return m
}

func (m *Metrics) countRequest(path string, refusal *protocol.Refusal) {
	if refusal == nil {
		m.acceptedRequests[path].Inc()
	} else {
		m.requests.WithLabelValues(path, string(refusal.Code)).Inc()
	}
}
