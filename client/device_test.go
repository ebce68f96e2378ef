package client_test

import (
	"bytes"
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func checkInAndSign(t testing.TB, device *client.Device, payload []byte, options ...client.CallOption) (*client.Selection, *protocol.Upload) {
	t.Helper()
	selection, err := device.CheckIn(t.Context(), mockStudy, 3, options...)
	require.NoError(t, err)
	upload := selection.NewUpload(1, payload)
	require.NoError(t, device.SignUpload(upload))
	return selection, upload
}

func TestDeviceUsesOneConnectionPerRoundAndResumesAcrossAggregators(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	c := mock.newClient(t, client.Options{})
	device := c.NewDevice(generateKey(t))
	for i, server := range []string{"aggregator-0", "aggregator-1"} {
		selection, upload := checkInAndSign(t, device, make([]byte, 50_000), client.StartAt(server))
		require.Equal(t, server, selection.Server)
		require.EqualValues(t, 1, mock.openSocketCount.Load())
		require.NoError(t, selection.Upload(t.Context(), upload))
		require.EqualValues(t, i+1, mock.dialCount.Load())
		require.EqualValues(t, 3, mock.writeCount.Swap(0), "one write each for the ClientHello, the check-in and the upload")
		require.Zero(t, mock.openSocketCount.Load())
	}
	selection, _ := checkInAndSign(t, c.NewDevice(generateKey(t)), nil)
	selection.Disconnect()
	require.Zero(t, mock.openSocketCount.Load())
	mock.runLocked(func() {
		require.Equal(t, []receivedCheckIn{{}, {hasToken: true, resumed: true}, {}}, mock.checkIns, "another device shares neither token nor session")
		require.Len(t, mock.uploads, 2)
	})
}

func TestPooledDevicesShareBoundedConnections(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	c := mock.newClient(t, client.Options{Connections: client.Pooled, MaxPooledConnections: 2})
	var group errgroup.Group
	for range 50 {
		device := c.NewDevice(generateKey(t))
		group.Go(func() error {
			selection, err := device.CheckIn(t.Context(), mockStudy, 3)
			if err != nil {
				return err
			}
			upload := selection.NewUpload(1, []byte{1, 0, 2, 0})
			if err := device.SignUpload(upload); err != nil {
				return err
			}
			return selection.Upload(t.Context(), upload)
		})
	}
	require.NoError(t, group.Wait())
	require.LessOrEqual(t, mock.dialCount.Load(), int64(2*len(mock.cluster.Aggregators)))
	c.Close()
	require.Zero(t, mock.openSocketCount.Load())
}

func TestClosedConnectionIsRedialedWithinTheAttempt(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode client.ConnectionMode) {
		mock := startMockExchange(t)
		selection, upload := checkInAndSign(t, mock.newClient(t, client.Options{Connections: mode}).NewDevice(generateKey(t)), []byte{1, 0, 2, 0})
		mock.servers[selection.Server].CloseClientConnections()
		require.NoError(t, selection.Upload(t.Context(), upload, client.MaxAttempts(1)))
		require.EqualValues(t, 2, mock.dialCount.Load())
	})
}

func TestRefusalOfAResentUploadDoesNotDenyItsFirstCopy(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode client.ConnectionMode) {
		mock := startMockExchange(t)
		selection, upload := checkInAndSign(t, mock.newClient(t, client.Options{Connections: mode}).NewDevice(generateKey(t)), []byte{1, 0, 2, 0})
		var isRoundClosed atomic.Bool
		mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if !isRoundClosed.Swap(true) {
				next.ServeHTTP(httptest.NewRecorder(), request)
				panic(http.ErrAbortHandler)
			}
			writeRefusal(writer, request, protocol.CodeRoundClosed, 0)
		})
		for _, expected := range [][]history.Outcome{{history.NoAnswer, history.Refused}, {history.Refused}} {
			var request history.Request
			observer := client.Observe(func(attempt client.Attempt) { request.AppendAttempt(attempt, history.ConvertTime) })
			if err := selection.Upload(t.Context(), upload, observer); len(expected) == 1 {
				requireRefusal(t, err, protocol.CodeRoundClosed)
			} else {
				require.ErrorAs(t, err, new(*client.UnavailableError))
				require.NotErrorAs(t, err, new(*protocol.Refusal))
				require.ErrorContains(t, err, string(protocol.CodeRoundClosed))
			}
			var outcomes []history.Outcome
			for _, attempt := range request.Attempts {
				outcomes = append(outcomes, attempt.Outcome)
			}
			require.Equal(t, expected, outcomes)
		}
		mock.runLocked(func() { require.Len(t, mock.uploads, 1) })
	})
}

func TestRefusedTokenIsReplacedBySignature(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode client.ConnectionMode) {
		mock := startMockExchange(t)
		device := mock.newClient(t, client.Options{Connections: mode}).NewDevice(generateKey(t))
		for _, token := range []protocol.MAC{{1}, {2}, {2}} {
			mock.runLocked(func() { mock.token = token })
			selection, _ := checkInAndSign(t, device, nil, client.MaxAttempts(1))
			selection.Disconnect()
		}
		var hasToken []bool
		mock.runLocked(func() {
			for _, checkIn := range mock.checkIns {
				hasToken = append(hasToken, checkIn.hasToken)
			}
		})
		require.Equal(t, []bool{false, true, false, true}, hasToken)
	})
}

