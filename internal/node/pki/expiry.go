package pki

import (
	"crypto/tls"
	"io"
	"time"
)

// CloseAtExpiry closes socket when the peer's certificate in state expires, unless stop is called first.
// A handshake checks the expiry only once. It does nothing for a peer without a certificate.
func CloseAtExpiry(state tls.ConnectionState, now time.Time, socket io.Closer) (stop func()) {
	if len(state.PeerCertificates) == 0 {
		return func() {}
	}
	timer := time.AfterFunc(state.PeerCertificates[0].NotAfter.Sub(now), func() { _ = socket.Close() })
	return func() { timer.Stop() }
}
