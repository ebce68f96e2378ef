package node_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// serveIdentity answers each request with its protocol, the caller's identity and whether the session was resumed.
func serveIdentity(t *testing.T, config *node.Config) {
	listener, err := net.Listen("tcp", config.ListenAddress)
	require.NoError(t, err)
	server := &http.Server{
		TLSConfig: config.NewServerTLSConfig(),
		ErrorLog:  slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
		Handler: pki.WrapHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			identity, _ := pki.GetCallerIdentity(request.Context())
			fmt.Fprint(writer, request.Proto, " ", identity, " resumed=", request.TLS.DidResume)
		})),
	}
	go func() { _ = server.ServeTLS(listener, "", "") }()
	t.Cleanup(func() { _ = server.Close() })
}

func fetchText(client *http.Client, address string) (string, error) {
	response, err := client.Get("https://" + address)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func getTLSConfig(client *http.Client) *tls.Config {
	return client.Transport.(*http.Transport).TLSClientConfig
}

func TestPeerClientAuthenticatesThroughARouteWithWrongClocks(t *testing.T) {
	cluster := nodetest.NewCluster(t, 3, 1)
	ledger, aggregator, downLedger := cluster.Ledgers[0], cluster.Aggregators[0], cluster.Ledgers[1]
	ledger.ClockOffset, aggregator.ClockOffset = 8760*time.Hour, -8760*time.Hour
	aggregator.Routes[downLedger.Address] = ledger.Address
	serveIdentity(t, ledger)
	for _, address := range []string{ledger.Address, downLedger.Address} {
		text, err := fetchText(aggregator.NewPeerClient(pki.RoleLedger), address)
		require.NoError(t, err)
		require.Equal(t, "HTTP/2.0 aggregator/aggregator-0 resumed=false", text)
	}
}

// A replica detects a saturated link from the kernel's state of these sockets.
func TestDialPeerExposesItsSocket(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1)
	serveIdentity(t, cluster.Ledgers[0])
	conn, err := cluster.Aggregators[0].DialPeer(t.Context(), pki.RoleLedger, cluster.Ledgers[0].Address)
	require.NoError(t, err)
	defer conn.Close()
	require.Positive(t, netconn.FindDescriptor(conn))
}

func TestDialPeerRefusesTheWrongPeer(t *testing.T) {
	cluster, otherCluster := nodetest.NewCluster(t, 1, 1), nodetest.NewCluster(t, 1, 1)
	ledger, aggregator := cluster.Ledgers[0], cluster.Aggregators[0]
	serveIdentity(t, aggregator)
	var hostnameErr *tls.CertificateVerificationError
	_, err := ledger.DialPeer(t.Context(), pki.RoleLedger, aggregator.Address)
	require.ErrorAs(t, err, &hostnameErr)
	_, err = otherCluster.Ledgers[0].DialPeer(t.Context(), pki.RoleAggregator, aggregator.Address)
	require.ErrorContains(t, err, "unknown authority")
	_, err = ledger.DialPeer(t.Context(), pki.RoleAggregator, aggregator.Address, "unsupported/1")
	require.ErrorContains(t, err, "no application protocol")
	_, err = ledger.DialPeer(t.Context(), pki.RoleOperator, aggregator.Address)
	require.ErrorContains(t, err, "expected ledger or aggregator")
}

func TestServerAcceptsAnonymousClientsButNotForeignCredentialsOrTLS12(t *testing.T) {
	cluster, otherCluster := nodetest.NewCluster(t, 1, 1), nodetest.NewCluster(t, 1, 1)
	address := cluster.Ledgers[0].Address
	serveIdentity(t, cluster.Ledgers[0])
	text, err := fetchText(cluster.NewHTTPClient(t, "", pki.RoleLedger), address)
	require.NoError(t, err)
	require.Equal(t, "HTTP/2.0 / resumed=false", text)

	foreignClient := cluster.NewHTTPClient(t, "", pki.RoleLedger)
	foreignCredential := otherCluster.LoadCredential(t, pki.RoleOperator)
	getTLSConfig(foreignClient).GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &foreignCredential, nil }
	_, err = fetchText(foreignClient, address)
	require.Error(t, err)

	oldClient := cluster.NewHTTPClient(t, "", pki.RoleLedger)
	getTLSConfig(oldClient).MinVersion, getTLSConfig(oldClient).MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	_, err = fetchText(oldClient, address)
	require.ErrorContains(t, err, "protocol version")
}

func TestSessionResumesAtAnotherNodeOnlyWithoutACertificate(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 2)
	client, anonymous := cluster.NewHTTPClient(t, pki.RoleAuditor, pki.RoleAggregator), cluster.NewHTTPClient(t, "", pki.RoleAggregator)
	getTLSConfig(client).ClientSessionCache = tls.NewLRUClientSessionCache(1)
	getTLSConfig(anonymous).ClientSessionCache = tls.NewLRUClientSessionCache(1)
	for index, aggregator := range cluster.Aggregators {
		serveIdentity(t, aggregator)
		text, err := fetchText(client, aggregator.Address)
		require.NoError(t, err)
		require.Equal(t, "HTTP/2.0 auditor/auditor resumed=false", text)
		text, err = fetchText(anonymous, aggregator.Address)
		require.NoError(t, err)
		require.Contains(t, text, fmt.Sprint("resumed=", index > 0))
	}
}

