// Package httpserver serves an http.Handler on package poller, which bounds the connections,
// and whose timeouts measure a client's lack of progress instead of the duration of its request.
//
// The poller's workers do every TLS handshake, and call the handler for the small unary requests of
// anonymous HTTP/1.1 clients, which is what patients send. net/http parses every request, and its
// server takes over all other connections. A connection whose call is being processed is never closed.
package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/base/poller"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	http1ALPN      = "http/1.1"
	maxHeaderBytes = 8 << 10
	// pendingDivisor reserves a fifth of the connections for those that wait for a slot or a core.
	pendingDivisor = 5
	// maxUnsentBytes bounds the kernel memory of a client that reads nothing, and the
	// delay of a small call behind a transfer on the same connection.
	maxUnsentBytes = 256 << 10
	// net/http buffers a whole HTTP/2 frame, and a whole receive window of each body that its handler does not read.
	// An anonymous client gets the protocol's initial values for both.
	anonymousFrameBytes   = 16 << 10
	anonymousWindowBytes  = 64 << 10
	credentialWindowBytes = 1 << 20
	// streamWindowsPerConnection is the receive window of a connection, in those of its streams.
	streamWindowsPerConnection = 4
)

// Config holds the parameters of New.
type Config struct {
	Handler http.Handler
	// TLS is nil for plain HTTP. It must not be used elsewhere: New changes it.
	TLS *tls.Config
	// WatchCertificate, if set, closes socket once the client's certificate is no longer valid, unless stop is called first.
	WatchCertificate func(state tls.ConnectionState, socket io.Closer) (stop func())
	// NodeProtocols maps ALPN names to functions that serve a node's connection without HTTP.
	NodeProtocols map[string]func(*tls.Conn, pki.Identity)
	// MaxConnectionCount bounds the connections of all clients but nodes. It is at least 2.
	MaxConnectionCount int
	// ExtraPendingCount further connections may wait for their handshake. Each costs only a descriptor.
	ExtraPendingCount int
	// GetQueueDelay, IsQueueDelayUnknown, IsLagging and HasBacklog are those of poller.Interactive.
	GetQueueDelay                              func() time.Duration
	IsQueueDelayUnknown, IsLagging, HasBacklog func() bool
	// ReportLoad is that of poller.Config.
	ReportLoad func(poller.Load)
	// StallTimeout replaces netconn.StallTimeout if it is not 0. It also closes idle connections.
	StallTimeout time.Duration
	Logger       *slog.Logger
}

// Server serves one listener.
type Server struct {
	config  Config
	handler http.Handler
	// Each serves the connections that sessions pass to net/http, without or with a verified certificate.
	anonymous, authenticated streamServer
	// streamOwners has a key for each *connection that net/http serves.
	streamOwners sync.Map
	// evicting is locked for admission.EvictionInterval after a search of them.
	evicting sync.Mutex
	// lifetime ends at Close.
	lifetime context.Context
	stop     context.CancelFunc
	// serving is locked while ServeListener runs.
	serving sync.Mutex
	// callCount is the number of calls in progress, other than those of nodes.
	callCount atomic.Int64
}

type streamServer struct {
	*http.Server
	listener streamListener
}

// New returns a server that is not yet serving.
func New(config Config) *Server {
	config.StallTimeout = cmp.Or(config.StallTimeout, netconn.StallTimeout)
	s := &Server{config: config, handler: trackCalls(config.Handler)}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.anonymous = s.newStreamServer(anonymousFrameBytes, anonymousWindowBytes)
	s.authenticated = s.newStreamServer(credentialWindowBytes, credentialWindowBytes)
	if config.TLS != nil {
		config.TLS.NextProtos = append(slices.Collect(maps.Keys(config.NodeProtocols)), "h2", http1ALPN)
	}
	return s
}

