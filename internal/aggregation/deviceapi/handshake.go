package deviceapi

import (
	"errors"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/base/tlsmessage"
	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var errDeclined = errors.New("the round does not need the device, or the link has no capacity for it")

// runHandshake sets s.tls, unless the device is declined. A token that has not arrived
// with the first input is ignored, and its check-in gets a refusal instead.
func (s *session) runHandshake() error {
	clientHello, err := s.conn.PeekInput()
	if s.tickets != nil && tlspsk.OffersTicket(clientHello) {
		if s.DeclinesHandshake != nil {
			s.DeclinesHandshake(nil, len(clientHello)) // Without a token it only counts the connection.
		}
		return s.acceptTicket()
	}
	if s.DeclinesHandshake != nil && s.DeclinesHandshake(protocol.FindStandbyToken(clientHello), len(clientHello)) {
		// This samples the round trip, without which a link that declines every device would seem idle.
		s.conn.MarkBusy()
		// A reset in place of an alert saves three of seven packets.
		s.conn.ResetOnClose()
		s.Metrics.declinedHandshakes.Inc()
		return errDeclined
	}
	conn := netconn.NewTLSServer(s.conn, s.TLS)
	if s.tls = conn; err == nil {
		err = conn.Handshake()
	}
	switch {
	case errors.Is(err, tlsmessage.ErrExchanged):
	case err != nil:
		s.Metrics.failedHandshakes.Inc()
	case conn.ConnectionState().DidResume:
		s.Metrics.resumedHandshakes.Inc()
	default:
		s.Metrics.fullHandshakes.Inc()
	}
	return err
}

// acceptTicket declines no device, because it would lose its chain, and a refusal costs little more.
func (s *session) acceptTicket() (err error) {
	if s.tls, s.chain, err = s.tickets.Accept(s.conn); err != nil {
		s.Metrics.failedHandshakes.Inc()
	} else {
		s.Metrics.pskHandshakes.Inc()
	}
	return err
}
