package tlspsk

import (
	"crypto/rand"
	"io"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// awaitCollectionOfLargeBuffers also empties their pool.
func awaitCollectionOfLargeBuffers(t *testing.T) {
	require.Eventually(t, func() bool {
		runtime.GC()
		return largeBufferCount.Load() == 0
	}, time.Minute, time.Millisecond)
}

func TestLongTransfersShareABoundedNumberOfLargeBuffers(t *testing.T) {
	awaitCollectionOfLargeBuffers(t)
	sent, received := make([]byte, largeBufferSize+2*bufferSize), make([]byte, largeBufferSize+2*bufferSize)
	rand.Read(sent)
	var servers []*Conn
	for index := range maxLargeBufferCount + 2 {
		p := establishPair(t)
		requireWrite(t, p.client, string(sent))
		_, err := io.ReadFull(p.server, received[:2*bufferSize])
		require.NoError(t, err)
		require.Equal(t, index < maxLargeBufferCount, p.server.buffer.isLarge(), "connection %d", index)
		servers = append(servers, p.server)
	}
	// The other half of the connections never return their buffers.
	for _, server := range servers[len(servers)/2:] {
		_, err := io.ReadFull(server, received[2*bufferSize:])
		require.NoError(t, err)
		require.True(t, string(sent) == string(received), "the received bytes differ")
		require.Nil(t, server.buffer, "an idle connection holds a buffer")
	}
	clear(servers)
	awaitCollectionOfLargeBuffers(t)
}
