package portal

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/gzip"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/web"
)

const (
	maxRequestBytes = 16 << 10
	// defaultRelayTimeout applies without the header Connect-Timeout-Ms, which the page doubles after each expiry.
	defaultRelayTimeout = 30 * time.Second
	maxRelayTimeout     = 2 * time.Minute
	// A browser must accept each responseChunkBytes of a response within responseChunkTimeout.
	responseChunkBytes   = 32 << 10
	responseChunkTimeout = 3 * time.Minute
	// maxBufferedBytes bounds the responses of several chunks that one relayClass holds for slow browsers.
	maxBufferedBytes = 256 << 20
	// memoryTimeout is short, because a response that waits for an eviction is in memory already.
	memoryTimeout = 3 * admission.EvictionInterval
	// Each client address has ownCallCount slots in a relayClass. The shared calls take at most half of its connections to a replica.
	ownCallCount       = 8
	sharedCallCount    = 256
	sharedRequestCount = 20_000
	// healthTimeout spans several elections.
	healthTimeout = 3 * time.Second
)

type relayClass struct {
	*client.Client
	responseMemory *admission.Budget
	// requestLimit bounds the requests in progress, and callLimit those of them that the ledger has.
	requestLimit, callLimit *web.ClientLimit
	retries                 *retrySchedule
}

var relayedProcedures = []string{
	rpc.EnrollmentServiceRedeemEnrollmentCodeProcedure,
	rpc.StudyServiceListStudiesProcedure,
	rpc.PatientServiceWriteProcedure,
	rpc.PatientServiceGetAuditProcedure,
	rpc.ReceiptServiceGetReceiptProcedure,
}

func getRelayTimeout(request *http.Request) time.Duration {
	timeoutMs, err := strconv.ParseUint(request.Header.Get("Connect-Timeout-Ms"), 10, 32)
	if err != nil {
		return defaultRelayTimeout
	}
	return min(time.Duration(timeoutMs)*time.Millisecond, maxRelayTimeout)
}

func (p *Portal) relayCall(writer http.ResponseWriter, request *http.Request, procedure string) {
	exchange := p.reader
	if procedure == rpc.StudyServiceListStudiesProcedure {
		exchange = p.lister
	}
	if procedure == rpc.PatientServiceWriteProcedure {
		exchange = p.writer
	}
	releaseSlot := exchange.requestLimit.TryAcquireSlot(request.RemoteAddr)
	if releaseSlot == nil {
		exchange.retries.refuseRequest(writer, "this address has too many requests in progress: retry later")
		return
	}
	defer releaseSlot()
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	if err != nil {
		web.WriteError(writer, http.StatusRequestEntityTooLarge, "resource_exhausted", fmt.Sprintf("request is truncated or exceeds %d bytes", maxRequestBytes))
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), getRelayTimeout(request))
	defer cancel()
	statusCode, response, err := exchange.callLedger(ctx, request.RemoteAddr, procedure, body)
	if err != nil {
		// err names the replicas' addresses, which the public need not learn here.
		slog.Debug("relay failed", "error", err)
		exchange.retries.refuseRequest(writer, "no ledger majority answered before the timeout, and the outcome of a write is unknown")
		return
	}
	exchange.retries.recordAnswer()
	if procedure == rpc.ReceiptServiceGetReceiptProcedure && statusCode == http.StatusOK {
		response = addCosigning(exchange.Client, body, response)
	}
	exchange.sendResponse(ctx, writer, statusCode, selectEncoding(writer, request, response, func() []byte { return compressBody(response, gzip.BestSpeed) }))
}

func (c relayClass) callLedger(ctx context.Context, remoteAddress, procedure string, body []byte) (statusCode int, response []byte, err error) {
	releaseSlot, err := c.callLimit.AcquireSlot(ctx, remoteAddress)
	if err != nil {
		return 0, nil, err
	}
	defer releaseSlot()
	return c.RelayJSON(ctx, procedure, body)
}

// sendResponse makes room for a large response by ending those of slow browsers.
func (c relayClass) sendResponse(ctx context.Context, writer http.ResponseWriter, statusCode int, response []byte) {
	var lease admission.Lease
	if sizeBytes := int64(len(response)); sizeBytes > responseChunkBytes {
		reservation := c.responseMemory.NewReservation(&lease, sizeBytes)
		defer reservation.Release()
		ctx, cancel := context.WithTimeout(ctx, memoryTimeout)
		defer cancel()
		if reservation.Grow(ctx, sizeBytes) != nil {
			writer.Header().Del("Content-Encoding")
			web.WriteError(writer, http.StatusServiceUnavailable, "unavailable", "the portal is sending too many large responses: retry later")
			return
		}
	}
	lease.BeginTransfer(func() { web.AbortConnection(ctx) })
	defer lease.EndTransfer()
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	for chunk := range slices.Chunk(response, responseChunkBytes) {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(responseChunkTimeout)) // Otherwise the server's deadline stays.
		if _, err := writer.Write(chunk); err != nil {
			return
		}
	}
}

// serveHealth answers 200 only if a ledger majority confirms a read on the connections
// that carry consent writes. Concurrent requests share one read.
func (p *Portal) serveHealth(writer http.ResponseWriter, request *http.Request) {
	_, err, _ := p.healthChecks.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(request.Context()), healthTimeout)
		defer cancel()
		return nil, p.writer.ConfirmMajority(ctx)
	})
	if err != nil {
		slog.Debug("health check failed", "error", err)
		http.Error(writer, "no ledger majority is reachable", http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(writer, "ok\n")
}
