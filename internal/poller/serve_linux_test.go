package poller

import (
	"net"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongListenQueueDropsConnectionsThatWaitedTooLong(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	address, _, _ := startEchoServer(t, 1, time.Minute)
	first := dialAndSendByte(t, address)
	require.NoError(t, readByte(first, time.Minute))
	queued := make([]net.Conn, 2*shortBacklogPerCore)
	for i := range queued {
		queued[i] = dialAndSendByte(t, address)
	}
	time.Sleep(2 * maxBacklogDelay)
	require.NoError(t, first.Close())
	for _, conn := range queued {
		err := readByte(conn, time.Minute)
		require.Error(t, err)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
	}
	require.NoError(t, readByte(dialAndSendByte(t, address), time.Minute))
}
