package portal

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/web"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// newRequestSender returns a function that calls the portal of a cluster whose nodes do not run.
func newRequestSender(t *testing.T) func(method, path, body string) *httptest.ResponseRecorder {
	handler, err := New(nodetest.NewCluster(t, 1, 1).Description, "")
	require.NoError(t, err)
	t.Cleanup(handler.Close)
	return func(method, path, body string) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(method, path, strings.NewReader(body)))
		return recorder
	}
}

func TestRelayRefusesOtherProceduresAndLargeRequests(t *testing.T) {
	sendRequest := newRequestSender(t)
	require.Equal(t, http.StatusMethodNotAllowed, sendRequest(http.MethodPost, rpc.PatientServiceWriteBatchProcedure, "{}").Code)
	require.Equal(t, http.StatusRequestEntityTooLarge, sendRequest(http.MethodPost, rpc.PatientServiceWriteProcedure, strings.Repeat(" ", maxRequestBytes+1)).Code)
}

func TestEveryCachedFileIsServedWithThePolicy(t *testing.T) {
	sendRequest := newRequestSender(t)
	match := regexp.MustCompile(`const PATHS = (.*);`).FindStringSubmatch(sendRequest(http.MethodGet, "/service-worker.js", "").Body.String())
	var paths []string
	require.NoError(t, json.Unmarshal([]byte(match[1]), &paths))
	require.Subset(t, paths, []string{paths[0] + "main.js", paths[0] + "shared/dom.js"})
	for _, path := range paths {
		response := sendRequest(http.MethodGet, path, "")
		require.Equal(t, http.StatusOK, response.Code, path)
		require.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'", path)
	}
}

func TestUnreadResponseYieldsItsMemory(t *testing.T) {
	body := make([]byte, 32<<20)
	class := relayClass{responseMemory: admission.NewBudget(int64(len(body)))}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		class.sendResponse(request.Context(), writer, http.StatusOK, body)
	})
	go func() { _ = web.ServeListener(t.Context(), listener, handler, nil) }()
	unread, err := http.Get("http://" + listener.Addr().String())
	require.NoError(t, err)
	defer unread.Body.Close()
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + listener.Addr().String())
		if err != nil {
			return false
		}
		defer response.Body.Close()
		byteCount, _ := io.Copy(io.Discard, response.Body)
		return byteCount == int64(len(body))
	}, 30*time.Second, time.Millisecond)
}

func TestWaitingCallsOfOneAddressDoNotDelayAnother(t *testing.T) {
	description := nodetest.NewCluster(t, 1, 1).Description
	synctest.Test(t, func(t *testing.T) {
		handler, err := New(description, "")
		require.NoError(t, err)
		defer handler.Close()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		// The ledger never answers, so each call that is relayed has one dial.
		var dialCount atomic.Int32
		handler.writer.Client, err = client.New(description, client.Options{
			MaxPooledConnections: 2 * sharedCallCount,
			Dial: func(context.Context, string, string) (net.Conn, error) {
				dialCount.Add(1)
				<-ctx.Done()
				return nil, ctx.Err()
			},
		})
		require.NoError(t, err)
		countRelayedWrites := func(remoteAddress string, writeCount int) int32 {
			for range writeCount {
				request := httptest.NewRequestWithContext(ctx, http.MethodPost, rpc.PatientServiceWriteProcedure, strings.NewReader("{}"))
				request.RemoteAddr = remoteAddress
				go handler.ServeHTTP(httptest.NewRecorder(), request)
			}
			synctest.Wait()
			return dialCount.Swap(0)
		}
		require.EqualValues(t, ownCallCount+sharedCallCount, countRelayedWrites("192.0.2.1:1", 4*sharedCallCount))
		require.EqualValues(t, 1, countRelayedWrites("192.0.2.2:1", 1))
	})
}

func TestHealthCheckDialsEveryServerWithinOneSecond(t *testing.T) {
	description := *nodetest.NewCluster(t, 5, 1).Description
	for index := range 16 {
		description.Gateways = append(description.Gateways, protocol.Server{Name: fmt.Sprint("gateway-", index), Address: fmt.Sprint("gateway.invalid:", 1+index)})
	}
	synctest.Test(t, func(t *testing.T) {
		handler, err := New(&description, "")
		require.NoError(t, err)
		defer handler.Close()
		var mutex sync.Mutex
		dialedAddresses, startTime := map[string]bool{}, time.Now()
		handler.writer.Client, err = client.New(&description, client.Options{Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			mutex.Lock()
			if time.Since(startTime) < time.Second {
				dialedAddresses[address] = true
			}
			mutex.Unlock()
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		require.NoError(t, err)
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/healthz", nil))
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		require.Equal(t, healthTimeout, time.Since(startTime))
		mutex.Lock()
		defer mutex.Unlock()
		require.Len(t, dialedAddresses, len(description.Ledgers)+len(description.Gateways))
	})
}

func TestRefusedPagesReturnAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var schedule retrySchedule
		countsByDelay := map[string]int{}
		for range 3*minRetriesPerSecond - 1 {
			recorder := httptest.NewRecorder()
			schedule.refuseRequest(recorder, "")
			countsByDelay[recorder.Header().Get("Retry-After")]++
		}
		require.Equal(t, map[string]int{"1": minRetriesPerSecond - 1, "2": minRetriesPerSecond, "3": minRetriesPerSecond}, countsByDelay)
	})
}
