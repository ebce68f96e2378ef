package poller

import (
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongListenQueueDropsConnectionsThatWaitedTooLong(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	address, _, _ := startEchoServer(t, Config{MaxConnectionCount: 1}, time.Minute)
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

func TestUrgentWorkReducesTheSessionsOfEachPoll(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var pollCount atomic.Int64
	allQueued := make(chan struct{})
	address, _, _ := startEchoServer(t, Config{MaxConnectionCount: 100, HasUrgentWork: func() bool {
		<-allQueued
		pollCount.Add(1)
		return true
	}}, time.Minute)
	queued := make([]net.Conn, 4*batchSizePerCore)
	for i := range queued {
		queued[i] = dialAndSendByte(t, address)
	}
	close(allQueued)
	for _, conn := range queued {
		require.NoError(t, readByte(conn, time.Minute))
	}
	require.GreaterOrEqual(t, int(pollCount.Load()), len(queued)/urgentBatchSizePerCore)
}
