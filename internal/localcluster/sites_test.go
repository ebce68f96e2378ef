package localcluster

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// newSiteNetwork has the node "server" at the site "south", and two nodes at the site "north".
func newSiteNetwork(roundTrip time.Duration, megabitsPerSecond float64) *network {
	n := newNetwork()
	n.connectSites(map[string]string{"client": "north", "neighbor": "north", "server": "south"},
		[]workload.SiteLink{{Sites: []string{"south", "north"}, RoundTripMs: float64(roundTrip.Milliseconds()), MegabitsPerSecond: megabitsPerSecond}})
	return n
}

func connectNodes(t *testing.T, n *network, path direction) (client, server net.Conn) {
	link := startProxiedLink(t, n, path)
	return link.dialProxy(t), link.acceptConnection(t)
}

func exchangeMessages(t *testing.T, client, server net.Conn) {
	sendText(t, client, "ping")
	requireText(t, server, "ping")
	sendText(t, server, "pong")
	requireText(t, client, "pong")
}

func TestSiteLinkDelaysTheHandshakeAndEachMessage(t *testing.T) {
	t.Parallel()
	const roundTrip = 200 * time.Millisecond
	start := time.Now()
	client, server := connectNodes(t, newSiteNetwork(roundTrip, 100), clientToServer)
	exchangeMessages(t, client, server)
	require.GreaterOrEqual(t, time.Since(start), 2*roundTrip)
	start = time.Now()
	exchangeMessages(t, client, server)
	require.GreaterOrEqual(t, time.Since(start), roundTrip)
}

func TestNodesOfOneSiteBypassTheSiteLink(t *testing.T) {
	t.Parallel()
	c := &Cluster{network: newSiteNetwork(4*testTimeout, 0.001)}
	client, neighbor := connectNodes(t, c.network, direction{"client", "neighbor"})
	exchangeMessages(t, client, neighbor)
	require.Zero(t, c.CountLinkBytes("north", "south")+c.CountLinkBytes("south", "north"))
}

func TestNodesShareTheBitRateOfASiteLink(t *testing.T) {
	t.Parallel()
	c := &Cluster{network: newSiteNetwork(0, 8)}
	firstSender, firstReceiver := connectNodes(t, c.network, clientToServer)
	secondReceiver, secondSender := connectNodes(t, c.network, direction{"server", "neighbor"})
	payload, start := strings.Repeat("x", 250_000), time.Now()
	for _, sender := range []net.Conn{firstSender, secondSender} {
		go func() { _, _ = io.WriteString(sender, payload) }()
	}
	requireText(t, firstReceiver, payload)
	requireText(t, secondReceiver, payload)
	require.GreaterOrEqual(t, time.Since(start), 499*time.Millisecond)
	c.network.closeProxies()
	require.EqualValues(t, 2*len(payload), c.CountLinkBytes("north", "south"))
	require.Zero(t, c.CountLinkBytes("south", "north"))
}

func TestBacklogOfASiteLinkDoesNotDelayTheOppositeDirection(t *testing.T) {
	t.Parallel()
	client, server := connectNodes(t, newSiteNetwork(0, 0.00004), clientToServer)
	sendText(t, client, strings.Repeat("x", 1400)) // 280 s at 5 bytes per second.
	requireStall(t, server)
	sendText(t, server, "y")
	requireText(t, client, "y")
}
