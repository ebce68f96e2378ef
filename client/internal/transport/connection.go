package transport

import (
	"cmp"
	"context"
	"crypto/sha256"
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

func newTLSConfig(serverName string) *tls.Config {
	return &tls.Config{
		ServerName: serverName, MinVersion: tls.VersionTLS13,
		NextProtos: []string{"http/1.1"},
		// P-256 is the key exchange that costs servers least.
		CurvePreferences: []tls.CurveID{tls.CurveP256},
		// A server acts on whole requests, so small first records would only add overhead.
		DynamicRecordSizingDisabled: true,
	}
}

// Link is what a Patient, a Device or a pool remembers of its path to the servers of
// one role. They share a server name and ticket keys, so one TLS session resumes at any of them.
type Link struct {
	session atomic.Pointer[savedSession]
	// roundTrip is the longest step of the latest connection set-up, which includes the server's queue.
	roundTrip atomic.Int64
	// sites is nil until a call has looked for the near site.
	sites    atomic.Pointer[siteChoice]
	IsPooled bool
	// Chains is used only by a Device with its own connections.
	Chains ChainSet
}

func (l *Link) GetRoundTrip() time.Duration { return time.Duration(l.roundTrip.Load()) }

func (l *Link) SetRoundTrip(roundTrip time.Duration) { l.roundTrip.Store(int64(roundTrip)) }

// progressSocket reports transfers to the attempt that uses it. It is below TLS,
// because a slow link needs seconds for one record.
type progressSocket struct {
	net.Conn
	attempt  *AttemptContext
	hasInput bool
}

func (s *progressSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	if count == 0 {
		return 0, err
	}
	var holdDelay time.Duration
	if !s.hasInput {
		var rest []byte
		holdDelay, rest = protocol.CutQueueNotice(buffer[:count])
		if s.hasInput, s.attempt.retryDelay = len(rest) > 0, protocol.ParseOverloadNotice(rest); s.hasInput {
			holdDelay = 0
		}
	}
	s.attempt.recordRead(holdDelay)
	return count, err
}

func (s *progressSocket) Write(data []byte) (int, error) {
	s.attempt.recordWrite(len(data))
	return s.Conn.Write(data)
}

// connection is a TLS connection for requests and responses in turn, used by one goroutine at a time.
type connection struct {
	// Conn is a *tls.Conn or a *tlspsk.Conn.
	net.Conn
	// chain is nil until the device has authenticated the connection.
	chain *TicketChain
	// chainKey is set from the authentication of a crypto/tls connection until its response.
	chainKey *[sha256.Size]byte
	// roots and version are those of dialEndTime.
	roots        *x509.CertPool
	version      trustVersion
	dialEndTime  time.Time
	dialDuration time.Duration
	socket       netconn.Coalescing
	progress     progressSocket
	server       *Server
	// IdleTime is when the connection last entered a pool.
	idleTime time.Time
}

// StandbyOffer lets an aggregator decline a new connection, if it has a token.
type StandbyOffer struct {
	// IsRandom is set if no aggregator issued the token. A late reset then counts as congestion, and not as a decline.
	IsRandom bool
	Token    []byte
	// IsDeclineLikely is set at a standby appointment, and not at the device's own turn.
	IsDeclineLikely bool
}

// dialSocket returns a connection without its TLS layer.
func (t *Transport) dialSocket(attempt *AttemptContext) (*connection, error) {
	attempt.setConnected(false)
	startTime := time.Now()
	socket, err := t.dialServer(attempt)
	if backoff := attempt.limits.backoff; backoff != nil && (err == nil || attempt.Err() == nil) {
		backoff.recordDialAnswer(time.Since(startTime))
	}
	if err != nil {
		return nil, err
	}
	conn := &connection{progress: progressSocket{Conn: socket, attempt: attempt}, server: attempt.Server, dialEndTime: time.Now()}
	conn.socket.Conn, conn.dialDuration = &conn.progress, conn.dialEndTime.Sub(startTime)
	known := t.Directory.current.Load()
	conn.roots, conn.version = known.anchor.roots, trustVersion{len(known.revoked.names), known.anchor.cluster.Sequence}
	attempt.recordProgress(func() { attempt.wasDialed = true })
	attempt.Link.SetRoundTrip(max(conn.dialDuration, attempt.Link.GetRoundTrip()))
	return conn, nil
}

// isShed reports whether a connection that has just failed had waited in the server's queue.
func (c *connection) isShed(attempt *AttemptContext) bool {
	const minQueueDuration = 250 * time.Millisecond
	return attempt.Err() == nil && time.Since(c.dialEndTime) >= c.dialDuration+minQueueDuration
}

// runHandshake adds crypto/tls to the result of dialSocket. After an error the connection is closed.
func (t *Transport) runHandshake(c *connection, attempt *AttemptContext) error {
	config := attempt.Server.tls.Clone()
	// VerifyConnection replaces the verification of crypto/tls, which would depend on the wall clock.
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		return cmp.Or(verifyCertificate(state, c.roots, config.ServerName, t.options.Now()), t.Directory.refuseRevokedNode(state))
	}
	config.ClientSessionCache = sessionCache{attempt.Link, c.version, attempt.Standby.IsDeclineLikely}
	if config.ServerName == protocol.AggregatorServerName && !attempt.Link.IsPooled {
		config.NextProtos = append(slices.Clip(config.NextProtos), protocol.DeviceALPN)
	}
	if attempt.limits.purposeALPN != "" {
		config.NextProtos = append(slices.Clip(config.NextProtos), attempt.limits.purposeALPN)
	}
	// A pooled connection may later carry a large request, which a server can leave unread.
	if attempt.limits.purposeALPN != "" && !attempt.Link.IsPooled {
		netconn.LimitRetransmissions(netconn.FindDescriptor(c.progress.Conn), true)
	}
	if attempt.limits.isDeclinable {
		config.NextProtos = append(slices.Clip(config.NextProtos), protocol.HedgeALPN)
	}
	if len(attempt.Standby.Token) > 0 {
		config.NextProtos = append(slices.Clip(config.NextProtos), protocol.FormatStandbyProtocol(attempt.Standby.Token))
	}
	client := tls.Client(&c.socket, config)
	c.Conn = client
	defer context.AfterFunc(attempt, func() { _ = c.socket.SetDeadline(time.Now()) })()
	if err := client.Handshake(); err != nil {
		attempt.wasShed = c.isShed(attempt)
		attempt.isStatementOutdated = errors.As(err, new(x509.UnknownAuthorityError))
		c.closeSocket()
		if attempt.limits.isDeclinable && isEndedByPeer(err) {
			attempt.cancel(errHandshakeSuperseded)
		}
		if len(attempt.Standby.Token) > 0 && isEndedByPeer(err) && (!attempt.Standby.IsRandom || !attempt.wasShed) {
			return &protocol.Refusal{Code: protocol.CodeNotDue, Message: "the aggregator declined the appointment's handshake"}
		}
		if attempt.retryDelay > 0 {
			return errOverloaded
		}
		return fmt.Errorf("TLS handshake: %w", err)
	}
	if err := t.Directory.checkExpiry(client.ConnectionState().PeerCertificates[0], config.ServerName, t.options.Now()); err != nil {
		c.closeSocket()
		return err
	}
	attempt.Link.SetRoundTrip(max(c.dialDuration, time.Since(c.dialEndTime)))
	return nil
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

// ConnectionPool keeps idle connections, oldest first.
type ConnectionPool struct {
	mutex sync.Mutex
	idle  []*connection
}

// takeConnection returns the most recently used connection to target, or nil if the caller must dial.
func (p *ConnectionPool) takeConnection(target *Server) *connection {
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

// FindConnectedServer returns the name of a server that has an idle connection, or "".
func (p *ConnectionPool) FindConnectedServer() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return ""
	}
	return p.idle[len(p.idle)-1].server.Name
}

// returnConnection keeps conn for reuse, and closes one that a past burst left behind.
func (p *ConnectionPool) returnConnection(conn *connection) {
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

func (p *ConnectionPool) CloseIdleConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, conn := range p.idle {
		conn.closeSocket()
	}
	p.idle = nil
}
