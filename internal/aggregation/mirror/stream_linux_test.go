package mirror

import (
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// deadlineCounter counts the calls of SetWriteDeadline.
type deadlineCounter struct {
	net.Conn
	callCount int
}

func (c *deadlineCounter) SetWriteDeadline(deadline time.Time) error {
	c.callCount++
	return c.Conn.SetWriteDeadline(deadline)
}

// openBulkStream returns a stream that has reached bulkChunkSize, and whose socket buffers a small part of a chunk.
func openBulkStream(t *testing.T) (stream *Stream, deadlines *deadlineCounter, mirrorEnd net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	originEnd, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	mirrorEnd, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = originEnd.Close(), mirrorEnd.Close() })
	require.NoError(t, originEnd.(*net.TCPConn).SetWriteBuffer(bulkChunkSize/32))
	require.NoError(t, mirrorEnd.(*net.TCPConn).SetReadBuffer(bulkChunkSize/16))
	socket := &netconn.Coalescing{Conn: netconn.UseRawCalls(originEnd)}
	deadlines = &deadlineCounter{Conn: socket}
	stream = NewStream(deadlines, socket.Flush)
	stream.EnableBulkWrites(socket)
	require.Equal(t, bulkChunkSize, stream.chunkSizeLimit)
	stream.chunkSize = bulkChunkSize
	return stream, deadlines, mirrorEnd
}

func TestPartialWritesOfABulkChunkExtendItsDeadline(t *testing.T) {
	stream, deadlines, mirrorEnd := openBulkStream(t)
	r, batch := newTestMirror(t), newTestBatch(bulkChunkSize-recordSize)
	var serving sync.WaitGroup
	defer serving.Wait()
	defer stream.Close()
	serving.Go(func() { _ = r.ServeStream(mirrorEnd, "origin") })
	_, err := stream.SendBatch(batch, new(node.LinkHealth).StartCall("mirror", time.Now()), time.Minute)
	require.NoError(t, err)
	require.Greater(t, deadlines.callCount, 1)
	require.True(t, r.HoldsCopy(testRound, 0))
}

func TestBulkChunkFailsIfTheMirrorReadsNothing(t *testing.T) {
	stream, _, mirrorEnd := openBulkStream(t)
	_, err := stream.SendBatch(newTestBatch(bulkChunkSize-recordSize), new(node.LinkHealth).StartCall("mirror", time.Now()), silenceTimeout)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, stream.Close())
	receivedCount, err := io.Copy(io.Discard, mirrorEnd)
	require.NoError(t, err)
	require.Less(t, receivedCount, int64(bulkChunkSize-recordSize), "the write has not timed out")
}
