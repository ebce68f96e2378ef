package server

import (
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/health"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// metrics have no label for a patient, so they reveal no membership.
type metrics struct {
	writeSeconds    prometheus.Histogram
	queueSeconds    prometheus.Gauge
	delayedWrites   prometheus.Counter
	accessLogErrors prometheus.Counter
	backupTime      prometheus.Gauge
}

func (s *server) registerMetrics(registry prometheus.Registerer, dataDirectory string) {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("fedfence_ledger_", registry))
	addGauge := func(name, help string, read func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, read)
	}
	addBooleanGauge := func(name, help string, read func() bool) {
		addGauge(name, help, func() float64 {
			if read() {
				return 1
			}
			return 0
		})
	}
	// The replica registers its own gauges for leadership, recovery and position.
	addBooleanGauge("has_quorum", "1 while this replica serves, has a leader and applies pending writes. A leader without a majority steps down.",
		func() bool { return hasQuorum(s.replica.GetStatus()) })
	addBooleanGauge("object_store_failing", "1 if an upload or a check of an object failed in the last pass.", s.history.IsObjectStoreFailing)
	addGauge("active_requests", "Control API calls and streams in progress.", func() float64 { return float64(s.activeCount.Load()) })
	addGauge("disk_free_bytes", "Available space on the file system of the data directory.", func() float64 {
		usage, err := vfs.Default.GetDiskUsage(dataDirectory)
		if err != nil {
			return math.NaN()
		}
		return float64(usage.AvailBytes)
	})
	addGauge("disk_free_inodes", "Free inodes on the file system of the data directory, or NaN if it has no limit.", func() float64 {
		usage := storage.GetSystemInodeUsage(dataDirectory)
		if usage.TotalCount == 0 {
			return math.NaN()
		}
		return float64(usage.FreeCount)
	})
	addHistoryGauge := func(name, help string, getCount func(*fedfencev1.ReplicaStatus) uint64) {
		addGauge(name, help, func() float64 { return float64(getCount(s.history.DescribeHistory(new(fedfencev1.ReplicaStatus)))) })
	}
	addHistoryGauge("missing_models", "Older models that this replica has yet to fetch.", (*fedfencev1.ReplicaStatus).GetMissingModelCount)
	addHistoryGauge("lost_models", "Missing models that neither a replica nor the object store has.", (*fedfencev1.ReplicaStatus).GetLostModelCount)
	addHistoryGauge("segments", "Segments that the ledger refers to.", (*fedfencev1.ReplicaStatus).GetSegmentCount)
	addHistoryGauge("missing_segments", "Segments that this replica has yet to fetch.", (*fedfencev1.ReplicaStatus).GetMissingSegmentCount)
	addHistoryGauge("lost_segments", "Missing segments that neither a replica nor the object store has.", (*fedfencev1.ReplicaStatus).GetLostSegmentCount)
	addHistoryGauge("uploaded_segments", "Segments that this replica has verified in the object store.", (*fedfencev1.ReplicaStatus).GetUploadedSegmentCount)
	addGauge("disconnected_gateways", "Gateways among the members with which this replica has no direct connection.", func() float64 {
		return float64(len(slices.DeleteFunc(s.replica.GetStatus().GetDisconnectedMembers(), func(name string) bool { return !protocol.IsGateway(name) })))
	})
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "segment_repairs_total", Help: "Segments fetched from other replicas or the object store."},
		func() float64 { return float64(s.history.GetSegmentReplicator().GetRepairCount()) })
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
		queueSeconds: factory.NewGauge(prometheus.GaugeOpts{
			Name: "consent_queue_seconds", Help: "Time that a consent write now waits for a core or a link. Aggregators yield above 0.02.",
		}),
		delayedWrites: factory.NewCounter(prometheus.CounterOpts{
			Name: "rate_limited_requests_total", Help: "Consent requests whose patient exceeded the write rate limit.",
		}),
	}
}

func hasQuorum(status *fedfencev1.ReplicaStatus) bool {
	return health.CheckCommits(status) == nil
}
