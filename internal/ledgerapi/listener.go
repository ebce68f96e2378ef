package ledgerapi

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/netconn"
	"github.com/vuong-health-commons/fedfence/internal/pki"
)

// acceptRetryDelay follows a failed accept, such as one at the limit on open files.
const acceptRetryDelay = 10 * time.Millisecond

// routingListener completes each TLS handshake, and serves patients' calls on
// the fast path. Accept returns every other connection, for net/http to serve.
type routingListener struct {
	net.Listener
	server      *server
	tlsConfig   *tls.Config
	connections *connectionLimiter
	fastPath    *fastPath
	routed      chan net.Conn
	// lifetime ends at Close, and with it every connection that Accept has not returned.
	lifetime context.Context
	stop     context.CancelFunc
}

func newRoutingListener(s *server, listener net.Listener, tlsConfig *tls.Config, connections *connectionLimiter) *routingListener {
	tlsConfig.GetConfigForClient = newHandshakeGate(runtime.GOMAXPROCS(0)).admitClientHello
	l := &routingListener{
		Listener: listener, server: s, tlsConfig: tlsConfig, connections: connections,
		fastPath: newFastPath(s), routed: make(chan net.Conn),
	}
	l.lifetime, l.stop = context.WithCancel(context.Background())
	go l.acceptConnections()
	return l
}

func (l *routingListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.routed:
		return conn, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *routingListener) Close() error {
	l.stop()
	return l.Listener.Close()
}

func (l *routingListener) acceptConnections() {
	defer l.stop()
	for {
		accepted, err := l.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			l.server.logger.Debug("accepting a connection failed", "error", err)
			time.Sleep(acceptRetryDelay)
		default:
			socket := &gatedSocket{Coalescing: netconn.Coalescing{Conn: netconn.UseRawCalls(accepted)}}
			l.connections.addSocket(socket)
			go l.serveSocket(socket)
		}
	}
}

func (l *routingListener) serveSocket(socket *gatedSocket) {
	growStack()
	defer context.AfterFunc(l.lifetime, func() { _ = socket.Close() })()
	if conn := l.serveUntilRouted(socket); conn != nil {
		socket.StopCoalescing()
		select {
		case l.routed <- conn:
			return
		case <-l.lifetime.Done():
		}
	}
	_ = socket.Close()
	l.connections.removeSocket(socket)
}

// serveUntilRouted returns the connection that net/http must serve, or nil if it has ended.
func (l *routingListener) serveUntilRouted(socket *gatedSocket) net.Conn {
	defer func() {
		// As in net/http, a panic ends one connection and not the replica.
		if cause := recover(); cause != nil {
			l.server.logger.Error("request panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	defer socket.releaseSlot()
	conn := tls.Server(socket, l.tlsConfig)
	_ = socket.SetDeadline(time.Now().Add(quorumTimeout)) // The handshake reports a closed socket.
	err := conn.Handshake()
	socket.releaseSlot()
	if _, isNotTLS := errors.AsType[tls.RecordHeaderError](err); isNotTLS {
		return conn // net/http gets the same error, and explains it to a client that sent plain HTTP.
	}
	if err != nil {
		l.server.logger.Debug("TLS handshake failed", "client", socket.RemoteAddr(), "error", err)
		_ = socket.Flush() // The alert is a courtesy.
		return nil
	}
	state := conn.ConnectionState()
	if _, authenticated := pki.GetPeerIdentity(&state); authenticated {
		l.connections.removeSocket(socket)
		return conn
	}
	if state.NegotiatedProtocol != "" && state.NegotiatedProtocol != "http/1.1" {
		return conn
	}
	if reader := l.fastPath.serveCalls(conn, socket, l.connections); reader != nil {
		return &bufferedConn{conn, reader}
	}
	return nil
}

// bufferedConn is a connection whose next request is already in reader.
type bufferedConn struct {
	*tls.Conn
	reader *bufio.Reader
}

func (c *bufferedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// growStack reserves the stack of a TLS handshake in one step. The runtime
// would otherwise copy a deep stack three times.
//
//go:noinline
func growStack() { touchFrame(new([12 << 10]byte)) }

//go:noinline
func touchFrame(frame *[12 << 10]byte) { frame[0]++ }
