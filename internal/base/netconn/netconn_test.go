package netconn

import (
	"crypto/rand"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (client, server net.Conn) {
	listener, err := ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return UseRawCalls(client), UseRawCalls(server)
}

func TestRawCallsTransferMoreThanTheSocketBuffers(t *testing.T) {
	client, server := connectPair(t)
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		_, _ = client.Write(sent) // The reader detects a short write.
		_ = client.Close()
	}()
	received, err := io.ReadAll(server)
	require.NoError(t, err)
	require.True(t, string(sent) == string(received), "received %d of %d bytes, or different ones", len(received), len(sent))
}

func TestRawCallsReportDeadlineAndClose(t *testing.T) {
	client, _ := connectPair(t)
	require.NoError(t, client.SetReadDeadline(time.Now().Add(10*time.Millisecond)))
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, client.Close())
	_, err = client.Write([]byte{1})
	require.ErrorIs(t, err, net.ErrClosed)
}

type recordingConn struct {
	net.Conn
	writes []string
}

func (*recordingConn) Read([]byte) (int, error) { return 0, io.EOF }

func (c *recordingConn) Write(data []byte) (int, error) {
	c.writes = append(c.writes, string(data))
	return len(data), nil
}

func TestCoalescingJoinsWritesUntilReadOrStop(t *testing.T) {
	socket := new(recordingConn)
	conn := &Coalescing{Conn: socket}
	writeEach := func(parts ...string) {
		for _, part := range parts {
			_, err := io.WriteString(conn, part)
			require.NoError(t, err)
		}
	}
	writeEach("a", "b")
	_, err := conn.Read(nil)
	require.ErrorIs(t, err, io.EOF)
	writeEach("c", "d")
	conn.StopCoalescing()
	writeEach("e", "f")
	require.Equal(t, []string{"ab", "cd", "e", "f"}, socket.writes)
}