func (s *Server) newStreamServer(frameBytes, windowBytes int) streamServer {
	server := &http.Server{
		Handler: s.handler, Protocols: new(http.Protocols), MaxHeaderBytes: maxHeaderBytes,
		TLSNextProto: make(map[string]func(*http.Server, *tls.Conn, http.Handler)),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, getConnection(conn))
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateActive {
				getConnection(conn).socket.GetProgress().Restart()
			}
		},
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 1024, MaxReadFrameSize: frameBytes,
			// A call that waits for memory leaves its body unread. The connection's
			// window is larger than a stream's, so that other calls still proceed.
			MaxReceiveBufferPerStream: windowBytes, MaxReceiveBufferPerConnection: streamWindowsPerConnection*windowBytes - 1,
		},
		// Any client can cause protocol errors, so they are not worth a warning.
		ErrorLog: slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(s.config.TLS != nil)
	for name, serve := range s.config.NodeProtocols {
		server.TLSNextProto[name] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			if c := getConnection(conn); c.rank == poller.Node {
				identity, _ := pki.GetPeerIdentity(new(conn.ConnectionState()))
				c.addProcessingCalls(1)
				serve(conn, identity)
			}
		}
	}
	return streamServer{server, streamListener{make(chan net.Conn), make(chan struct{})}}
}

// ServeListener serves a TCP listener until Shutdown or Close, and closes it.
func (s *Server) ServeListener(listener net.Listener) error {
	tcp := listener.(*net.TCPListener)
	_ = netconn.LimitUnsentBytes(netconn.GetDescriptor(tcp), maxUnsentBytes) // Without it the kernel's larger limit applies.
	s.serving.Lock()
	defer s.serving.Unlock()
	for _, server := range []streamServer{s.anonymous, s.authenticated} {
		defer server.Close()
		go func() { _ = server.Serve(server.listener) }() // It ends with ErrServerClosed.
	}
	pendingCount := max(1, s.config.MaxConnectionCount/pendingDivisor)
	interactive := &poller.Interactive{
		MaxPendingCount: pendingCount + s.config.ExtraPendingCount, GetQueueDelay: s.config.GetQueueDelay, IsLagging: s.config.IsLagging, HasBacklog: s.config.HasBacklog,
		IsQueueDelayUnknown: s.config.IsQueueDelayUnknown,
		ClaimsPriority: func(clientHello []byte) bool {
			return s.config.TLS != nil && (bytes.Contains(clientHello, []byte(protocol.CredentialALPN)) || bytes.Contains(clientHello, []byte(protocol.ProbeALPN)))
		},
	}
	if s.config.TLS != nil {
		interactive.GetClass, interactive.FormatRefusal, interactive.FormatQueueNotice = classifyHandshake, protocol.FormatOverloadNotice, protocol.FormatQueueNotice
	}
	return poller.ServeListener(s.lifetime, tcp, poller.Config{
		NewSession: s.newSession, MaxConnectionCount: s.config.MaxConnectionCount - pendingCount,
		StallTimeout: s.config.StallTimeout, IdleTimeout: s.config.StallTimeout, ReportLoad: s.config.ReportLoad, Interactive: interactive,
	})
}

// classifyHandshake ranks a client that names no purpose above reads, because it may be an earlier library's revocation.
func classifyHandshake(clientHello []byte) admission.Class {
	switch {
	case bytes.Contains(clientHello, []byte(protocol.RevocationALPN)):
		return admission.Revocation
	case bytes.Contains(clientHello, []byte(protocol.ReadALPN)):
		return admission.Read
	}
	return admission.ConsentWrite
}

// Shutdown lets responses reach their sockets for at most timeout, and then closes the listener and every connection.
func (s *Server) Shutdown(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for err := errors.Join(s.anonymous.Shutdown(ctx), s.authenticated.Shutdown(ctx)); err == nil && s.callCount.Load() > 0; {
		err = timeutil.Sleep(ctx, pausePollInterval)
	}
	_ = s.Close()
}

// Close closes the listener and every connection, and waits until ServeListener has returned.
func (s *Server) Close() error {
	s.stop()
	s.serving.Lock()
	defer s.serving.Unlock()
	return errors.Join(s.anonymous.Close(), s.authenticated.Close())
}

func (s *Server) hasTooManyCalls() bool {
	return s.callCount.Load() >= int64(s.config.MaxConnectionCount)
}

// evictStalledCalls closes the stalled connections whose calls count toward hasTooManyCalls.
func (s *Server) evictStalledCalls() {
	if !s.evicting.TryLock() {
		return
	}
	time.AfterFunc(admission.EvictionInterval, s.evicting.Unlock)
	for owner := range s.streamOwners.Range {
		if c := owner.(*connection); c.callCount.Load() > 0 {
			c.socket.EvictIfStalled()
		}
	}
}
