package generator

import (
	"io"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestDialerCountsExhaustionAndReleasesConnectionsThatTheServerClosed(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	d, err := newDialer(&protocol.Cluster{Aggregators: []protocol.Server{{Address: address}}})
	require.NoError(t, err)
	d.deviceConnections.maxCount = 1

	conn, err := d.dialAsDevice(t.Context(), "tcp", address)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	_, err = io.WriteString(accepted, "reply")
	require.NoError(t, err)
	require.NoError(t, accepted.Close())
	d.deviceConnections.releaseClosedConnections()
	_, err = d.dialAsDevice(t.Context(), "tcp", address)
	require.ErrorIs(t, err, syscall.EMFILE, "the first connection has unread bytes")

	reply, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Equal(t, "reply", string(reply))
	d.deviceConnections.releaseClosedConnections()
	conn, err = d.dialAsDevice(t.Context(), "tcp", address)
	require.NoError(t, err)
	_, err = io.WriteString(conn, "request")
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	require.EqualValues(t, len("reply")+len("request"), d.deviceConnections.byteCount.Load())
	require.Equal(t, []uint64{2, 1}, []uint64{d.deviceConnectionCount.Load(), d.exhaustedCount.Load()})
}
