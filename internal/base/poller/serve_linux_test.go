package poller

import (
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

func TestLongListenQueueDropsConnectionsThatWaitedTooLong(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	address, _, _ := startEchoServer(t, Config{MaxConnectionCount: 1, ServesLate: func(firstBytes []byte) bool { return string(firstBytes) == "late" }}, time.Minute)
	first := dialAndSendByte(t, address)
	require.NoError(t, readByte(first, time.Minute))
	served, err := net.Dial("tcp", address)
	require.NoError(t, err)
	_, err = served.Write([]byte("late"))
	require.NoError(t, err)
	queued := make([]net.Conn, 2*shortBacklogPerCore)
	for i := range queued {
		queued[i] = dialAndSendByte(t, address)
	}
	time.Sleep(maxBacklogDelay * 3 / 2)
	require.NoError(t, first.Close())
	require.NoError(t, readByte(served, time.Minute))
	require.NoError(t, served.Close())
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
	queued := make([]net.Conn, 4*admission.BatchSizePerCore)
	for i := range queued {
		queued[i] = dialAndSendByte(t, address)
	}
	close(allQueued)
	for _, conn := range queued {
		require.NoError(t, readByte(conn, time.Minute))
	}
	require.GreaterOrEqual(t, int(pollCount.Load()), len(queued)/urgentBatchSizePerCore)
}

func TestSilentConnectionsYieldToANewOneAndAnActiveOneStays(t *testing.T) {
	address, _, _ := startEchoServer(t, Config{MaxConnectionCount: 2}, time.Minute)
	active, silent := dialAndSendByte(t, address), dialAndSendByte(t, address)
	require.NoError(t, readByte(silent, time.Minute))
	for waiting := dialAndSendByte(t, address); readByte(waiting, 50*time.Millisecond) != nil; {
		_, err := active.Write(make([]byte, 1000))
		require.NoError(t, err)
	}
	require.ErrorIs(t, readByte(silent, 10*time.Second), io.EOF)
	require.NoError(t, active.SetReadDeadline(time.Now().Add(100*time.Millisecond)))
	_, err := io.ReadAll(active)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestLoadCountsTraffic(t *testing.T) {
	const connectionCount = 36
	loads := make(chan Load, 1000)
	address, _, _ := startEchoServer(t, Config{
		MaxConnectionCount: 100, ReportLoad: func(load Load) { loads <- load },
	}, time.Minute)
	for range connectionCount {
		conn := dialAndSendByte(t, address)
		require.NoError(t, readByte(conn, time.Minute))
		require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	}
	var total Load
	for total.SampleCount < connectionCount {
		load := <-loads
		total.AcceptedCount += load.AcceptedCount
		total.SampleCount += load.SampleCount
		total.SentBytes += load.SentBytes
		total.ReceivedBytes += load.ReceivedBytes
		require.Equal(t, load.SampleCount > 0, load.MinRoundTrip > 0)
	}
	require.Equal(t, Load{AcceptedCount: 36, SampleCount: 36, SentBytes: 36, ReceivedBytes: 36}, total)
}

func TestLastResponseIsSentAlthoughInputIsUnread(t *testing.T) {
	listener, err := netconn.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	conn := dialAndSendByte(t, listener.Addr().String())
	go func() {
		_ = ServeListener(t.Context(), listener, Config{MaxConnectionCount: 1, StallTimeout: time.Minute, NewSession: func(conn *Conn) Session {
			_, _ = conn.Write([]byte{1})
			return func() error { return io.EOF }
		}})
	}()
	require.NoError(t, readByte(conn, time.Minute))
}
