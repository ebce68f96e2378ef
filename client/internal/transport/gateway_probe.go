package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// On a write's own connection, a busy gateway is as silent as a paused one. A probe distinguishes them, so that
// a backlog of many gateways does not move to the voters. See journal/bugs/overdue-writes-flood-voters.md.

const (
	alertInternalError = tls.AlertError(80)
	// maxProbeCount lets a write reach two voters within 30 s, in case a gateway reports a leader and yet commits nothing.
	maxProbeCount = 9
)

// probeResult is the zero value if the gateway did not answer.
type probeResult struct {
	isAnswered, hasLeader bool
}

// getProbeInterval leaves a probe one attempt timeout for its answer, before the previous confirmation expires.
func (t *Transport) getProbeInterval() time.Duration {
	return t.getSlowLinkTimeout() - t.options.AttemptTimeout
}

// probeGateway sends a ClientHello with protocol.ProbeALPN, and reads the alert.
func (t *Transport) probeGateway(ctx context.Context, gateway *Server) probeResult {
	ctx, cancel := context.WithTimeout(ctx, t.options.AttemptTimeout)
	defer cancel()
	socket, err := t.options.Dial(ctx, "tcp", gateway.Address)
	if err != nil {
		return probeResult{}
	}
	defer socket.Close()
	config := newTLSConfig(protocol.LedgerServerName)
	config.NextProtos = []string{protocol.ProbeALPN}
	alert, ok := errors.AsType[*net.OpError](tls.Client(socket, config).HandshakeContext(ctx))
	if !ok || alert.Op != "remote error" {
		return probeResult{}
	}
	// crypto/tls does not export the type of a received alert.
	return probeResult{isAnswered: true, hasLeader: alert.Err.Error() == alertInternalError.Error()}
}

// startProbe asks the gateway of the oldest open attempt, which must exist. The channel gets one result.
func (o *openAttempts) startProbe(ctx context.Context) <-chan probeResult {
	results, gateway := make(chan probeResult, 1), o.servers[o.rotation.openGatewayIndexes[0]]
	go func() { results <- o.transport.probeGateway(ctx, gateway) }()
	return results
}
