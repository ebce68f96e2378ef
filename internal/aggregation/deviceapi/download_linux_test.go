package deviceapi

import (
	"context"
	"io"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// downloadHandler answers a check-in with assignments that exceed all socket buffers.
type downloadHandler struct {
	mockHandler
	downloads []round.Download
}

func (h downloadHandler) CheckInSession(context.Context, *protocol.SessionCheckIn) (round.Reply, *protocol.Refusal) {
	return round.Reply{Parts: [][]byte{nil, make([]byte, 64<<20)}, Downloads: h.downloads}, nil
}

// startDownloads requests a response with one assignment for each remaining time. lateIndexes receives the indexes of the late ones.
func startDownloads(t *testing.T, remainingTimes ...time.Duration) (client connection, lateIndexes chan int) {
	var handler downloadHandler
	lateIndexes = make(chan int, 2*len(remainingTimes))
	for index, remainingTime := range remainingTimes {
		handler.downloads = append(handler.downloads, round.Download{RemainingTime: remainingTime, ReportLate: func() { lateIndexes <- index }})
	}
	client = startServerWithHandler(t, handler, time.Hour, nil)(t)
	client.sendText(t, formatCheckIn(t, 0, ""))
	_, err := client.reader.Peek(1)
	require.NoError(t, err)
	return client, lateIndexes
}

func waitForLateIndex(t *testing.T, lateIndexes chan int) int {
	require.Eventually(t, func() bool { return len(lateIndexes) > 0 }, time.Minute, time.Millisecond)
	return <-lateIndexes
}

func TestDownloadIsResetWhenItsRoundCloses(t *testing.T) {
	t.Parallel()
	client, lateIndexes := startDownloads(t, 10*time.Second)
	waitForLateIndex(t, lateIndexes)
	require.Eventually(t, func() bool {
		return netconn.ReadTCPInfo(netconn.FindDescriptor(client.NetConn())).State == unix.BPF_TCP_CLOSE
	}, time.Minute, time.Millisecond)
	_, err := io.Copy(io.Discard, client.reader)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestResponseContinuesWhileOneOfItsRoundsIsOpen(t *testing.T) {
	t.Parallel()
	client, lateIndexes := startDownloads(t, time.Hour, 10*time.Second)
	time.Sleep(11 * time.Second)
	require.Equal(t, 1, waitForLateIndex(t, lateIndexes))
	code, _ := client.receiveResponse(t)
	require.Empty(t, code)
	require.Empty(t, lateIndexes)
}

func TestAbandonedDownloadIsReportedAsLate(t *testing.T) {
	client, lateIndexes := startDownloads(t, time.Hour)
	require.NoError(t, client.NetConn().Close())
	require.Zero(t, waitForLateIndex(t, lateIndexes))
}
