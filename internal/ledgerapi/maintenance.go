package ledgerapi

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/timeutil"
)

const (
	maintenanceInterval  = time.Second
	progressSaveInterval = time.Minute
	// The scrub verifies at most this much per maintenanceInterval, whatever the
	// size of the store: 345,000 small models or 45 GB a day.
	scrubModelsPerInterval = 4
	scrubBytesPerInterval  = 512 << 10
	errorLogInterval       = 30 * time.Second
)

// modelMaintainer drives the model store's cleanup, repair and scrub.
type modelMaintainer struct {
	*server
	// repaired is whether the last pass, on a recovered replica, found every model present.
	repaired         *atomic.Bool
	abandonedDeleted bool
	scrubDebtBytes   int
}

func (m *modelMaintainer) runUntilDone(ctx context.Context) {
	savedTime, loggedTime := time.Now(), time.Time{}
	for {
		interval := maintenanceInterval
		var err error
		if m.replica.IsServing() {
			err = m.runPass(ctx)
		} else {
			// A learner's promotion waits for the first pass.
			interval /= 10
			m.repaired.Store(false)
		}
		stopping := timeutil.Sleep(ctx, interval) != nil
		if stopping || time.Since(savedTime) >= progressSaveInterval {
			savedTime, err = time.Now(), errors.Join(err, m.models.SaveProgress())
		}
		if stopping {
			return
		}
		if err != nil && time.Since(loggedTime) >= errorLogInterval {
			loggedTime = time.Now()
			m.logger.Warn("model maintenance is incomplete and will be retried", "error", err)
		}
	}
}

func (m *modelMaintainer) runPass(ctx context.Context) error {
	cleanupErr := errors.Join(m.models.PrepareDirectories(), m.models.DeleteEndedCandidates(), m.deleteAbandonedModels())
	repairErr := m.models.RepairNewVersions(ctx)
	m.repaired.Store(repairErr == nil)
	return errors.Join(cleanupErr, repairErr, m.scrubModels(ctx))
}

func (m *modelMaintainer) deleteAbandonedModels() error {
	if m.abandonedDeleted {
		return nil
	}
	holder, serving := m.replica.GetModelHolder()
	if !serving || !slices.ContainsFunc(m.ledger.GetState().Membership.GetMembers(), func(member *fedfencev1.Member) bool {
		return member.GetRaftId() == holder.GetRaftId() && member.GetIncarnation() == holder.GetIncarnation()
	}) {
		return nil
	}
	err := m.models.DeleteAbandonedInitialModels()
	m.abandonedDeleted = err == nil
	return err
}

func (m *modelMaintainer) scrubModels(ctx context.Context) error {
	m.scrubDebtBytes = max(0, m.scrubDebtBytes-scrubBytesPerInterval)
	for count := 0; count < scrubModelsPerInterval && m.scrubDebtBytes < scrubBytesPerInterval; count++ {
		sizeBytes, cycleComplete, err := m.models.ScrubNextModel(ctx)
		m.scrubDebtBytes += sizeBytes
		if err != nil || cycleComplete {
			return err
		}
	}
	return nil
}