func TestCheckInSurvivesBadResponses(t *testing.T) {
	for name, respond := range map[string]func(writer http.ResponseWriter, request *http.Request, assignment []byte){
		"retryable refusal": func(writer http.ResponseWriter, request *http.Request, _ []byte) {
			writeRefusal(writer, request, protocol.CodeStaleView, 0)
		},
		"proxy error page": func(writer http.ResponseWriter, _ *http.Request, _ []byte) {
			http.Error(writer, "<html>", http.StatusBadGateway)
		},
		"corrupt model": func(writer http.ResponseWriter, _ *http.Request, assignment []byte) {
			assignment[len(assignment)-1] ^= 1
			_, _ = writer.Write(assignment)
		},
		"truncated body": func(writer http.ResponseWriter, _ *http.Request, assignment []byte) {
			writer.Header().Set("Content-Length", "100000")
			_, _ = writer.Write(assignment)
		},
		"oversized body": func(writer http.ResponseWriter, _ *http.Request, _ []byte) {
			writer.Header().Set("Content-Length", "1000000000000")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mock := startMockExchange(t)
			mock.setMiddleware(func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
				recorder := httptest.NewRecorder()
				next.ServeHTTP(recorder, request)
				if server == "aggregator-0" {
					respond(writer, request, recorder.Body.Bytes())
					return
				}
				// Flushing first makes the good response chunked.
				writer.(http.Flusher).Flush()
				_, _ = writer.Write(recorder.Body.Bytes())
			})
			selection, _ := checkInAndSign(t, mock.newClient(t, client.Options{}).NewDevice(generateKey(t)), nil, client.StartAt("aggregator-0"), client.MaxAttempts(2))
			require.Equal(t, "aggregator-1", selection.Server)
			selection.Disconnect()
			require.Zero(t, mock.openSocketCount.Load())
		})
	}
}

func TestFinalRefusalEndsTheCallAndTheConnection(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	device := mock.newClient(t, client.Options{}).NewDevice(generateKey(t))
	selection, upload := checkInAndSign(t, device, []byte{1, 0, 2, 0})
	upload.Signature[0] ^= 1
	requireRefusal(t, selection.Upload(t.Context(), upload), protocol.CodeBadSignature)

	mock.serveHandler(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writeRefusal(writer, request, protocol.CodeCohortFull, 1234)
	}))
	_, err := device.CheckIn(t.Context(), mockStudy, 3)
	require.Equal(t, &protocol.Refusal{Code: protocol.CodeCohortFull, Message: "refused by the mock", RetryAfterMs: 1234}, err)
	require.Zero(t, mock.openSocketCount.Load())
}

func TestLargeModelAndUploadArriveIntact(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode client.ConnectionMode) {
		mock := startMockExchange(t)
		data := bytes.Repeat([]byte{1, 2, 3, 4, 5, 6, 7}, 300_000)
		mock.runLocked(func() { mock.task.Model, mock.task.ParentModelHash = data, sha256.Sum256(data) })
		selection, upload := checkInAndSign(t, mock.newClient(t, client.Options{Connections: mode}).NewDevice(generateKey(t)), data)
		require.True(t, bytes.Equal(data, selection.Model))
		require.NoError(t, selection.Upload(t.Context(), upload, client.StartAfter(selection.Server)))
		mock.runLocked(func() { require.True(t, bytes.Equal(data, mock.uploads[0].Payload)) })
	})
}

func TestTimeoutGrowsWithTheBytesReceived(t *testing.T) {
	t.Parallel()
	mock := startMockExchange(t)
	model := make([]byte, 10<<20)
	mock.runLocked(func() { mock.task.Model, mock.task.ParentModelHash = model, sha256.Sum256(model) })
	var paused atomic.Bool
	mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		recorder := httptest.NewRecorder()
		next.ServeHTTP(recorder, request)
		_, _ = writer.Write(recorder.Body.Next(9 << 20))
		time.Sleep(2500 * time.Millisecond)
		paused.Store(true)
		_, _ = writer.Write(recorder.Body.Bytes())
	})
	selection, _ := checkInAndSign(t, mock.newClient(t, client.Options{AttemptTimeout: 2 * time.Second}).NewDevice(generateKey(t)), nil, client.MaxAttempts(3))
	selection.Disconnect()
	require.True(t, paused.Load())
}

func BenchmarkParticipation(b *testing.B) {
	for _, mode := range []client.ConnectionMode{client.PerDevice, client.Pooled} {
		b.Run(mode.String(), func(b *testing.B) {
			mock := startMockExchange(b)
			device := mock.newClient(b, client.Options{Connections: mode}).NewDevice(generateKey(b))
			payload := make([]byte, 20_000)
			b.ReportAllocs()
			for b.Loop() {
				selection, upload := checkInAndSign(b, device, payload)
				require.NoError(b, selection.Upload(b.Context(), upload))
			}
			b.ReportMetric(float64(mock.writeCount.Load())/float64(b.N), "writes/op")
		})
	}
}

// BenchmarkIdleDeviceMemory reports the heap of a device that has checked in once, without its key.
func BenchmarkIdleDeviceMemory(b *testing.B) {
	mock := startMockExchange(b)
	c, key := mock.newClient(b, client.Options{}), generateKey(b)
	measureHeap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	var devices []*client.Device
	for b.Loop() {
		device := c.NewDevice(key)
		selection, upload := checkInAndSign(b, device, nil)
		require.NoError(b, selection.Upload(b.Context(), upload))
		devices = append(devices, device)
	}
	withDevices := measureHeap()
	clear(devices)
	b.ReportMetric((withDevices-measureHeap())/float64(len(devices)), "B/device")
	runtime.KeepAlive(devices)
}
