// Package deviceapi serves check-ins and uploads over HTTP/1.1 and TLS. It owns
// connections, timeouts and the memory of uploads in transit; package round
// makes every decision about a request.
package deviceapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/hugepage"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/base/poller"
	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// reservedFileCount is kept free for the other ports, the ledger and spill files.
	reservedFileCount = 1024
	// maxConnectionCount bounds the memory of connections where the limit on open files does not.
	maxConnectionCount = 100_000
	// idleTimeout is how long a connection waits for the upload that follows a check-in.
	idleTimeout = 3 * time.Minute
	// uploadBudgetDivisor gives uploads in transit an eighth of the memory budget.
	uploadBudgetDivisor = 8
	// ballastDivisor leaves a sixteenth, up to maxBallastBytes, for garbage.
	ballastDivisor  = 16
	maxBallastBytes = 128 << 20
	// ticketBudgetDivisor bounds tickets to a further sixteenth, which at the default budget holds 930,000 devices.
	ticketBudgetDivisor = 16
	// The heap's first maxHugePageHeapBytes, or half of the budget, are more than the design load needs.
	hugePageHeapDivisor, maxHugePageHeapBytes = 2, 1 << 30

	// IsPSKResumptionDefault is on because package tlspsk has passed its review: see journal/decisions/device-transport.md.
	IsPSKResumptionDefault = true
)

// Config holds the parameters of ServeListener.
type Config struct {
	Handler Handler
	Cluster protocol.ClusterID
	// TicketBudgetBytes bounds the memory of psk_ke tickets. With 0, the server issues and accepts none.
	TicketBudgetBytes int64
	// TLS must not be used elsewhere: ServeListener changes it.
	TLS *tls.Config
	// DeclinesHandshake, if not nil, reports whether to reset a connection whose ClientHello has this token, which may be nil.
	DeclinesHandshake func(token []byte, helloBytes int) bool
	// UploadBudgetBytes bounds the memory of the uploads that are being received.
	UploadBudgetBytes int64
	// Retention, if not nil, supplies that memory, so that the Handler can retain a payload without a copy.
	Retention *retention.Store
	// BallastBytes are allocated and never touched, which delays each garbage collection by as many.
	// A TLS handshake leaves much garbage, and a higher GOGC would have no bound.
	BallastBytes int64
	// HugePageHeapBytes, unless 0, gives the process's code huge pages, and that much of its heap's growth.
	HugePageHeapBytes int64
	// StallTimeout replaces netconn.StallTimeout if it is not 0. HandshakeTimeout is that of poller.Config.
	StallTimeout, HandshakeTimeout time.Duration
	// AdjustsCoreCount, HasUrgentWork, FinishBatch and ReportLoad are those of poller.Config.
	AdjustsCoreCount bool
	HasUrgentWork    func() bool
	FinishBatch      func()
	ReportLoad       func(poller.Load)
	Metrics          *Metrics
	// ServerList may be nil.
	ServerList *node.ServerListSource
}

// NewConfig returns the settings that aggregators and the benchmark's floor share. It lacks the Handler.
func NewConfig(aggregator *node.Config, memoryBudgetBytes int64, hasPSKResumption bool) Config {
	config := Config{
		TLS: aggregator.NewServerTLSConfig(), AdjustsCoreCount: true, Metrics: NewMetrics(aggregator.Metrics), ServerList: &aggregator.ServerList,
		Cluster: aggregator.Cluster.ID, UploadBudgetBytes: memoryBudgetBytes / uploadBudgetDivisor, BallastBytes: min(memoryBudgetBytes/ballastDivisor, maxBallastBytes),
		HugePageHeapBytes: min(memoryBudgetBytes/hugePageHeapDivisor, maxHugePageHeapBytes),
	}
	if config.TLS.ClientAuth = tls.NoClientCert; hasPSKResumption {
		config.TicketBudgetBytes = memoryBudgetBytes / ticketBudgetDivisor
	}
	return config
}

type server struct {
	Config
	ctx             context.Context
	uploadBudget    *admission.Budget
	studyUsage      studyUsage
	mandateUploads  *admission.KeyedLimit[mandateKey]
	connectionLimit int
	retryLimiter    *rate.Limiter
	bufferPool      sync.Pool
	// tickets is nil without psk_ke resumption.
	tickets *tlspsk.Store
}

// ServeListener serves a listener of netconn.ListenTCP until ctx ends, and closes it.
func ServeListener(ctx context.Context, listener *net.TCPListener, config Config) error {
	fileLimit, err := netconn.GetOpenFileLimit()
	if err != nil {
		return err
	}
	// More than half of the tickets' memory is allocated at once, and so serves as ballast too.
	defer runtime.KeepAlive(make([]byte, max(0, config.BallastBytes-config.TicketBudgetBytes/2)))
	fileCount := min(fileLimit, maxConnectionCount+reservedFileCount)
	connectionLimit := max(fileCount-reservedFileCount, fileCount/2)
	config.Retention = cmp.Or(config.Retention, new(retention.Store))
	s := &server{
		Config: config, ctx: ctx, connectionLimit: connectionLimit, retryLimiter: newRetryLimiter(),
		uploadBudget:   admission.NewBudget(max(config.UploadBudgetBytes, maxUploadSize)),
		mandateUploads: admission.NewKeyedLimit[mandateKey](maxUploadsPerMandate),
		bufferPool:     sync.Pool{New: func() any { return newRequestBuffers() }},
	}
	var servesLate func([]byte) bool
	if config.TicketBudgetBytes > 0 {
		// Closing such a connection would end its chain, and the device's next one would cost five times as much.
		servesLate = tlspsk.OffersTicket
		s.tickets = tlspsk.NewStore(int(config.TicketBudgetBytes / tlspsk.BytesPerTicket))
	}
	if config.HugePageHeapBytes > 0 {
		go hugepage.AdviseExecutable()
		hugepage.AdviseHeap(int(config.HugePageHeapBytes))
	}
	config.TLS.NextProtos = []string{protocol.DeviceALPN, "http/1.1"}
	// Small first records let a browser start rendering early. A device needs the whole model.
	config.TLS.DynamicRecordSizingDisabled = true
	if err := poller.ServeListener(ctx, listener, poller.Config{
		NewSession: s.newSession, MaxConnectionCount: connectionLimit, AdjustsCoreCount: config.AdjustsCoreCount, HasUrgentWork: config.HasUrgentWork,
		FinishBatch: config.FinishBatch, ReportLoad: config.ReportLoad, ServesLate: servesLate,
		StallTimeout: cmp.Or(config.StallTimeout, netconn.StallTimeout), HandshakeTimeout: config.HandshakeTimeout, IdleTimeout: idleTimeout,
	}); err != nil {
		return fmt.Errorf("serve device port: %w", err)
	}
	return nil
}
