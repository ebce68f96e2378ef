package server

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics have no label for a patient, so they reveal no membership.
type metrics struct {
	writeSeconds    prometheus.Histogram
	delayedWrites   prometheus.Counter
	accessLogErrors prometheus.Counter
	backupTime      prometheus.Gauge
}

func (s *server) registerMetrics(registry prometheus.Registerer, dataDirectory string) {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("fedfence_ledger_", registry))
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	// The replica registers its own gauges for leadership, recovery and position.
	addGauge("has_quorum", "1 while this replica serves and has a leader. A leader without a majority steps down.", func() float64 {
		if s.hasLeader() {
			return 1
		}
		return 0
	})
	addGauge("active_requests", "Control API calls and streams in progress.", func() float64 { return float64(s.activeCount.Load()) })
	addGauge("disk_free_bytes", "Available space on the file system of the data directory.", func() float64 {
		usage, err := vfs.Default.GetDiskUsage(dataDirectory)
		if err != nil {
			return math.NaN()
		}
		return float64(usage.AvailBytes)
	})
	addGauge("missing_models", "Older models that this replica has yet to fetch.", func() float64 { return float64(s.countMissingModels()) })
	addGauge("segments", "Segments that the ledger refers to.", func() float64 { return float64(len(s.listSegments())) })
	addGauge("missing_segments", "Segments that this replica has yet to fetch.", func() float64 { return float64(s.countSegmentCopies().Missing) })
	addGauge("uploaded_segments", "Segments that this replica has verified in the object store.", func() float64 { return float64(s.countSegmentCopies().Uploaded) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "segment_repairs_total", Help: "Segments fetched from other replicas or the object store."},
		func() float64 { return float64(s.segments.GetRepairCount()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "model_repairs_total", Help: "Model files fetched from other replicas."},
		func() float64 { return float64(s.models.GetRepairCount()) })
	registry.MustRegister(abortCollector{s.ledger})
	s.metrics = &metrics{
		accessLogErrors: factory.NewCounter(prometheus.CounterOpts{
			Name: "access_log_errors_total", Help: "Failed writes of the access log, and entries that its buffer had no room for.",
		}),
		backupTime: factory.NewGauge(prometheus.GaugeOpts{
			Name: "backup_timestamp_seconds", Help: "Unix time at which a backup last reported its completion to this process, or 0.",
		}),
		writeSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "consent_write_seconds", Help: "Time from the arrival of a single grant or revocation to its acknowledgement.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 15),
		}),
		delayedWrites: factory.NewCounter(prometheus.CounterOpts{
			Name: "rate_limited_requests_total", Help: "Consent requests whose patient exceeded the write rate limit.",
		}),
	}
}
