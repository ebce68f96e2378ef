package limits

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
)

func TestWaitingBatchesDoNotBlockAWriteOnTheirConnection(t *testing.T) {
	t.Parallel()
	const batchCount = 8
	exhausted := new(Pools).GetPool(ConsentLane, "")
	require.True(t, exhausted.Memory.NewReservation(new(admission.Lease), math.MaxInt64).TryGrow(math.MaxInt64))
	// This server only supplies a certificate and a client that trusts it.
	issuer := httptest.NewUnstartedServer(nil)
	issuer.EnableHTTP2 = true
	issuer.StartTLS()
	defer issuer.Close()
	var callCount atomic.Int64
	s := httpserver.New(httpserver.Config{
		TLS: &tls.Config{Certificates: issuer.TLS.Certificates, Time: time.Now}, MaxConnectionCount: 100, Logger: slog.New(slog.DiscardHandler),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			call := &Call{Policy: Policies[r.URL.Path], Pool: exhausted}
			defer call.FinishCall()
			call.Timeout = time.Hour
			callCount.Add(1)
			if _, err := io.Copy(io.Discard, call.WrapBody(r)); err != nil || r.ProtoMajor != 2 {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}),
	})
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer s.Close()
	workers.Go(func() { _ = s.ServeListener(listener) })
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	sendBody := func(procedure string, sizeBytes int) (isReceived bool) {
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+listener.Addr().String()+procedure, bytes.NewReader(make([]byte, sizeBytes)))
		response, err := issuer.Client().Do(request)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	require.True(t, sendBody(rpc.PatientServiceWriteProcedure, SmallRequestBytes))
	for range batchCount {
		workers.Go(func() { sendBody(rpc.PatientServiceWriteBatchProcedure, 1<<20) })
	}
	require.Eventually(t, func() bool { return callCount.Load() == 1+batchCount }, 30*time.Second, time.Millisecond)
	for range 20 {
		require.True(t, sendBody(rpc.PatientServiceWriteProcedure, SmallRequestBytes))
	}
}
