package acceptance

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// newClientHello returns a record that lists X25519MLKEM768 and P-256, and has a key share only for P-256.
func newClientHello(t *testing.T) []byte {
	client, server := net.Pipe()
	defer server.Close()
	go func() {
		_ = tls.Client(client, &tls.Config{ServerName: protocol.LedgerServerName, CurvePreferences: []tls.CurveID{tls.CurveP256, tls.CurveP384}}).Handshake()
	}()
	hello := make([]byte, 4096)
	size, err := server.Read(hello)
	require.NoError(t, err)
	groups := []byte{0, 4, 0, 23, 0, 24}
	require.True(t, bytes.Contains(hello, groups))
	return bytes.Replace(hello[:size], groups, []byte{0, 4, 0x11, 0xec, 0, 23}, 1)
}

func TestServersAcceptTheKeyShareThatAClientSends(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	roots, err := e.Description.NewCertPool()
	require.NoError(t, err)
	for name, server := range map[string]protocol.Server{
		protocol.LedgerServerName: e.Description.Ledgers[0], protocol.AggregatorServerName: e.Description.Aggregators[0],
	} {
		conn, err := net.Dial("tcp", server.Address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = conn.Write(newClientHello(t))
		require.NoError(t, err)
		// The record and message headers and the version precede the random.
		reply, retryRandom := make([]byte, 11+32), sha256.Sum256([]byte("HelloRetryRequest"))
		_, err = io.ReadFull(conn, reply)
		require.NoError(t, err)
		require.Equal(t, []byte{22, 2}, []byte{reply[0], reply[5]}, "expected a ServerHello")
		require.NotEqual(t, retryRandom[:], reply[11:], name)

		hybrid, err := tls.Dial("tcp", server.Address, &tls.Config{RootCAs: roots, ServerName: name})
		require.NoError(t, err)
		require.Equal(t, tls.X25519MLKEM768, hybrid.ConnectionState().CurveID)
		require.NoError(t, hybrid.Close())
	}
}
