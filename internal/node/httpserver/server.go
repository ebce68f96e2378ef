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
	// ExtraPendingCount further connections may wait for their handshake. Each costs only a descriptor.
	ExtraPendingCount int
	// GetQueueDelay is that of poller.Interactive.
	GetQueueDelay func() time.Duration
	// ReportLoad is that of poller.Config.
	ReportLoad func(poller.Load)
	// StallTimeout replaces netconn.StallTimeout if it is not 0. It also closes idle connections.
	StallTimeout time.Duration
	Logger       *slog.Logger
}

// Server serves one listener.
type Server struct {
	config  Config
	http    *http.Server
	streams streamListener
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

// New returns a server that is not yet serving.
func New(config Config) *Server {
	config.StallTimeout = cmp.Or(config.StallTimeout, netconn.StallTimeout)
	s := &Server{config: config, streams: streamListener{make(chan net.Conn), make(chan struct{})}, http: &http.Server{
		Handler: trackCalls(config.Handler), Protocols: new(http.Protocols), MaxHeaderBytes: maxHeaderBytes,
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
			MaxConcurrentStreams: 1024,
			// A call that waits for a slot leaves its body unread. The connection's
			// window is larger than a stream's, so that other calls still proceed.
			MaxReceiveBufferPerStream: 1 << 20, MaxReceiveBufferPerConnection: 4<<20 - 1,
		},
		// Any client can cause protocol errors, so they are not worth a warning.
		ErrorLog: slog.NewLogLogger(config.Logger.Handler(), slog.LevelDebug),
	}}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.http.Protocols.SetHTTP1(true)
	if config.TLS == nil {
		return s
	}
	s.http.Protocols.SetHTTP2(true)
	config.TLS.NextProtos = append(slices.Collect(maps.Keys(config.NodeProtocols)), "h2", http1ALPN)
	for name, serve := range config.NodeProtocols {
		s.http.TLSNextProto[name] = func(_ *http.Server, conn *tls.Conn, _ http.Handler) {
			if c := getConnection(conn); c.isNode {
				identity, _ := pki.GetPeerIdentity(new(conn.ConnectionState()))
				c.addProcessingCalls(1)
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
	s.serving.Lock()
	defer s.serving.Unlock()
	defer s.http.Close()
	go func() { _ = s.http.Serve(s.streams) }() // It ends with ErrServerClosed.
	pendingCount := max(1, s.config.MaxConnectionCount/pendingDivisor)
	return poller.ServeListener(s.lifetime, tcp, poller.Config{
		NewSession: s.newSession, MaxConnectionCount: s.config.MaxConnectionCount - pendingCount,
		StallTimeout: s.config.StallTimeout, IdleTimeout: s.config.StallTimeout, ReportLoad: s.config.ReportLoad,
		Interactive: &poller.Interactive{
			MaxPendingCount: pendingCount + s.config.ExtraPendingCount, GetQueueDelay: s.config.GetQueueDelay,
			ClaimsPriority: func(clientHello []byte) bool {
				return s.config.TLS != nil && bytes.Contains(clientHello, []byte(protocol.CredentialALPN))
			},
		},
	})
}

// Shutdown lets responses reach their sockets for at most timeout, and then closes the listener and every connection.
func (s *Server) Shutdown(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	for err := s.http.Shutdown(ctx); err == nil && s.callCount.Load() > 0; {
		err = timeutil.Sleep(ctx, pausePollInterval)
	}
	_ = s.Close()
}

// Close closes the listener and every connection, and waits until ServeListener has returned.
func (s *Server) Close() error {
	s.stop()
	s.serving.Lock()
	defer s.serving.Unlock()
	return s.http.Close()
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
