package tlspsk

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

// dialEchoServer returns the client's result of TakeOver, after it has carried data both ways.
func dialEchoServer(t *testing.T, isServerEnabled, isClientEnabled bool) net.Conn {
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{NextProtos: []string{"echo"}, MinVersion: tls.VersionTLS13}
	server.Config.TLSNextProto = map[string]func(*http.Server, *tls.Conn, http.Handler){"echo": func(_ *http.Server, connection *tls.Conn, _ http.Handler) {
		if conn, err := TakeOver(connection, connection.NetConn(), true, isServerEnabled); err == nil {
			_, _ = io.Copy(conn, conn)
		}
	}}
	server.StartTLS()
	defer server.Close()
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	// The cache makes the server send a session ticket before its byte.
	config.NextProtos, config.ClientSessionCache = []string{"echo"}, tls.NewLRUClientSessionCache(1)
	connection, err := tls.Dial("tcp", server.Listener.Addr().String(), config)
	require.NoError(t, err)
	conn, err := TakeOver(connection, &netconn.Coalescing{Conn: connection.NetConn()}, false, isClientEnabled)
	require.NoError(t, err)
	defer conn.Close()
	sent, received := make([]byte, 40_000), make([]byte, 40_000)
	rand.Read(sent)
	_, err = conn.Write(sent)
	require.NoError(t, err)
	_, err = io.ReadFull(conn, received)
	require.NoError(t, err)
	require.Equal(t, sent, received)
	return conn
}

func TestTakeOverUsesADifferentKeyForEachConnectionAndDirection(t *testing.T) {
	first, second := dialEchoServer(t, true, true).(*Conn), dialEchoServer(t, true, true).(*Conn)
	require.Len(t, map[secret]bool{first.inbound.secret: true, first.outbound.secret: true, second.inbound.secret: true, second.outbound.secret: true}, 4)
}

func TestEitherPeerCanKeepTheRecordsOfTheStandardLibrary(t *testing.T) {
	require.IsType(t, standardConn{}, dialEchoServer(t, true, false))
	require.IsType(t, standardConn{}, dialEchoServer(t, false, true))
}

// TestReadOfAnySizeReturnsOnlyApplicationData covers the records that are decrypted into the caller's buffer.
func TestReadOfAnySizeReturnsOnlyApplicationData(t *testing.T) {
	data := bytes.Repeat([]byte{1, 0, recordApplicationData}, 30)
	for readSize := 1; readSize < 150; readSize++ {
		p := establishPair(t)
		requireWrite(t, p.client, string(data))
		// Its content type is the last byte before the padding.
		p.toServer.Write(p.client.outbound.appendRecord(nil, 0, slices.Concat(data, []byte{recordApplicationData}, make([]byte, 40))))
		require.NoError(t, p.client.writeRecords(recordHandshake, keyUpdate))
		p.client.outbound.updateKey()
		requireWrite(t, p.client, string(data))
		require.NoError(t, p.client.CloseWrite())
		var received bytes.Buffer
		_, err := io.CopyBuffer(struct{ io.Writer }{&received}, p.server, make([]byte, readSize))
		require.NoError(t, err)
		require.Equal(t, bytes.Repeat(data, 3), received.Bytes(), "read size %d", readSize)
	}
}
