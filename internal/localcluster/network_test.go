package localcluster

import (
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
)

var (
	clientToServer = direction{"client", "server"}
	serverToClient = direction{"server", "client"}
)

// proxiedLink is a proxy in front of a listener.
type proxiedLink struct {
	*network
	listener     net.Listener
	proxyAddress string
}

func newProxiedLink(t *testing.T) *proxiedLink {
	return startProxiedLink(t, newNetwork(), clientToServer)
}

func startProxiedLink(t *testing.T, n *network, path direction) *proxiedLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	link := &proxiedLink{network: n, listener: listener}
	t.Cleanup(link.closeProxies)
	link.proxyAddress, err = link.startProxy(path, listener.Addr().String())
	require.NoError(t, err)
	return link
}

func (l *proxiedLink) dialProxy(t *testing.T) net.Conn {
	client, err := net.Dial("tcp", l.proxyAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (l *proxiedLink) acceptConnection(t *testing.T) net.Conn {
	server, err := l.listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	return server
}

func sendText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func requireText(t *testing.T, connection net.Conn, expected string) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(testTimeout)))
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(connection, actual)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
}

func requireReadError(t *testing.T, connection net.Conn, timeout time.Duration, expected error) {
	t.Helper()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(timeout)))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, expected)
}

func requireStall(t *testing.T, connection net.Conn) {
	t.Helper()
	requireReadError(t, connection, 100*time.Millisecond, os.ErrDeadlineExceeded)
}

func TestOneWayBlockStallsUntilEveryFaultIsHealed(t *testing.T) {
	link := newProxiedLink(t)
	client, server := link.dialProxy(t), link.acceptConnection(t)
	for path, ends := range map[direction][2]net.Conn{clientToServer: {client, server}, serverToClient: {server, client}} {
		sender, receiver := ends[0], ends[1]
		healFirst, healSecond := link.blockDirections([]direction{path}), link.blockDirections([]direction{path})
		sendText(t, sender, "backlog")
		sendText(t, receiver, "reverse")
		requireText(t, sender, "reverse")
		healFirst()
		healFirst()
		requireStall(t, receiver)
		healSecond()
		requireText(t, receiver, "backlog")
	}
}

func TestBlockHidesCloseAndRefusal(t *testing.T) {
	link := newProxiedLink(t)
	established, server := link.dialProxy(t), link.acceptConnection(t)
	heal := link.blockDirections([]direction{serverToClient})
	sendText(t, server, "last")
	require.NoError(t, server.Close())
	require.NoError(t, link.listener.Close())
	refused := link.dialProxy(t)
	requireStall(t, established)
	requireStall(t, refused)
	heal()
	requireText(t, established, "last")
	requireReadError(t, established, testTimeout, io.EOF)
	requireReadError(t, refused, testTimeout, io.EOF)
}

func TestConnectionAbandonedDuringABlockNeverArrives(t *testing.T) {
	link := newProxiedLink(t)
	heal := link.blockDirections([]direction{clientToServer})
	abandoned := link.dialProxy(t)
	sendText(t, abandoned, "abandoned")
	require.NoError(t, abandoned.(*net.TCPConn).CloseWrite())
	requireReadError(t, abandoned, testTimeout, io.EOF)
	sendText(t, link.dialProxy(t), "still open")
	heal()
	requireText(t, link.acceptConnection(t), "still open")
}

func TestDelayPreservesAStreamLargerThanTheQueue(t *testing.T) {
	const delay = 50 * time.Millisecond
	link := newProxiedLink(t)
	link.delayNs.Store(int64(delay))
	client, server := link.dialProxy(t), link.acceptConnection(t)
	start := time.Now()
	sendText(t, client, "ping")
	requireText(t, server, "ping")
	sendText(t, server, "pong")
	requireText(t, client, "pong")
	require.GreaterOrEqual(t, time.Since(start), 2*delay)

	stream := make([]byte, minQueuedSegments*slowlink.SendBufferBytes+1)
	rand.Read(stream)
	go func() { _, _ = client.Write(stream) }()
	requireText(t, server, string(stream))
}

func TestIsolateSeparatesAGroupFromOtherNodesButNotFromClients(t *testing.T) {
	options := newMockOptions(t, "")
	options.AggregatorCount, options.Proxies = 2, true
	c := startCluster(t, options)
	dialPeer := func(from, to string) int {
		target, err := c.findNode(to)
		require.NoError(t, err)
		return callNode(t, c, from, "/dial?role="+string(target.role)+"&address="+target.peerAddress)
	}
	heal, err := c.IsolateNodes("ledger-0", "aggregator-0")
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, dialPeer("aggregator-0", "ledger-0"))
	require.Equal(t, http.StatusBadGateway, dialPeer("aggregator-0", "aggregator-1"))
	require.Equal(t, http.StatusBadGateway, dialPeer("aggregator-1", "ledger-0"))
	heal()
	require.Equal(t, http.StatusOK, dialPeer("aggregator-1", "ledger-0"))

	_, err = c.BlockTraffic([]string{"ledger-0"}, []string{"ledger-9"})
	require.ErrorContains(t, err, `node "ledger-9" is unknown`)
	_, err = c.IsolateNodes(c.ListNodes("")...)
	require.ErrorContains(t, err, "separates no pair")
	require.Error(t, c.SetDelay(-time.Second))
}

func TestNetworkFaultsRequireProxies(t *testing.T) {
	c := startCluster(t, newMockOptions(t, ""))
	_, err := c.IsolateNodes("ledger-0")
	require.ErrorIs(t, err, errNoProxies)
	require.ErrorIs(t, c.SetDelay(time.Millisecond), errNoProxies)
}
