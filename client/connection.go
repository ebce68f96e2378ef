package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/protocol"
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

// link is what a Patient, a Device or a pool remembers of its path to the servers of
// one role. They share a server name and ticket keys, so one TLS session resumes at any of them.
type link struct {
	session atomic.Pointer[savedSession]
	// roundTrip is the longest step of the latest connection set-up, which includes the server's queue.
	roundTrip atomic.Int64
	isPooled  bool
}

func (l *link) getRoundTrip() time.Duration { return time.Duration(l.roundTrip.Load()) }

// progressSocket reports transfers to the attempt that uses it. It is below TLS,
// because a slow link needs seconds for one record.
type progressSocket struct {
	net.Conn
	attempt *attemptContext
}

func (s *progressSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count > 0 {
		s.attempt.recordRead()
	}
	return count, err
}

func (s *progressSocket) Write(data []byte) (int, error) {
	s.attempt.recordWrite(len(data))
	return s.Conn.Write(data)
}

// connection is a TLS connection for requests and responses in turn, used by one goroutine at a time.
type connection struct {
	*tls.Conn
	socket   netconn.Coalescing
	progress progressSocket
	server   *server
	// idleTime is when the connection last entered a pool.
	idleTime time.Time
}

// standbyOffer lets an aggregator decline a new connection, if it has a token.
type standbyOffer struct {
	// isRandom is set if no aggregator issued the token. A late reset then counts as congestion, and not as a decline.
	isRandom bool
	token    []byte
	// isDeclineLikely is set at a standby appointment, and not at the device's own turn.
	isDeclineLikely bool
}

func (c *Client) dialTLS(attempt *attemptContext) (*connection, error) {
	attempt.setConnected(false)
	startTime := time.Now()
	socket, err := c.options.Dial(attempt, "tcp", attempt.server.Address)
	if err != nil {
		return nil, err
	}
	dialDuration := time.Since(startTime)
	attempt.recordProgress(func() { attempt.wasDialed = true })
	attempt.link.roundTrip.Store(int64(max(dialDuration, attempt.link.getRoundTrip())))
	config := attempt.server.tls.Clone()
	config.ClientSessionCache = sessionCache{attempt.link, len(c.directory.current.Load().revoked.names), attempt.standby.isDeclineLikely}
	if len(attempt.standby.token) > 0 {
		config.NextProtos = append(slices.Clip(config.NextProtos), protocol.FormatStandbyProtocol(attempt.standby.token))
	}
	conn := &connection{progress: progressSocket{socket, attempt}, server: attempt.server}
	conn.socket.Conn = &conn.progress
	conn.Conn = tls.Client(&conn.socket, config)
	defer context.AfterFunc(attempt, func() { _ = socket.SetDeadline(time.Now()) })()
	if err := conn.Handshake(); err != nil {
		const minQueueDuration = 250 * time.Millisecond
		attempt.wasShed = attempt.Err() == nil && time.Since(startTime) >= 2*dialDuration+minQueueDuration
		conn.closeSocket()
		if len(attempt.standby.token) > 0 && isEndedByPeer(err) && (!attempt.standby.isRandom || !attempt.wasShed) {
			return nil, &protocol.Refusal{Code: protocol.CodeNotDue, Message: "the aggregator declined the appointment's handshake"}
		}
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	attempt.link.roundTrip.Store(int64(max(dialDuration, time.Since(startTime)-dialDuration)))
	return conn, nil
}

// isEndedByPeer reports whether a handshake ended with an alert, a reset or a close. A proxy may turn one into another.
func isEndedByPeer(err error) bool {
	alert, ok := errors.AsType[*net.OpError](err)
	return ok && alert.Op == "remote error" || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, io.EOF)
}

// isClosedByPeer returns false if the state of the socket is unknown.
func (c *connection) isClosedByPeer() bool {
	descriptor := netconn.FindDescriptor(c.progress.Conn)
	return descriptor >= 0 && netconn.ReadTCPState(descriptor).IsClosed
}

// closeSocket is safe during a read or write. It sends no close_notify alert:
// HTTP messages delimit themselves, and the alert would wake the server once more.
func (c *connection) closeSocket() { _ = c.socket.Close() }

// connectionPool keeps idle connections, oldest first.
type connectionPool struct {
	mutex sync.Mutex
	idle  []*connection
}

// takeConnection returns the most recently used connection to target, or nil if the caller must dial.
func (p *connectionPool) takeConnection(target *server) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, conn := range slices.Backward(p.idle) {
		if conn.server == target {
			p.idle = slices.Delete(p.idle, index, index+1)
			return conn
		}
	}
	return nil
}

// findConnectedServer returns the name of a server that has an idle connection, or "".
func (p *connectionPool) findConnectedServer() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return ""
	}
	return p.idle[len(p.idle)-1].server.Name
}

// returnConnection keeps conn for reuse, and closes one that a past burst left behind.
func (p *connectionPool) returnConnection(conn *connection) {
	const idleTimeout = 3 * time.Minute
	conn.progress.attempt, conn.idleTime = nil, time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, conn)
	if oldest := p.idle[0]; conn.idleTime.Sub(oldest.idleTime) > idleTimeout {
		oldest.closeSocket()
		p.idle = slices.Delete(p.idle, 0, 1)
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
