package node_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestPeerClientBoundsTheBytesAheadOfAPing(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1)
	serveIdentity(t, cluster.Ledgers[0])
	transport := cluster.Aggregators[0].NewPeerClient(pki.RoleLedger).Transport.(*http.Transport)
	connection, err := transport.DialTLSContext(t.Context(), "tcp", cluster.Ledgers[0].Address)
	require.NoError(t, err)
	defer connection.Close()
	byteCount, err := unix.GetsockoptInt(netconn.FindDescriptor(connection), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
	require.NoError(t, err)
	require.Equal(t, 32<<10, byteCount)
}
