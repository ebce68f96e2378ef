package archiving

import (
	"cmp"
	"context"
	"log/slog"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func (a *Archiver) getArchivedPosition() uint64 {
	return *cmp.Or(a.storedPosition.Load(), new(a.config.Replica.GetArchivedPosition()))
}

func (a *Archiver) measureLag() lag {
	return a.lag.measureLag(a.ledger.GetState().Position, a.getArchivedPosition())
}

// task is an activity that fails and recovers independently. The status shows the error of the first that has one.
type task int

const (
	sessionTask task = iota
	writeTask
	heartbeatTask
	nodeTask
	maintenanceTask
	taskCount
)

type failureTable struct {
	logger *slog.Logger
	mutex  sync.Mutex
	errors [taskCount]error
}

// reportResult logs the first of consecutive failures. It ignores a failure after the end of ctx.
func (f *failureTable) reportResult(ctx context.Context, source task, err error) {
	if err != nil && ctx.Err() != nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err != nil && cmp.Or(f.errors[:]...) == nil {
		f.logger.Warn("cannot use the log archive", "error", err)
	}
	f.errors[source] = err
}

func (f *failureTable) clearErrors(sources ...task) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, source := range sources {
		f.errors[source] = nil
	}
}

func (f *failureTable) getError() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return cmp.Or(f.errors[:]...)
}

func (f *failureTable) getTaskError(source task) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.errors[source]
}

// GetStatus describes the archive from local state.
func (a *Archiver) GetStatus() *fedfencev1.LogArchiveStatus {
	status := &fedfencev1.LogArchiveStatus{State: a.ledger.GetState().LogArchive, ArchivedPosition: a.getArchivedPosition()}
	if a.archive != nil {
		status.Location, status.LagMs = strings.ToValidUTF8(a.archive.String(), "?"), a.measureLag().age.Milliseconds()
	}
	if err := a.failures.getError(); err != nil {
		status.Error = strings.ToValidUTF8(err.Error(), "?")
	}
	return status
}

func (a *Archiver) registerMetrics() {
	addGauge := func(name, help string, read func() float64) {
		promauto.With(a.config.Node.Metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: "fedfence_ledger_archive_" + name, Help: help}, read)
	}
	numbers := map[bool]float64{true: 1}
	addGauge("configured", "1 if this node has a log archive.", func() float64 { return numbers[a.archive != nil] })
	addGauge("attached", "1 while the ledger waits for the log archive.", func() float64 { return numbers[a.isAttached()] })
	addGauge("failing", "1 while this node cannot use the log archive.", func() float64 { return numbers[a.failures.getError() != nil] })
	addGauge("lag_seconds", "How long the first record that the log archive lacks has waited.", func() float64 { return float64(a.GetStatus().GetLagMs()) / 1e3 })
	addGauge("change_timestamp_seconds", "Ledger time of the last attachment or detachment.", func() float64 {
		return float64(a.ledger.GetState().LogArchive.GetChangeTimeMs()) / 1e3
	})
	addGauge("verified_timestamp_seconds", "Ledger time of the last replay by 'fedfence archive verify', or 0.", func() float64 {
		return float64(a.ledger.GetState().LogArchive.GetVerifiedTimeMs()) / 1e3
	})
}
