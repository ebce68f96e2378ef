package deviceapi

import (
	"errors"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var errDeclined = errors.New("the round does not need the device, or the link has no capacity for it")

// runHandshake sets s.tls, unless the device is declined. A token that has not arrived
// with the first input is ignored, and its check-in gets a refusal instead.
func (s *session) runHandshake() error {
	clientHello, err := s.conn.PeekInput()
	if s.DeclinesHandshake != nil && s.DeclinesHandshake(protocol.FindStandbyToken(clientHello), len(clientHello)) {
		// This samples the round trip, without which a link that declines every device would seem idle.
		s.conn.MarkBusy()
		// A reset in place of an alert saves three of seven packets.
		s.conn.ResetOnClose()
		s.Metrics.declinedHandshakes.Inc()
		return errDeclined
	}
	if s.tls = netconn.NewTLSServer(s.conn, s.TLS); err == nil {
		err = s.tls.Handshake()
	}
	switch {
	case err != nil:
		s.Metrics.failedHandshakes.Inc()
	case s.tls.ConnectionState().DidResume:
		s.Metrics.resumedHandshakes.Inc()
	default:
		s.Metrics.fullHandshakes.Inc()
	}
	return err
}
