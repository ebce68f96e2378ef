package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/vuong-health-commons/fedfence/internal/netconn"
)

func newTLSConfig(roots *x509.CertPool, serverName string) *tls.Config {
	return &tls.Config{
		RootCAs: roots, ServerName: serverName, MinVersion: tls.VersionTLS13,
		NextProtos: []string{"http/1.1"},
		// P-256 is the key exchange that costs servers least.
		CurvePreferences: []tls.CurveID{tls.CurveP256},
		// A server acts on whole requests, so small first records would only add overhead.
		DynamicRecordSizingDisabled: true,
	}
}

// sessionCache holds one TLS session. All servers of a role share a server
// name and ticket keys, so one session resumes at any of them.
type sessionCache struct {
	session atomic.Pointer[tls.ClientSessionState]
}

func (c *sessionCache) Get(string) (*tls.ClientSessionState, bool) {
	session := c.session.Load()
	return session, session != nil
}

func (c *sessionCache) Put(_ string, session *tls.ClientSessionState) { c.session.Store(session) }

// connection is a TLS connection for requests and responses in turn, used by one goroutine at a time.
type connection struct {
	*tls.Conn
	socket netconn.Coalescing
}

func (c *Client) dialTLS(ctx context.Context, address string, template *tls.Config, session *sessionCache) (*connection, error) {
	socket, err := c.options.Dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	config := template.Clone()
	config.ClientSessionCache = session
	conn := &connection{socket: netconn.Coalescing{Conn: socket}}
	conn.Conn = tls.Client(&conn.socket, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		conn.closeSocket()
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	return conn, nil
}

// closeSocket is safe during a read or write. It sends no close_notify alert:
// HTTP messages delimit themselves, and the alert would wake the server once more.
func (c *connection) closeSocket() { _ = c.socket.Close() }

// connectionPool keeps the idle pooled connections to one aggregator.
type connectionPool struct {
	mutex sync.Mutex
	idle  []*connection
}

// takeConnection returns the most recently used idle connection, or nil if the caller must dial.
func (p *connectionPool) takeConnection() *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var conn *connection
	if last := len(p.idle) - 1; last >= 0 {
		conn, p.idle[last] = p.idle[last], nil
		p.idle = p.idle[:last]
	}
	return conn
}

// returnConnection keeps conn for reuse, unless it is nil.
func (p *connectionPool) returnConnection(conn *connection) {
	if conn != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.idle = append(p.idle, conn)
	}
}

func (p *connectionPool) closeIdleConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, conn := range p.idle {
		conn.closeSocket()
	}
	p.idle = nil
}