// The requests have no deadline, so only the client's own timeouts can end them.
func TestPeerClientDetectsAnUnresponsivePeer(t *testing.T) {
	for name, testCase := range map[string]struct {
		completesHandshake bool
		expected           string
	}{
		"before the handshake": {false, "deadline exceeded"},
		"after the handshake":  {true, "connection lost"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := nodetest.NewCluster(t, 1, 1)
			ledger := cluster.Ledgers[0]
			listener, err := net.Listen("tcp", ledger.Address)
			require.NoError(t, err)
			defer listener.Close()
			if testCase.completesHandshake {
				config := ledger.NewServerTLSConfig()
				config.NextProtos = []string{"h2"}
				listener = tls.NewListener(listener, config)
			}
			go func() {
				if connection, err := listener.Accept(); err == nil {
					defer connection.Close()
					_, _ = io.Copy(io.Discard, connection)
				}
			}()
			_, err = fetchText(cluster.Aggregators[0].NewPeerClient(pki.RoleLedger), ledger.Address)
			require.ErrorContains(t, err, testCase.expected)
		})
	}
}

func TestSessionTicketKeysRotateAndAreSharedWithinARole(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 2)
	issuer, other := cluster.Aggregators[0], cluster.Aggregators[1]
	serveIdentity(t, issuer)
	client, cache := cluster.NewHTTPClient(t, "", pki.RoleAggregator), tls.NewLRUClientSessionCache(1)
	getTLSConfig(client).ClientSessionCache = cache
	_, err := fetchText(client, issuer.Address)
	require.NoError(t, err)
	session, _ := cache.Get(pki.RoleAggregator.GetServerName())
	ticket, _, err := session.ResumptionState()
	require.NoError(t, err)
	canDecrypt := func(config *tls.Config) bool {
		state, err := config.UnwrapSession(ticket, tls.ConnectionState{})
		require.NoError(t, err)
		return state != nil
	}
	require.False(t, canDecrypt(cluster.Ledgers[0].NewServerTLSConfig()))
	config := other.NewServerTLSConfig()
	for dayCount, expected := range map[int]bool{-3: false, -1: true, 0: true, 6: true, 8: false} {
		other.ClockOffset = time.Duration(dayCount) * 24 * time.Hour
		require.Equal(t, expected, canDecrypt(config), "after %d days", dayCount)
	}
}

// countAcceptedSockets counts this process's descriptors of connections that were accepted at address.
func countAcceptedSockets(address string) (count int) {
	const maxDescriptor = 4096
	port := int(netip.MustParseAddrPort(address).Port())
	for descriptor := range maxDescriptor {
		local, _ := syscall.Getsockname(descriptor) // It is nil for anything but a socket.
		if bound, ok := local.(*syscall.SockaddrInet4); ok && bound.Port == port {
			if _, err := syscall.Getpeername(descriptor); err == nil {
				count++
			}
		}
	}
	return count
}

func TestIdleConnectionsOnTheMetricsPortAreBounded(t *testing.T) {
	const idleCount, maxHeldCount = 400, 100
	config := nodetest.NewCluster(t, 1, 1).Ledgers[0]
	config.MetricsAddress = config.Address
	stop, err := config.StartMetricsServer(nil)
	require.NoError(t, err)
	defer stop()
	// The deadline precedes the stall timeout, so only an eviction closes a connection.
	deadline := time.Now().Add(netconn.StallTimeout * 3 / 4)
	sendText := func(text string) net.Conn {
		conn, err := net.Dial("tcp", config.MetricsAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = io.WriteString(conn, text) // The server may have closed the connection.
		return conn
	}
	var closedCount atomic.Int64
	for range idleCount {
		conn := sendText("GET /")
		go func() {
			_, _ = io.ReadAll(conn)
			closedCount.Add(1)
		}()
	}
	probe, responses := sendText("GET /healthz HTTP/1.0\r\n\r\n"), make(chan string, 1)
	go func() {
		response, _ := io.ReadAll(probe)
		responses <- string(response)
	}()
	peakHeldCount := 0
	for isDone := false; !isDone; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "%d connections were closed, and %d probes ended", closedCount.Load(), len(responses))
		isDone = len(responses) == 1 && closedCount.Load() >= idleCount-maxHeldCount
		peakHeldCount = max(peakHeldCount, countAcceptedSockets(config.MetricsAddress))
	}
	require.Contains(t, <-responses, " 200 OK")
	require.Positive(t, peakHeldCount)
	require.LessOrEqual(t, peakHeldCount, maxHeldCount)
}
