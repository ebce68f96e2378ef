package node_test

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func TestConnectionEndsWhenThePeersCertificateExpires(t *testing.T) {
	// The lifetime only has to exceed the time until the handshake.
	const lifetime, closeTimeout, alpn = 10 * time.Second, time.Minute, "test"
	cluster := nodetest.NewCluster(t, 1, 2)
	path := filepath.Join(provision.GetNodePath(cluster.Directory, "aggregator-1"), node.CredentialFileName)
	_, err := provision.RenewCredential(cluster.Directory, path, time.Now().Add(lifetime))
	require.NoError(t, err)
	valid, expiring := cluster.Aggregators[0], cluster.LoadNode(t, "aggregator-1")

	startGreeter(t, expiring)
	toExpiringServer, err := valid.DialPeer(t.Context(), pki.RoleAggregator, expiring.Address)
	require.NoError(t, err)

	listener, err := netconn.ListenTCP(t.Context(), valid.Address)
	require.NoError(t, err)
	server := httpserver.New(httpserver.Config{
		TLS: valid.NewServerTLSConfig(), WatchCertificate: valid.WatchCertificate, MaxConnectionCount: 10, Logger: slog.New(slog.DiscardHandler),
		NodeProtocols: map[string]func(*tls.Conn, pki.Identity){alpn: func(conn *tls.Conn, _ pki.Identity) { _, _ = io.Copy(io.Discard, conn) }},
	})
	go func() { _ = server.ServeListener(listener) }()
	defer server.Close()
	config := cluster.NewHTTPClient(t, "", pki.RoleAggregator).Transport.(*http.Transport).TLSClientConfig
	config.Certificates, config.NextProtos = []tls.Certificate{*expiring.GetCredential()}, []string{alpn}
	fromExpiringClient, err := tls.Dial("tcp", valid.Address, config)
	require.NoError(t, err)

	for _, conn := range []*tls.Conn{fromExpiringClient, toExpiringServer} {
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(lifetime+closeTimeout)))
		defer conn.Close()
	}
	for _, conn := range []*tls.Conn{fromExpiringClient, toExpiringServer} {
		_, err = io.ReadAll(conn)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Less(t, time.Until(expiring.GetCredential().Leaf.NotAfter), lifetime/2, "the connection ended before the expiry")
	}
}

func TestCertificateExpiresByTheMajoritysTimeAtANodeWithASlowClock(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 2)
	slow, peer := cluster.Aggregators[0], cluster.Aggregators[1]
	startGreeter(t, peer)
	dialPeer := func() (*tls.Conn, error) {
		return slow.DialPeerUntilDeadline(t.Context(), pki.RoleAggregator, peer.Address)
	}
	conn, err := dialPeer()
	require.NoError(t, err)
	defer conn.Close()

	slow.SetMajorityTime(peer.GetCredential().Leaf.NotAfter.Add(time.Second))
	_, err = conn.Write([]byte{0})
	require.ErrorIs(t, err, net.ErrClosed)
	_, err = dialPeer()
	require.ErrorContains(t, err, "by the clocks of the ledger's majority")

	slow.SetMajorityTime(time.Now())
	conn, err = dialPeer()
	require.NoError(t, err)
	defer conn.Close()
}
