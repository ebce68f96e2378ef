package node

import (
	"crypto/tls"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// expiryState expires peers' certificates by the majority's time, while the node's own clock may be slow.
type expiryState struct {
	majorityTimeMs atomic.Int64
	// connections has a *watchedConnection as each key.
	connections sync.Map
}

type watchedConnection struct {
	expiry time.Time
	socket io.Closer
}

// SetMajorityTime closes the connections whose peer's certificate has expired at majorityTime, and refuses such certificates until the next call.
func (c *Config) SetMajorityTime(majorityTime time.Time) {
	c.trust.expiry.majorityTimeMs.Store(majorityTime.UnixMilli())
	for key := range c.trust.expiry.connections.Range {
		if connection := key.(*watchedConnection); majorityTime.After(connection.expiry) {
			c.trust.expiry.connections.Delete(key)
			_ = connection.socket.Close()
		}
	}
}

func (s *expiryState) checkCertificate(state tls.ConnectionState) error {
	if len(state.PeerCertificates) > 0 && s.majorityTimeMs.Load() > state.PeerCertificates[0].NotAfter.UnixMilli() {
		return fmt.Errorf("the certificate expired at %v by the clocks of the ledger's majority", state.PeerCertificates[0].NotAfter)
	}
	return nil
}

// closeAtExpiry is pki.CloseAtExpiry for both clocks. state must have a certificate.
func (c *Config) closeAtExpiry(state tls.ConnectionState, socket io.Closer) (stop func()) {
	connection, stopTimer := &watchedConnection{state.PeerCertificates[0].NotAfter, socket}, pki.CloseAtExpiry(state, c.ReadClock(), socket)
	c.trust.expiry.connections.Store(connection, nil)
	return func() {
		stopTimer()
		c.trust.expiry.connections.Delete(connection)
	}
}
