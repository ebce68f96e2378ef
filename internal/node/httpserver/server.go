// Package httpserver runs net/http with bounded connections, and with timeouts that
// measure a client's lack of progress instead of the duration of its request.
//
// A connection is pending until its TLS handshake, or its first plain request, gets
// a slot. Pending connections are cheap, and the oldest is closed when there are too many,
// so the port always accepts. While any waits for a slot, stalled connections are evicted.
// A connection whose call is being processed is never closed, and those of nodes need no slot.
package httpserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// NodeALPN is offered by nodes and never selected. It lets a handshake skip the queue for a
// slot. Anyone can offer it, so the connection stays pending until its certificate is verified.
const NodeALPN = "fedfence-node"

const (
	maxHeaderBytes = 8 << 10
	// maxUnsentBytes bounds the kernel memory of a client that reads nothing, and the
	// delay of a small call behind a transfer on the same connection.
	maxUnsentBytes = 256 << 10
)

// Config holds the parameters of New.
type Config struct {
	Handler http.Handler
	// TLS is nil for plain HTTP. It must not be used elsewhere: New changes it.
	TLS *tls.Config
	// NodeProtocols maps ALPN names to functions that serve a node's connection without HTTP.
	NodeProtocols map[string]func(*tls.Conn, pki.Identity)
	// MaxConnectionCount bounds the connections of all clients but nodes. It is at least 2.
	MaxConnectionCount int
	// StallTimeout replaces netconn.StallTimeout if it is not 0. It also closes idle connections.
	StallTimeout time.Duration
	// CPUGate, if not nil, schedules the TLS handshakes.
	CPUGate *admission.CPUGate
	Logger  *slog.Logger
}

// Server serves one listener.
type Server struct {
	http  *http.Server
	table *connectionTable
}

// New returns a server that is not yet serving.
func New(config Config) *Server {
	config.StallTimeout = cmp.Or(config.StallTimeout, netconn.StallTimeout)
	s := &Server{table: newConnectionTable(config), http: &http.Server{
		Handler: trackCalls(config.Handler), Protocols: new(http.Protocols), MaxHeaderBytes: maxHeaderBytes,
		TLSNextProto: make(map[string]func(*http.Server, *tls.Conn, http.Handler)),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, getConnection(conn))
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateActive {
				getConnection(conn).beginRequest(conn)
			}
		},
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 1024,
			// A call that waits for a slot leaves its body unread. The connection's
			// window is larger than a stream's, so that other calls still proceed.
			MaxReceiveBufferPerStream: 1 << 20, MaxReceiveBufferPerConnection: 4<<20 - 1,
		},
		// Any client can cause handshake errors, so they are not worth a warning.
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}}
	s.http.Protocols.SetHTTP1(true)
	if config.TLS == nil {
		return s
	}
	s.http.Protocols.SetHTTP2(true)
	config.TLS.NextProtos = append(slices.Collect(maps.Keys(config.NodeProtocols)), "h2", "http/1.1")
	config.TLS.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, getConnection(hello.Conn).admitHandshake(slices.Contains(hello.SupportedProtos, NodeALPN))
	}
	for name, serve := range config.NodeProtocols {
		s.http.TLSNextProto[name] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			if identity, isNode := getNodeIdentity(conn); isNode {
				c := getConnection(conn)
				c.beginRequest(conn)
				c.processingCount.Add(1)
				serve(conn, identity)
			}
		}
	}
	return s
}

// ServeListener serves a TCP listener until Shutdown or Close, and closes it.
func (s *Server) ServeListener(listener net.Listener) error {
	tcp := listener.(*net.TCPListener)
	_ = netconn.LimitUnsentBytes(netconn.GetDescriptor(tcp), maxUnsentBytes) // Without it the kernel's larger limit applies.
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go s.table.runSweeps(ctx)
	if err := s.http.Serve(&trackingListener{TCPListener: tcp, table: s.table}); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown lets responses reach their sockets for at most timeout, and then closes every connection.
func (s *Server) Shutdown(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if s.http.Shutdown(ctx) != nil {
		_ = s.Close() // The listener is closed already.
	}
}

// Close closes the listener and every connection.
func (s *Server) Close() error { return s.http.Close() }

func getNodeIdentity(conn net.Conn) (identity pki.Identity, isNode bool) {
	if tlsConn, isTLS := conn.(*tls.Conn); isTLS {
		identity, _ = pki.GetPeerIdentity(new(tlsConn.ConnectionState()))
	}
	return identity, identity.Role.GetServerName() != ""
}
