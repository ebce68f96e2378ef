// Package deviceapi serves check-ins and uploads over HTTP/1.1 and TLS. It owns
// connections, timeouts and the memory of uploads in transit; package aggregator
// makes every decision about a request.
package deviceapi

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/aggregator"
	"github.com/vuong-health-commons/fedfence/internal/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxCheckInSize = 256
	maxUploadSize  = protocol.MaxUploadHeaderSize + tensor.MaxModelSize/2
	requestTimeout = 10 * time.Second
	// transferTimeout bounds one upload or model download.
	transferTimeout = time.Minute
	// idleTimeout is how long a connection waits for the upload that follows a check-in.
	idleTimeout = 3 * time.Minute
	// reservedFileCount is kept free for peers, the ledger and spill files.
	reservedFileCount = 512
)

// Handler decides requests. *aggregator.Aggregator implements it.
type Handler interface {
	CheckIn(ctx context.Context, body []byte) (aggregator.Selection, *protocol.Refusal)
	ScreenUpload(prefix []byte, bodySize int) *protocol.Refusal
	Upload(body []byte) *protocol.Refusal
}

// Config holds the parameters of Serve.
type Config struct {
	Handler Handler
	TLS     *tls.Config
	// UploadBudgetBytes bounds the memory of the uploads that are being received.
	UploadBudgetBytes int64
	Metrics           prometheus.Registerer
	Logger            *slog.Logger
}

type server struct {
	Config
	ctx          context.Context
	http         *fasthttp.Server
	uploadBudget *semaphore.Weighted
	// maxIdleCount is the number of connections above which none is kept alive.
	maxIdleCount int32
	requests     *prometheus.CounterVec
}

type quietLogger struct{}

func (quietLogger) Printf(string, ...any) {}

// Serve serves the listener until ctx ends.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	maxConnectionCount := int(min(limit.Cur, 1<<20)) - reservedFileCount
	s := &server{
		Config: config, ctx: ctx, maxIdleCount: int32(maxConnectionCount * 9 / 10),
		uploadBudget: semaphore.NewWeighted(max(config.UploadBudgetBytes, maxUploadSize)),
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "fedfence_aggregator_device_requests_total", Help: "Device requests by path and outcome.",
		}, []string{"path", "outcome"}),
	}
	config.Metrics.MustRegister(s.requests)
	s.http = &fasthttp.Server{
		Handler: s.handle, Concurrency: maxConnectionCount, Logger: quietLogger{},
		ReadTimeout: requestTimeout, WriteTimeout: transferTimeout, IdleTimeout: idleTimeout,
		StreamRequestBody: true, DisablePreParseMultipartForm: true, MaxRequestBodySize: maxCheckInSize,
		NoDefaultServerHeader: true, NoDefaultDate: true, NoDefaultContentType: true,
	}
	stop := context.AfterFunc(ctx, func() { _ = s.http.ShutdownWithContext(ctx); _ = listener.Close() })
	defer stop()
	config.TLS.DynamicRecordSizingDisabled = true
	if err := s.http.Serve(tls.NewListener(listener, config.TLS)); err != nil && ctx.Err() == nil {
		return fmt.Errorf("serve device port: %w", err)
	}
	return nil
}

func (s *server) handle(request *fasthttp.RequestCtx) {
	var refusal *protocol.Refusal
	path, size := string(request.Path()), request.Request.Header.ContentLength()
	switch {
	case !request.IsPost() || (path != protocol.CheckInPath && path != protocol.UploadPath):
		path, refusal = "other", &protocol.Refusal{Code: protocol.CodeMalformed, Message: "expected POST " + protocol.CheckInPath + " or POST " + protocol.UploadPath}
	case size <= 0:
		refusal = &protocol.Refusal{Code: protocol.CodeMalformed, Message: "the request needs a body and a Content-Length header"}
	case path == protocol.CheckInPath:
		refusal = s.checkIn(request, size)
	default:
		refusal = s.upload(request, size)
	}
	outcome := "accepted"
	if refusal != nil {
		outcome = string(refusal.Code)
		request.SetStatusCode(refusal.HTTPStatus())
		request.SetContentType("application/json")
		_ = json.NewEncoder(request).Encode(refusal) // Writes to memory.
	}
	s.requests.WithLabelValues(path, outcome).Inc()
	if s.http.GetOpenConnectionsCount() > s.maxIdleCount {
		request.SetConnectionClose()
	}
}

func refuseSize(size, limit int) *protocol.Refusal {
	return &protocol.Refusal{Code: protocol.CodeTooLarge, Message: fmt.Sprintf("the body has %d bytes, above the limit of %d", size, limit)}
}

func readBody(request *fasthttp.RequestCtx, buffer []byte) *protocol.Refusal {
	if _, err := io.ReadFull(request.RequestBodyStream(), buffer); err != nil {
		return &protocol.Refusal{Code: protocol.CodeMalformed, Message: "the body is shorter than its Content-Length"}
	}
	return nil
}

func (s *server) checkIn(request *fasthttp.RequestCtx, size int) *protocol.Refusal {
	if size > maxCheckInSize {
		return refuseSize(size, maxCheckInSize)
	}
	body := make([]byte, size)
	if refusal := readBody(request, body); refusal != nil {
		return refusal
	}
	selection, refusal := s.Handler.CheckIn(s.ctx, body)
	request.Response.AppendBody(selection.Prefix)
	request.Response.AppendBody(selection.Task)
	return refusal
}

func (s *server) upload(request *fasthttp.RequestCtx, size int) *protocol.Refusal {
	if size > maxUploadSize {
		return refuseSize(size, maxUploadSize)
	}
	_ = request.Conn().SetReadDeadline(time.Now().Add(transferTimeout)) // The next read reports a broken connection.
	prefix := make([]byte, min(size, protocol.MaxUploadHeaderSize))
	if refusal := readBody(request, prefix); refusal != nil {
		return refusal
	}
	refusal := s.Handler.ScreenUpload(prefix, size)
	if refusal == nil && !s.uploadBudget.TryAcquire(int64(size)) {
		refusal = aggregator.RefuseOverload()
	}
	if refusal != nil {
		// A client that is still sending would see a reset instead of the refusal.
		_, _ = io.Copy(io.Discard, request.RequestBodyStream())
		return refusal
	}
	defer s.uploadBudget.Release(int64(size))
	body := make([]byte, size)
	if refusal := readBody(request, body[copy(body, prefix):]); refusal != nil {
		return refusal
	}
	return s.Handler.Upload(body)
}
