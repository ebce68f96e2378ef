package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// trustState holds the node's secrets and the names of the revoked nodes.
type trustState struct {
	// directory is the node directory.
	directory    string
	applyMutex   sync.Mutex
	secrets      atomic.Pointer[Secrets]
	revokedNames atomic.Pointer[[]string]
	// lifetimes maps a node's name to its *peerLifetime.
	lifetimes sync.Map
	expiry    expiryState
}

// peerLifetime ends when its node is revoked, or its certificate authority retired.
type peerLifetime struct {
	context.Context
	cancel context.CancelFunc
}

func newPeerLifetime() *peerLifetime {
	ctx, cancel := context.WithCancel(context.Background())
	return &peerLifetime{ctx, cancel}
}

func (t *trustState) getLifetime(name string) *peerLifetime {
	lifetime, exists := t.lifetimes.Load(name)
	if !exists {
		lifetime, _ = t.lifetimes.LoadOrStore(name, newPeerLifetime())
	}
	return lifetime.(*peerLifetime)
}

// revokeNodes must not be called concurrently.
func (t *trustState) revokeNodes(names []string) {
	if known := t.revokedNames.Load(); known != nil {
		names = mergeNames(*known, names)
	}
	t.revokedNames.Store(&names)
	for _, name := range names {
		t.getLifetime(name).cancel()
	}
}

func mergeNames(first, second []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

// verifyPeer is a tls.Config.VerifyConnection. A certificate needs a full handshake: with a stolen ticket key,
// a session could name any certificate, and its connection would outlast the revocation of the node that held the key.
func (c *Config) verifyPeer(state tls.ConnectionState) error {
	if state.DidResume && len(state.PeerCertificates) > 0 {
		return errors.New("a session with a certificate cannot be resumed")
	}
	if len(state.VerifiedChains) > 0 && c.statements.current.Load().findIssuerLifetime(state) == nil {
		return errors.New("the certificate's authority is not trusted for its role")
	}
	if err := c.trust.expiry.checkCertificate(state); err != nil {
		return err
	}
	return protocol.CheckNodeCertificate(state.PeerCertificates, *c.trust.revokedNames.Load())
}

// WatchRevocation calls end in its own goroutine once the node peer is revoked, unless stop is called first.
func (c *Config) WatchRevocation(peer pki.Identity, end func()) (stop func()) {
	stopWaiting := context.AfterFunc(c.trust.getLifetime(peer.Name).Context, end)
	return func() { stopWaiting() }
}

// RefuseRevokedNodes aborts the calls and streams of a revoked node on connections that it opened before.
func (c *Config) RefuseRevokedNodes(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		peer, _ := pki.GetPeerIdentity(request.TLS)
		if peer.Role.GetServerName() == "" {
			next.ServeHTTP(writer, request)
			return
		}
		lifetime := c.trust.getLifetime(peer.Name)
		if lifetime.Err() == nil {
			ctx, cancel := context.WithCancel(request.Context())
			defer cancel()
			defer c.WatchRevocation(peer, cancel)()
			next.ServeHTTP(writer, request.WithContext(ctx))
		}
		if lifetime.Err() != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

// revocableSocket stops waiting for its peer's revocation when it is closed.
type revocableSocket struct {
	net.Conn
	stopWatching func()
}

func (s *revocableSocket) NetConn() net.Conn { return s.Conn }

func (s *revocableSocket) Close() error {
	s.stopWatching()
	return s.Conn.Close()
}
