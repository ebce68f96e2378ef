package node

import (
	"crypto/tls"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	// ticketKeyPeriod is how long one key encrypts session tickets.
	ticketKeyPeriod = 24 * time.Hour
	// earlierTicketKeyCount keys of earlier periods still decrypt. TLS 1.3 limits a ticket to seven days.
	earlierTicketKeyCount = 7
)

// ticketKeys are the session ticket keys of one period. Nodes of a role derive the same ones without coordination.
type ticketKeys struct {
	period  int64
	secrets *Secrets
	holder  tls.Config
}

// useRotatingTicketKeys makes config encrypt its session tickets under the key of the current period.
// A rotation of the role's secret ends all earlier sessions.
func (c *Config) useRotatingTicketKeys(config *tls.Config) {
	var cached atomic.Pointer[ticketKeys]
	getHolder := func() *tls.Config {
		period, keys := c.ReadClock().Unix()/int64(ticketKeyPeriod.Seconds()), cached.Load()
		if keys == nil || keys.period != period || keys.secrets != c.GetSecrets() {
			keys = c.deriveTicketKeys(period)
			cached.Store(keys)
		}
		return &keys.holder
	}
	config.WrapSession = func(connection tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		if len(connection.PeerCertificates) > 0 {
			return []byte("not resumable"), nil // See verifyPeer.
		}
		return getHolder().EncryptTicket(connection, session)
	}
	config.UnwrapSession = func(ticket []byte, connection tls.ConnectionState) (*tls.SessionState, error) {
		return getHolder().DecryptTicket(ticket, connection)
	}
}

func (c *Config) deriveTicketKeys(period int64) *ticketKeys {
	keys := &ticketKeys{period: period, secrets: c.GetSecrets()}
	deriveKey := func(period int64) [32]byte {
		return keys.secrets.DeriveKey("fedfence TLS session ticket v2 " + strconv.FormatInt(period, 10))
	}
	// The first key encrypts. The second is that of a node whose clock is ahead.
	secrets := [][32]byte{deriveKey(period), deriveKey(period + 1)}
	for age := range int64(earlierTicketKeyCount) {
		secrets = append(secrets, deriveKey(period-1-age))
	}
	keys.holder.SetSessionTicketKeys(secrets)
	return keys
}
