package deviceapi

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// formatUpload returns a request that mockHandler's screening accepts, with its own ticket and mandate.
func formatUpload(ticket byte, payloadSize int) string {
	upload := protocol.Upload{Study: 'u' << 24, Key: append([]byte{1}, make([]byte, 32)...), Ticket: protocol.MAC{ticket}, Mandate: uint32(ticket), Payload: make([]byte, payloadSize)}
	return formatRequest(protocol.UploadPath, string(upload.Append(nil)))
}

func TestUploadSucceedsAt64KilobitsPerSecond(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	c := startServer(t)(t)
	for rest := formatRequest(protocol.UploadPath, strings.Repeat("u", 140_000)); rest != ""; time.Sleep(125 * time.Millisecond) {
		count, _ := c.Write([]byte(rest[:min(len(rest), 1000)]))
		if rest = rest[count:]; count == 0 {
			break
		}
	}
	code, _ := c.receiveResponse(t)
	require.Empty(t, code)
}

func TestSlowUploadsHoldNoMemoryThatTheyHaveNotFilled(t *testing.T) {
	t.Parallel()
	dial := startServer(t)
	for ticket := range byte(8) {
		slow, request := dial(t), formatUpload(ticket+1, maxUploadSize-protocol.MaxUploadHeaderSize)[:100_000]
		slow.sendText(t, request[:1000])
		go func() {
			for offset := 1000; offset < len(request) && t.Context().Err() == nil; offset += 100 {
				_, _ = slow.Write([]byte(request[offset : offset+100]))
				time.Sleep(50 * time.Millisecond)
			}
		}()
	}
	fast := dial(t)
	fast.sendText(t, formatRequest(protocol.UploadPath, strings.Repeat("u", 1<<20)))
	code, _ := fast.receiveResponse(t)
	require.Empty(t, code)
}

func TestTimeoutWithinARequestIsRetryable(t *testing.T) {
	t.Parallel()
	const stallTimeout = time.Second
	dial, request := startServerWithOptions(t, stallTimeout, nil), formatUpload(1, 100_000)
	for _, size := range []int{10, 100, 1000, len(request) - 1} {
		c, startTime := dial(t), time.Now()
		_, _ = c.Write([]byte(request[:size])) // If this process is descheduled, the timeout can precede the last bytes.
		code, _ := c.receiveResponse(t)
		require.Equal(t, protocol.CodeUnavailable, code)
		require.WithinRange(t, time.Now(), startTime.Add(stallTimeout), startTime.Add(netconn.StallTimeout/2))
	}
}

func TestStalledUploadYieldsItsMemory(t *testing.T) {
	t.Parallel()
	dial, request := startServer(t), formatUpload(1, maxUploadSize*3/4)
	stalled, next := dial(t), dial(t)
	stalled.sendText(t, request[:len(request)-1])
	next.sendText(t, formatRequest(protocol.UploadPath, strings.Repeat("u", maxUploadSize)))
	code, _ := next.receiveResponse(t)
	require.Empty(t, code)
	code, _ = stalled.receiveResponse(t)
	require.Equal(t, protocol.CodeUnavailable, code)
}

func TestSlowUploadYieldsItsMemoryOnceItsRoundHasEnded(t *testing.T) {
	t.Parallel()
	const unsentSize = 1 << 20
	hasRoundEnded.Store(false)
	dial, request := startServer(t), formatUpload(endingMandate, maxUploadSize*3/4)
	slow, next := dial(t), dial(t)
	slow.sendText(t, request[:len(request)-unsentSize])
	go func() {
		for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = slow.Write(make([]byte, 100))
		}
	}()
	hasRoundEnded.Store(true)
	next.sendText(t, formatRequest(protocol.UploadPath, strings.Repeat("u", maxUploadSize)))
	code, _ := next.receiveResponse(t)
	require.Empty(t, code)
}

func TestSlowUploadYieldsItsMemoryToAnotherStudy(t *testing.T) {
	t.Parallel()
	const unsentSize = 1 << 20
	dial, request := startServer(t), formatUpload(1, maxUploadSize*3/4)
	slow, next := dial(t), dial(t)
	slow.sendText(t, request[:len(request)-unsentSize])
	go func() {
		for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
			_, err = slow.Write(make([]byte, 100))
		}
	}()
	next.sendText(t, formatRequest(protocol.UploadPath, strings.Repeat("u", maxUploadSize)))
	code, _ := next.receiveResponse(t)
	require.Empty(t, code)
}

func TestOnlyAStudyWithFarMoreMemoryThanAWaitingOneExceedsItsShare(t *testing.T) {
	var usage studyUsage
	usage.addUsage(1, 100, 1)
	usage.addUsage(2, 50, 1)
	usage.addUsage(3, 10, 0)
	require.False(t, usage.exceedsShare(1))
	usage.addUsage(3, 0, 1)
	require.True(t, usage.exceedsShare(1))
	require.False(t, usage.exceedsShare(3))
}
