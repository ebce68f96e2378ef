package node

import (
	"crypto/aes"
	"crypto/cipher"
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
	// The first cipher encrypts. tls.Config.EncryptTicket would expand two keys for each ticket.
	ciphers []cipher.AEAD
}

// useRotatingTicketKeys makes config encrypt its session tickets under the key of the current period.
// A rotation of the role's secret ends all earlier sessions.
func (c *Config) useRotatingTicketKeys(config *tls.Config) {
	var cached atomic.Pointer[ticketKeys]
	getCiphers := func() []cipher.AEAD {
		period, keys := c.ReadClock().Unix()/int64(ticketKeyPeriod.Seconds()), cached.Load()
		if keys == nil || keys.period != period || keys.secrets != c.GetSecrets() {
			keys = c.deriveTicketKeys(period)
			cached.Store(keys)
		}
		return keys.ciphers
	}
	config.WrapSession = func(connection tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		if len(connection.PeerCertificates) > 0 {
			return []byte("not resumable"), nil // See verifyPeer.
		}
		state, err := session.Bytes()
		return getCiphers()[0].Seal(nil, nil, state, nil), err
	}
	config.UnwrapSession = func(ticket []byte, _ tls.ConnectionState) (*tls.SessionState, error) {
		for _, aead := range getCiphers() {
			if state, err := aead.Open(nil, nil, ticket, nil); err == nil {
				if session, err := tls.ParseSessionState(state); err == nil {
					return session, nil
				}
			}
		}
		return nil, nil //nolint:nilnil // crypto/tls then makes a full handshake.
	}
}

func (c *Config) deriveTicketKeys(period int64) *ticketKeys {
	keys := &ticketKeys{period: period, secrets: c.GetSecrets()}
	addCipher := func(period int64) {
		key := keys.secrets.DeriveKey("fedfence TLS session ticket v3 " + strconv.FormatInt(period, 10))
		block, _ := aes.NewCipher(key[:]) // The key has a valid size.
		aead, _ := cipher.NewGCMWithRandomNonce(block)
		keys.ciphers = append(keys.ciphers, aead)
	}
	for age := range int64(1 + earlierTicketKeyCount) {
		addCipher(period - age)
	}
	// Another node's clock may be ahead.
	addCipher(period + 1)
	return keys
}
