package deviceapi

import (
	"encoding/json"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/poller"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// connectToOverloadedServer returns an unused connection to a server that stays overloaded until the test ends.
// The event loop calls HasUrgentWork before each poll, so every poll finds a full batch in the accept queue, at any CPU speed.
func connectToOverloadedServer(t *testing.T) connection {
	previousCoreCount := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(previousCoreCount) })
	var address atomic.Pointer[string]
	var isOverloaded atomic.Bool
	fillAcceptQueue := func() bool {
		if target := address.Load(); target != nil {
			for range admission.BatchSizePerCore {
				if conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", *target); err == nil {
					_ = conn.Close()
				} else if t.Context().Err() == nil {
					t.Errorf("dial %s: %v", *target, err)
				}
			}
			time.Sleep(100 * time.Millisecond) // Limits the use of ephemeral ports.
		}
		return false
	}
	c := startServerWithConfig(t, Config{
		Handler: mockHandler{}, HasUrgentWork: fillAcceptQueue, StallTimeout: time.Hour,
		ReportLoad: func(load poller.Load) { isOverloaded.Store(load.InputDelay > 250*time.Millisecond) },
	}, nil)(t)
	address.Store(new(c.RemoteAddr().String()))
	require.Eventually(t, isOverloaded.Load, time.Minute, 10*time.Millisecond)
	return c
}

func TestSustainedOverloadRefusesCheckInsWithOverloadedAndThenCohortFull(t *testing.T) {
	const burstSize, refusalsPerSecond, pipelineDepth = 2000, 200, 500
	request := formatCheckIn(t, shortTaskStayMs, "")
	c, upload := connectToOverloadedServer(t), formatRequest(protocol.UploadPath, "u")
	sendRequests := func(text string, count int) (codes []protocol.RefusalCode) {
		c.sendText(t, strings.Repeat(text, count))
		for range count {
			code, body := c.receiveResponse(t)
			if code == protocol.CodeOverloaded {
				var refusal protocol.Refusal
				require.NoError(t, json.Unmarshal(body, &refusal))
				require.InDelta(t, 300, refusal.RetryAfterMs, 200)
			}
			codes = append(codes, code)
		}
		return codes
	}
	sendRequests(upload, minProxyRequestCount-1)
	require.Empty(t, sendRequests(request, 1)[0], "check-in within the first minProxyRequestCount requests")

	startTime, counts := time.Now(), make(map[protocol.RefusalCode]int)
	for counts[protocol.CodeCohortFull] == 0 {
		for _, code := range sendRequests(request, pipelineDepth) {
			if counts[code]++; code != protocol.CodeOverloaded {
				require.Equal(t, protocol.CodeCohortFull, code)
				require.GreaterOrEqual(t, counts[protocol.CodeOverloaded], burstSize)
			}
		}
		require.LessOrEqual(t, counts[protocol.CodeOverloaded], burstSize+int(refusalsPerSecond*time.Since(startTime).Seconds()))
	}
	require.Empty(t, sendRequests(upload, 1)[0], "upload during overload")

	time.Sleep(2 * time.Second / refusalsPerSecond) // The limiter gains two tokens.
	require.Equal(t, protocol.CodeOverloaded, sendRequests(request, 1)[0])
}
