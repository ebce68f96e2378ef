package httpserver

import (
	"crypto/tls"
	"fmt"
	"net"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/base/poller"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const (
	// guaranteedCallCount concurrent calls are read from an HTTP/2 connection even while the server has too many.
	guaranteedCallCount = 4
	pausePollInterval   = 5 * time.Millisecond
)

// connection is an accepted socket, below TLS.
type connection struct {
	// Conn is socket, and its stream once net/http has the connection.
	net.Conn
	server *Server
	socket *poller.Conn
	// tls is nil before the handshake, and for plain HTTP.
	tls  *tls.Conn
	rank poller.Rank

	callCount atomic.Int64
	isClosed  atomic.Bool
	// protectedCount is the number of calls within Call.ProtectConnection.
	protectedCount atomic.Int64
	// pausedBodyCount is the number of calls between Call.TryPauseBody and Call.ResumeBody.
	pausedBodyCount atomic.Int64

	mutex sync.Mutex
	// processingCount of the calls in progress do not wait for the client.
	processingCount int
}

type connectionKey struct{}

func (s *Server) newSession(socket *poller.Conn) poller.Session {
	return (&connection{Conn: socket, server: s, socket: socket}).runSession
}

// getConnection takes a connection as net/http sees it.
func getConnection(conn net.Conn) *connection {
	if wrapper, isWrapper := conn.(interface{ NetConn() net.Conn }); isWrapper {
		return getConnection(wrapper.NetConn())
	}
	return conn.(*connection)
}

func (c *connection) runSession() (err error) {
	// As in net/http, a panic ends only its connection.
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("panic: %v", value)
			c.server.config.Logger.Error("serving a connection failed", "error", err, "stack", string(debug.Stack()))
		}
	}()
	switch {
	case c.server.config.TLS == nil:
		return c.passToHTTPServer(c)
	case c.tls != nil:
		return c.serveSmallCalls()
	}
	c.tls = netconn.NewTLSServer(c, c.server.config.TLS)
	if err := c.tls.Handshake(); err != nil {
		// Any client can cause handshake errors, so they are not worth a warning.
		c.server.config.Logger.Debug("TLS handshake failed", "error", err)
		return err
	}
	state := c.tls.ConnectionState()
	rank := getRank(&state)
	if err := c.socket.SetRank(rank); err != nil {
		return err
	}
	c.rank = rank
	if len(state.PeerCertificates) > 0 || state.NegotiatedProtocol != "" && state.NegotiatedProtocol != http1ALPN {
		return c.passToHTTPServer(c.tls)
	}
	return c.serveSmallCalls()
}

func getRank(state *tls.ConnectionState) poller.Rank {
	switch identity, isVerified := pki.GetPeerIdentity(state); {
	case identity.Role.GetServerName() != "":
		return poller.Node
	case isVerified:
		return poller.Authenticated
	}
	return poller.Anonymous
}

// passToHTTPServer lets net/http serve conn, which is c or wraps it, until it is closed.
func (c *connection) passToHTTPServer(conn net.Conn) error {
	c.socket.MarkBusy()
	defer c.isClosed.Store(true)
	c.server.streamOwners.Store(c, nil)
	defer c.server.streamOwners.Delete(c)
	stopWatching := func() {}
	defer func() { stopWatching() }()
	return c.socket.ServeStream(func(stream net.Conn) {
		c.Conn = stream
		if c.tls != nil && c.server.config.WatchCertificate != nil {
			stopWatching = c.server.config.WatchCertificate(c.tls.ConnectionState(), stream)
		}
		if c.rank == poller.Anonymous {
			c.server.anonymous.listener.offerConnection(conn)
		} else {
			c.server.authenticated.listener.offerConnection(conn)
		}
	})
}

func (c *connection) addProcessingCalls(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.processingCount += count
	c.socket.SetWaitsForClient(c.processingCount == 0)
}

// Read applies backpressure to a client that multiplexes many calls, so none of them has to be refused.
func (c *connection) Read(buffer []byte) (int, error) {
	for c.callCount.Load() > guaranteedCallCount && c.server.hasTooManyCalls() && !c.isClosed.Load() {
		c.server.evictStalledCalls()
		time.Sleep(pausePollInterval)
	}
	return c.Conn.Read(buffer)
}

// streamListener yields the connections that sessions pass to net/http.
type streamListener struct {
	connections chan net.Conn
	closed      chan struct{}
}

func (l streamListener) offerConnection(conn net.Conn) {
	select {
	case l.connections <- conn:
	case <-l.closed:
		_ = conn.Close()
	}
}

func (l streamListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.connections:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// Close may be called once, as net/http does.
func (l streamListener) Close() error {
	close(l.closed)
	return nil
}

func (streamListener) Addr() net.Addr { return &net.TCPAddr{} }
