// Package deviceapi serves check-ins and uploads over HTTP/1.1 and TLS. It owns
// connections, timeouts and the memory of uploads in transit; package aggregator
// makes every decision about a request.
package deviceapi

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/vuong-health-commons/fedfence/internal/poller"
)

const (
	// reservedFileCount is kept free for peers, the ledger and spill files.
	reservedFileCount = 512
	// maxConnectionCount bounds the memory of connections where the limit on open files does not.
	maxConnectionCount = 100_000
)

// Config holds the parameters of ServeListener.
type Config struct {
	Handler Handler
	// TLS must not be used elsewhere: ServeListener changes it.
	TLS *tls.Config
	// UploadBudgetBytes bounds the memory of the uploads that are being received.
	UploadBudgetBytes int64
	// AdjustsCoreCount, HasUrgentWork and ReportLoad are those of poller.Config.
	AdjustsCoreCount bool
	HasUrgentWork    func() bool
	ReportLoad       func(poller.Load)
	Metrics          prometheus.Registerer
}

type server struct {
	Config
	ctx          context.Context
	uploadBudget *semaphore.Weighted
	// maxKeptCount is the number of open connections above which none is kept
	// alive. The rest of the limit serves devices that come back to upload.
	maxKeptCount           int
	requests               *prometheus.CounterVec
	exchanges, largeBodies sync.Pool
}

// acceptedOutcome labels a request that was not refused.
const acceptedOutcome = "accepted"

// ServeListener serves the listener until ctx ends, and closes it.
func ServeListener(ctx context.Context, listener *net.TCPListener, config Config) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	fileCount := int(min(limit.Cur, maxConnectionCount+reservedFileCount))
	connectionLimit := max(fileCount-reservedFileCount, fileCount/2)
	s := &server{
		Config: config, ctx: ctx, maxKeptCount: connectionLimit * 9 / 10,
		uploadBudget: semaphore.NewWeighted(max(config.UploadBudgetBytes, maxUploadSize)),
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "fedfence_aggregator_device_requests_total", Help: "Device requests by path and outcome.",
		}, []string{"path", "outcome"}),
		exchanges:   sync.Pool{New: func() any { return newExchange() }},
		largeBodies: sync.Pool{New: func() any { return new([]byte) }},
	}
	// A series that appears only with the first request has no rate until then.
	for _, r := range routes {
		s.requests.WithLabelValues(r.path, acceptedOutcome)
	}
	config.Metrics.MustRegister(s.requests)
	// Small first records let a browser start rendering early. A device needs the whole model.
	config.TLS.DynamicRecordSizingDisabled = true
	if err := poller.ServeListener(ctx, listener, poller.Config{
		NewSession: s.newSession, MaxConnectionCount: connectionLimit, AdjustsCoreCount: config.AdjustsCoreCount, HasUrgentWork: config.HasUrgentWork,
		ReportLoad: config.ReportLoad,
	}); err != nil {
		return fmt.Errorf("serve device port: %w", err)
	}
	return nil
}
