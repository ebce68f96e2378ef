package server

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// ownershipLog logs and counts each time that this aggregator becomes or stops being a study's coordinator.
type ownershipLog struct {
	name   string
	logger *slog.Logger
	// first counts the studies that had no earlier coordinator.
	first, acquired, lost prometheus.Counter
}

func newOwnershipLog(name string, logger *slog.Logger, registry prometheus.Registerer) *ownershipLog {
	changes := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "fedfence_aggregator_coordinator_changes_total",
		Help: "Studies that this aggregator began to coordinate as their first coordinator, acquired from another, or lost to another.",
	}, []string{"change"})
	registry.MustRegister(changes)
	return &ownershipLog{name, logger, changes.WithLabelValues("first"), changes.WithLabelValues("acquired"), changes.WithLabelValues("lost")}
}

// recordChange takes two states of one study, of which previous may be nil. Epochs between them may have been missed.
func (o *ownershipLog) recordChange(previous, current *fedfencev1.Study) {
	if current.GetEpoch() == previous.GetEpoch() {
		return
	}
	if previous.GetCoordinator() == o.name {
		o.lost.Inc()
		o.logger.Info("stopped coordinating study", "study_id", current.GetId(), "epoch", current.GetEpoch(), "coordinator", current.GetCoordinator())
	}
	if current.GetCoordinator() != o.name {
		return
	}
	if current.GetEpoch() == 1 {
		o.first.Inc()
	} else {
		o.acquired.Inc()
	}
	o.logger.Info("started coordinating study", "study_id", current.GetId(), "epoch", current.GetEpoch(), "previous_coordinator", previous.GetCoordinator())
}
