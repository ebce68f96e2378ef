// Package tlsmessage exchanges two public messages in a TLS handshake between peers that do not trust each other.
//
// Each side sends a self-signed certificate whose only URI is a data URI with its message. The server then aborts
// the handshake, so the connection never carries a request. Nothing is authenticated: a message needs its own signature.
package tlsmessage

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"errors"
	"net"
	"net/url"
	"strings"
	"time"
)

const uriPrefix = "data:;base64,"

var (
	// ErrUnsupported reports a server that answered with an ordinary certificate.
	ErrUnsupported = errors.New("the certificate carries no message")
	// ErrExchanged ends the server's handshake.
	ErrExchanged = errors.New("the handshake only exchanged messages")
)

// NewCertificate returns a certificate that carries message, which may be empty.
func NewCertificate(message []byte) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	uri, err := url.Parse(uriPrefix + base64.StdEncoding.EncodeToString(message))
	if err != nil {
		return tls.Certificate{}, err
	}
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "message"}, NotBefore: time.Unix(0, 0), NotAfter: time.Unix(0, 0), URIs: []*url.URL{uri}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}

func parseMessage(state tls.ConnectionState) ([]byte, error) {
	if chain := state.PeerCertificates; len(chain) == 1 && len(chain[0].URIs) == 1 {
		if encoded, isMessage := strings.CutPrefix(chain[0].URIs[0].String(), uriPrefix); isMessage {
			return base64.StdEncoding.DecodeString(encoded)
		}
	}
	return nil, ErrUnsupported
}

// NewServerConfig returns a configuration that sends certificate, and passes any message of the client to receive.
func NewServerConfig(certificate tls.Certificate, receive func(message []byte)) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, ClientAuth: tls.RequestClientCert, SessionTicketsDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if message, err := parseMessage(state); err == nil {
				receive(message)
			}
			return ErrExchanged
		},
	}
}

// ExchangeMessages sends message, unless it is empty, and returns the server's. It closes socket.
func ExchangeMessages(ctx context.Context, socket net.Conn, serverName string, message []byte) (received []byte, err error) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.SetDeadline(time.Now()) })()
	config := &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: serverName, CurvePreferences: []tls.CurveID{tls.CurveP256}, InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			received, err = parseMessage(state)
			return err
		},
	}
	if len(message) > 0 {
		certificate, err := NewCertificate(message)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	connection := tls.Client(socket, config)
	if err := connection.Handshake(); err != nil {
		return nil, err
	}
	if len(message) > 0 {
		_, _ = connection.Read(make([]byte, 1)) // The server's alert follows its handling of message.
	}
	return received, nil
}
