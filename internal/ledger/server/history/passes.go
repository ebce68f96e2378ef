package history

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maintenanceInterval  = time.Second
	recoveryPollInterval = maintenanceInterval / 10
	fileCheckInterval    = maintenanceInterval / 4
	progressSaveInterval = time.Minute
	// scrubModelsPerInterval is 345,000 a day, whatever the size of the store.
	scrubModelsPerInterval = 4
	longRepairModelCount   = 16
	longSurveyTimeout      = 3 * time.Second
	errorLogInterval       = 30 * time.Second
)

// IsPromotable reports whether a learner may vote. Signed records cannot be recomputed, so it needs
// their segments too.
func (m *Maintainer) IsPromotable() bool {
	return m.hasHeadModels.Load() && m.fileChecks.hasCheckedListableFiles.Load() && m.segments.HasPeerSegments(m.ledger.ListSegments())
}

// RunUntilDone runs separate loops, because fetching the older models can take hours,
// and neither a learner's promotion nor the cleanup may wait for that.
func (m *Maintainer) RunUntilDone(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { m.repeatPass(ctx, "head models", maintenanceInterval, m.maintainHeadModels) })
	if !protocol.IsGateway(m.name) {
		loops.Go(func() { m.repeatPass(ctx, "older models", maintenanceInterval, m.maintainOlderModels) })
		loops.Go(func() { m.repeatPass(ctx, "model scrub", maintenanceInterval, m.scrubModels) })
		loops.Go(func() { m.repeatPass(ctx, "accepted losses", acceptedLossInterval, m.recordAllRepairs) })
		loops.Go(func() { m.repeatPass(ctx, "models of lost segments", maintenanceInterval, m.salvageNewLosses) })
		loops.Go(func() { m.repeatPass(ctx, "scrub of salvaged models", salvageScrubInterval, m.scrubSalvagedModels) })
	}
	loops.Go(func() { m.repeatPass(ctx, "segments", maintenanceInterval, m.maintainSegments) })
	loops.Go(func() { m.repeatPass(ctx, "file check", fileCheckInterval, m.checkFiles) })
	if m.objects != nil {
		loops.Go(func() { m.repeatPass(ctx, "object store", maintenanceInterval, m.uploadHistory) })
	}
	m.repeatPass(ctx, "model progress", progressSaveInterval, func(context.Context) error {
		if !m.replica.IsServing() {
			return rpcerror.ErrRecovering
		}
		return m.models.SaveProgress()
	})
	loops.Wait()
	_ = m.models.SaveProgress() // A failure costs only a rescan.
}

// repeatPass calls runPass until ctx ends. It repeats sooner after errRecovering,
// because a learner's promotion waits for the first complete pass.
func (m *Maintainer) repeatPass(ctx context.Context, taskName string, interval time.Duration, runPass func(context.Context) error) {
	var loggedTime time.Time
	for {
		delay, err := interval, runPass(ctx)
		if errors.Is(err, rpcerror.ErrRecovering) {
			delay, err = recoveryPollInterval, nil
		}
		if timeutil.SleepUntilMultiple(ctx, delay) != nil {
			return
		}
		if err != nil && time.Since(loggedTime) >= errorLogInterval {
			loggedTime = time.Now()
			m.logger.Warn("maintenance is incomplete and will be retried", "task", taskName, "error", err)
		}
	}
}

func (m *Maintainer) maintainHeadModels(ctx context.Context) error {
	if !m.replica.IsServing() {
		m.hasHeadModels.Store(false)
		return rpcerror.ErrRecovering
	}
	cleanupErr := errors.Join(m.models.PrepareDirectories(), m.models.DeleteEndedCandidates(), m.deleteAbandonedModels(),
		m.models.DeleteObsoleteCandidates(m.ledger.GetState().TimeMs, m.isManifestObsolete))
	if protocol.IsGateway(m.name) {
		// A gateway is no model holder. It fetches a model only when a client asks for it.
		return cleanupErr
	}
	repairErr := m.RunWithSegments(ctx, func() error { return m.models.RepairHeadModels(ctx) })
	m.hasHeadModels.Store(repairErr == nil)
	return errors.Join(cleanupErr, repairErr)
}

// isManifestObsolete is a modelstore.ManifestCheck: a mandate that has ceased to cover a round never covers it again.
func (m *Maintainer) isManifestObsolete(studyID uint32, round uint64, data []byte) bool {
	manifest, manifestErr := consent.ParseBitmap(data)
	study, studyErr := m.ledger.GetStudy(studyID)
	if manifestErr != nil || studyErr != nil {
		return false
	}
	uncovered, rejection := m.ledger.FindUncovered(studyID, study.GetEpoch(), round, manifest, 0)
	return rejection == nil && !uncovered.IsEmpty()
}

func (m *Maintainer) maintainOlderModels(ctx context.Context) error {
	if !m.canFetchHistory() {
		return rpcerror.ErrRecovering
	}
	if len(m.models.ListBacklogs()) > 0 {
		for _, response := range m.surveyModelPeers(ctx) {
			_ = m.models.RepairLastVersions(ctx, response.GetFirstMissingVersions()) // RepairNewVersions reports what still fails.
		}
	}
	err := m.RunWithSegments(ctx, func() error { return m.models.RepairNewVersions(ctx) })
	if !m.replica.IsServing() {
		return rpcerror.ErrRecovering
	}
	return errors.Join(err, m.RunWithSegments(ctx, func() error { return m.models.ArchiveModels(ctx) }))
}

// surveyModelPeers is surveyPeers for a replica that lacks models. A long repair asks only once, and
// on a slow link the answers queue behind the head models, so it waits longer for them.
func (m *Maintainer) surveyModelPeers(ctx context.Context) []*fedfencev1.ListMissingHistoryResponse {
	switch missingCount := m.models.CountMissingModels(); {
	case missingCount == 0:
		return nil
	case missingCount < longRepairModelCount:
		return m.surveyPeers(ctx)
	}
	return m.sendSurvey(ctx, &fedfencev1.ListMissingHistoryRequest{}, longSurveyTimeout)
}

func (m *Maintainer) deleteAbandonedModels() error {
	if m.abandonedDeleted {
		return nil
	}
	holder, serving := m.replica.GetModelHolder()
	if !serving || !slices.ContainsFunc(m.ledger.GetState().Membership.GetMembers(), func(member *fedfencev1.Member) bool {
		return member.GetRaftId() == holder.GetRaftId() && member.GetIncarnation() == holder.GetIncarnation()
	}) {
		return nil
	}
	err := errors.Join(m.models.DeleteAbandonedInitialModels(), m.models.RegisterInheritedCandidates())
	m.abandonedDeleted = err == nil
	return err
}

func (m *Maintainer) scrubModels(ctx context.Context) error {
	if !m.replica.IsServing() {
		return rpcerror.ErrRecovering
	}
	retryErr := m.models.RetryMissingModels(ctx)
	m.scrubDebtBytes = max(0, m.scrubDebtBytes-modelstore.ScrubBytesPerSecond)
	for count := 0; count < scrubModelsPerInterval && m.scrubDebtBytes < modelstore.ScrubBytesPerSecond; count++ {
		sizeBytes, cycleComplete, err := m.models.ScrubNextModel(ctx)
		m.scrubDebtBytes += sizeBytes
		if err != nil || cycleComplete {
			return errors.Join(retryErr, err)
		}
	}
	return retryErr
}
