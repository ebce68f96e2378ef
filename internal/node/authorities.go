package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// authoritySet is what a node trusts after one statement. It is immutable.
type authoritySet struct {
	cluster *protocol.Cluster
	// clientRoots adds the staff authorities to nodeRoots.
	nodeRoots, clientRoots *x509.CertPool
	// The keys of both maps are DER certificates. lifetimes includes the staff authorities.
	lifetimes   map[string]*peerLifetime
	issuesNodes map[string]bool
}

// newAuthoritySet keeps the lifetimes of the authorities that previous has too.
func newAuthoritySet(cluster *protocol.Cluster, previous map[string]*peerLifetime) (*authoritySet, error) {
	nodeAuthorities, err := cluster.ParseAuthorities()
	if err != nil {
		return nil, err
	}
	authorities, err := (&protocol.Cluster{CACertificate: cluster.CACertificate + "\n" + cluster.StaffCACertificates}).ParseAuthorities()
	if err != nil {
		return nil, fmt.Errorf("staff_ca_certificates: %w", err)
	}
	set := &authoritySet{cluster, x509.NewCertPool(), x509.NewCertPool(), map[string]*peerLifetime{}, map[string]bool{}}
	for index, authority := range authorities {
		key := string(authority.Raw)
		set.clientRoots.AddCert(authority)
		set.lifetimes[key] = cmp.Or(previous[key], newPeerLifetime())
		if index < len(nodeAuthorities) {
			set.nodeRoots.AddCert(authority)
			set.issuesNodes[key] = true
		}
	}
	return set, nil
}

// findIssuerLifetime returns nil unless the set trusts the issuer of a verified peer for the peer's role.
func (s *authoritySet) findIssuerLifetime(state tls.ConnectionState) *peerLifetime {
	chain := state.VerifiedChains[0]
	issuer := chain[len(chain)-1].Raw
	if identity, _ := pki.ParseIdentity(chain[0]); !s.issuesNodes[string(issuer)] && !slices.Contains(pki.ClientRoles, identity.Role) {
		return nil
	}
	return s.lifetimes[string(issuer)]
}

// GetCluster returns Cluster with the latest statement of the same cluster ID applied. The caller must not modify it.
func (c *Config) GetCluster() *protocol.Cluster { return c.statements.current.Load().cluster }

// useCurrentAuthorities makes each handshake use a copy of config with the authorities of that moment.
func (c *Config) useCurrentAuthorities(config *tls.Config) {
	type derivedConfig struct {
		*tls.Config
		authorities *authoritySet
	}
	var cached atomic.Pointer[derivedConfig]
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == protocol.StatementServerName {
			return c.statements.serverTLS.Load(), nil
		}
		derived, authorities := cached.Load(), c.statements.current.Load()
		if derived == nil || derived.authorities != authorities {
			derived = &derivedConfig{config.Clone(), authorities}
			derived.ClientCAs = authorities.clientRoots
			netconn.AcceptOfferedKeyShare(derived.Config)
			cached.Store(derived)
		}
		classical, err := derived.GetConfigForClient(hello)
		return cmp.Or(classical, derived.Config), err
	}
}

// WatchCertificate closes socket when the peer's certificate expires or its authority is retired, unless stop is called first.
func (c *Config) WatchCertificate(state tls.ConnectionState, socket io.Closer) (stop func()) {
	if len(state.VerifiedChains) == 0 {
		return func() {}
	}
	lifetime := c.statements.current.Load().findIssuerLifetime(state)
	if lifetime == nil {
		_ = socket.Close()
		return func() {}
	}
	stopWaiting, stopExpiryTimer := context.AfterFunc(lifetime.Context, func() { _ = socket.Close() }), c.closeAtExpiry(state, socket)
	return func() { stopWaiting(); stopExpiryTimer() }
}
