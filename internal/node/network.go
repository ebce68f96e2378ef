package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// dialTimeout bounds the TCP and TLS handshakes together.
	dialTimeout = 2 * time.Second
	// A peer connection that received nothing for pingInterval sends a ping, and
	// closes unless the reply arrives within pingTimeout.
	pingInterval = 500 * time.Millisecond
	pingTimeout  = time.Second
	// aggregatorPingInterval replaces pingInterval toward aggregators. They are many, and each call to one has a short timeout.
	aggregatorPingInterval = 1500 * time.Millisecond
	// probedPingInterval exceeds the time in which a few probes a second reach 128 nodes.
	probedPingInterval = 30 * time.Second
	// idleTimeout ends the pings of a connection that carries no requests.
	idleTimeout = 90 * time.Second
	// maxQueuedBytes bounds both a frame of a timed request's body and a socket's unsent bytes. Pings and other calls wait behind those.
	maxQueuedBytes = 32 << 10
)

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,252}$`)

// ParseHost returns the host of an advertised address. It returns an error unless
// address is a host:port that another machine could dial.
func ParseHost(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil || host == "" {
		return "", fmt.Errorf("address %q is malformed, expected HOST:PORT", address)
	}
	if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
		return "", fmt.Errorf("host %q is malformed, expected a DNS name or an IP address", host)
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return "", fmt.Errorf("address %q has port %q, expected 1 to 65535", address, port)
	}
	if net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("address %q cannot be dialed: advertise a specific host, and pass the wildcard address to --listen", address)
	}
	return host, nil
}

// NewServerTLSConfig returns a new server configuration. A client certificate is optional,
// and verified if given. Any node of the role can resume the sessions of the others.
func (c *Config) NewServerTLSConfig() *tls.Config {
	config := &tls.Config{
		MinVersion:       tls.VersionTLS13,
		GetCertificate:   c.newCertificateSource(),
		ClientAuth:       tls.VerifyClientCertIfGiven,
		Time:             c.ReadClock,
		VerifyConnection: c.verifyPeer,
	}
	c.useRotatingTicketKeys(config)
	c.useCurrentAuthorities(config)
	return config
}

// DialPeer opens a mutual TLS connection to a node of the given role, through
// Routes. If alpn is not empty, the peer must select one of its protocols. The revocation or expiry of its certificate closes it.
func (c *Config) DialPeer(ctx context.Context, role pki.Role, address string, alpn ...string) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return c.DialPeerUntilDeadline(ctx, role, address, alpn...)
}

// DialPeerUntilDeadline is DialPeer with the deadline of ctx instead of dialTimeout.
func (c *Config) DialPeerUntilDeadline(ctx context.Context, role pki.Role, address string, alpn ...string) (*tls.Conn, error) {
	if role.GetServerName() == "" {
		return nil, fmt.Errorf("dial %s: role is %q, expected ledger or aggregator", address, role)
	}
	socket, err := (&net.Dialer{Control: netconn.MarkPriority}).DialContext(ctx, "tcp", cmp.Or(c.Routes[address], address))
	if err != nil {
		return nil, fmt.Errorf("dial %s at %s: %w", role, address, err)
	}
	netconn.PrioritizeNodeTraffic(netconn.GetDescriptor(socket.(*net.TCPConn)))
	offered := slices.Clip(alpn)
	if len(alpn) > 0 {
		offered = append(offered, protocol.CredentialALPN)
	}
	revocable := &revocableSocket{Conn: netconn.UseRawCalls(socket), stopWatching: func() {}}
	tlsConnection := tls.Client(revocable, &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{*c.GetCredential()},
		RootCAs:          c.statements.current.Load().nodeRoots,
		ServerName:       role.GetServerName(),
		NextProtos:       offered,
		Time:             c.ReadClock,
		VerifyConnection: c.verifyPeer,
		// Peer connections are long-lived, so small initial records only add system calls.
		DynamicRecordSizingDisabled: true,
	})
	if err := tlsConnection.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("dial %s at %s: %w", role, address, err)
	}
	if len(alpn) > 0 && tlsConnection.ConnectionState().NegotiatedProtocol == "" {
		_ = tlsConnection.Close()
		return nil, fmt.Errorf("dial %s at %s: peer selected none of the protocols %q", role, address, alpn)
	}
	state := tlsConnection.ConnectionState()
	peer, _ := pki.GetPeerIdentity(&state)
	stopRevocationWatch, stopCertificateWatch := c.WatchRevocation(peer, func() { _ = socket.Close() }), c.WatchCertificate(state, socket)
	revocable.stopWatching = func() { stopRevocationWatch(); stopCertificateWatch() }
	return tlsConnection, nil
}

// NewPeerClient returns an HTTP/2 client for nodes of the given role. Its requests
// fail within the ping interval plus pingTimeout after a peer becomes unreachable. It has
// no request timeout, because it also carries streams: callers set a deadline.
func (c *Config) NewPeerClient(role pki.Role) *http.Client {
	if role == pki.RoleAggregator {
		return c.newPeerClient(role, aggregatorPingInterval)
	}
	return c.newPeerClient(role, pingInterval)
}

// NewQuietPeerClient is NewPeerClient for a caller that has many idle connections, and closes a dead one itself or can wait.
func (c *Config) NewQuietPeerClient(role pki.Role) *http.Client {
	return c.newPeerClient(role, probedPingInterval)
}

func (c *Config) newPeerClient(role pki.Role, interval time.Duration) *http.Client {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	return &http.Client{Transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			connection, err := c.DialPeer(ctx, role, address, "h2")
			if err != nil {
				return nil, err
			}
			_ = netconn.LimitUnsentBytes(netconn.FindDescriptor(connection), maxQueuedBytes) // Without it a larger default applies.
			return connection, nil
		},
		Protocols:          protocols,
		DisableCompression: true,
		IdleConnTimeout:    idleTimeout,
		HTTP2:              &http.HTTP2Config{SendPingTimeout: interval, PingTimeout: pingTimeout},
	}}
}

// AreOnLoopback reports whether only this machine can reach servers.
func AreOnLoopback(servers []protocol.Server) bool {
	return !slices.ContainsFunc(servers, func(server protocol.Server) bool {
		address, err := netip.ParseAddrPort(server.Address)
		return err != nil || !address.Addr().IsLoopback()
	})
}
