package client_test

import (
	"context"
	"errors"
	"io"
	"log"
	"net"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/tlsmessage"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// statementNetwork has servers that only present a statement.
type statementNetwork struct {
	t         *testing.T
	shipped   *protocol.Cluster
	root      *pki.Root
	directory string
	// targets maps an address of a description to that of its listener.
	targets sync.Map
}

func newStatementNetwork(t *testing.T) *statementNetwork {
	nodes := nodetest.NewCluster(t, 1, 1)
	return &statementNetwork{t: t, shipped: nodes.Description, root: mustSucceed(pki.LoadRoot(provision.GetRootPath(nodes.Directory))), directory: t.TempDir()}
}

// describeSuccessor returns a cluster whose servers are all at host.
func describeSuccessor(previous *protocol.Cluster, host string, discardedIDs ...protocol.ClusterID) *protocol.Cluster {
	next := *previous
	next.ID, next.PreviousIDs = protocol.NewID(), slices.Concat(previous.PreviousIDs, []protocol.ClusterID{previous.ID}, discardedIDs)
	next.Ledgers, next.Aggregators = []protocol.Server{{Name: "ledger-0", Address: host + ":1"}}, []protocol.Server{{Name: "aggregator-0", Address: host + ":2"}}
	return &next
}

// serveStatement makes the aggregator of host the only server, with a new statement of cluster.
func (n *statementNetwork) serveStatement(host, cluster *protocol.Cluster) {
	certificate := mustSucceed(tlsmessage.NewCertificate(mustSucceed(n.root.SignStatement(cluster))))
	server := httptest.NewUnstartedServer(nil)
	server.TLS, server.Config.ErrorLog = tlsmessage.NewServerConfig(certificate, func([]byte) {}), log.New(io.Discard, "", 0)
	server.StartTLS()
	n.t.Cleanup(server.Close)
	n.targets.Clear()
	n.targets.Store(host.Aggregators[0].Address, server.Listener.Addr().String())
}

func (n *statementNetwork) startClient() *client.Client {
	c := mustSucceed(client.New(n.shipped, client.Options{StateDirectory: n.directory, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		target, isServing := n.targets.Load(address)
		if !isServing {
			return nil, errors.New("connection refused")
		}
		return new(net.Dialer).DialContext(ctx, network, target.(string))
	}}))
	n.t.Cleanup(c.Close)
	return c
}

// followStatement requires that a ledger call of a new process finds the statement of cluster at the aggregator of host.
func (n *statementNetwork) followStatement(host, cluster *protocol.Cluster) {
	n.serveStatement(host, cluster)
	c := n.startClient()
	_, replaced := c.WatchCluster()
	ctx, cancel := context.WithTimeout(n.t.Context(), time.Minute)
	defer cancel()
	go func() {
		select {
		case <-replaced:
			cancel()
		case <-ctx.Done():
		}
	}()
	_, err := c.GetStudy(ctx, mockStudy)
	require.ErrorIs(n.t, err, context.Canceled)
	require.Equal(n.t, cluster.Sequence, c.Cluster().Sequence)
}

func TestClientLeavesADiscardedRestoreThroughAnEarlierAddress(t *testing.T) {
	t.Parallel()
	n := newStatementNetwork(t)
	first := describeSuccessor(n.shipped, "first")
	n.followStatement(n.shipped, first)
	discarded := describeSuccessor(first, "mistyped")
	n.followStatement(first, discarded)
	n.followStatement(first, describeSuccessor(first, "first", discarded.ID))
}

func TestClientRemembersARestoreThatNoLaterStatementNames(t *testing.T) {
	t.Parallel()
	n := newStatementNetwork(t)
	abandoned, second := describeSuccessor(n.shipped, "abandoned"), describeSuccessor(n.shipped, "second")
	n.followStatement(n.shipped, abandoned)
	second.Sequence = abandoned.Sequence
	n.followStatement(abandoned, second)
	expectedIDs := []protocol.ClusterID{n.shipped.ID, abandoned.ID}
	running := n.startClient()
	require.Equal(t, expectedIDs, running.Cluster().PreviousIDs)

	n.serveStatement(second, second)
	require.NoError(t, running.RefreshCluster(t.Context()))
	require.Equal(t, second.Sequence, running.Cluster().Sequence)
	require.Equal(t, expectedIDs, running.Cluster().PreviousIDs)
	n.followStatement(second, describeSuccessor(second, "third"))
	require.Equal(t, append(expectedIDs, second.ID), n.startClient().Cluster().PreviousIDs)
}
