package replica

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const metricPrefix = "fedfence_replica_"

type metrics struct {
	writeSeconds  prometheus.Histogram
	sentSnapshots prometheus.Counter
}

func newMetrics(r *Replica) (*metrics, error) {
	m := &metrics{
		writeSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    metricPrefix + "log_write_seconds",
			Help:    "Duration of a durable write to the Raft log.",
			Buckets: prometheus.ExponentialBuckets(0.000125, 2, 15),
		}),
		sentSnapshots: prometheus.NewCounter(prometheus.CounterOpts{Name: metricPrefix + "sent_snapshots_total", Help: "Snapshots delivered to other replicas."}),
	}
	if r.config.Metrics == nil {
		return m, nil
	}
	newGauge := func(name, help string, getValue func(*v1.ReplicaStatus) float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, func() float64 { return getValue(r.GetStatus()) })
	}
	for _, collector := range []prometheus.Collector{
		m.writeSeconds,
		m.sentSnapshots,
		newGauge("term", "Current Raft term.", func(s *v1.ReplicaStatus) float64 { return float64(s.Term) }),
		newGauge("position", "Position of the last applied record.", func(s *v1.ReplicaStatus) float64 { return float64(s.Position) }),
		newGauge("cluster_version", "Committed cluster version.", func(s *v1.ReplicaStatus) float64 { return float64(s.ClusterVersion) }),
		newGauge("diverged_members", "Reachable members whose Merkle root differs from this replica's.", func(s *v1.ReplicaStatus) float64 { return float64(len(s.DivergedMembers)) }),
		newGauge("diverged_ledgers", "Ledgers in the quarantine that differed from the majority's.", func(*v1.ReplicaStatus) float64 { return float64(r.storage.CountDivergedLedgers()) }),
		newGauge("serving", "1 if recovery is complete.", func(s *v1.ReplicaStatus) float64 { return convertToFloat(s.Serving) }),
		newGauge("leader", "1 if this replica leads.", func(s *v1.ReplicaStatus) float64 { return convertToFloat(s.Leader == s.Member.Name) }),
		newGauge("time_ahead_seconds", "How far ledger time is ahead of the confirmed clock.", func(s *v1.ReplicaStatus) float64 { return float64(s.TimeAheadMs) / 1000 }),
		newGauge("clock_confirmed", "1 if a majority agrees on the time.", func(s *v1.ReplicaStatus) float64 { return convertToFloat(s.ClockConfirmed) }),
	} {
		if err := r.config.Metrics.Register(collector); err != nil {
			return nil, fmt.Errorf("register metrics: %w", err)
		}
	}
	return m, nil
}

func convertToFloat(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
