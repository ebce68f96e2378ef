package archiving

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	eventActor = "archive"
	// Each detachment delays writes, so the time before the next attachment doubles from minAttachDelay
	// to maxAttachDelay, until an attachment has lasted for maxAttachDelay.
	minAttachDelay = time.Second
	maxAttachDelay = time.Minute
	minRetryDelay  = 25 * time.Millisecond
	maxRetryDelay  = time.Second
)

// leadership is the leader's work in one term.
type leadership struct {
	*Archiver
	term uint64
	// needsFullCopy is set if a newly created archive may have records: those of a write in flight when it was emptied, without their models.
	needsFullCopy bool

	// eventMutex is held from the decision to attach or detach until its record is applied. It guards the remaining fields.
	eventMutex  sync.Mutex
	eventTime   time.Time
	attachDelay time.Duration
	// timeoutStartTime is the running time of the last event, or of the term's start: the previous leader may have written a heartbeat until then.
	timeoutStartTime time.Duration
}

func (l *leadership) runUntilDeposed(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	l.timeoutStartTime = l.lag.clock.ReadTime()
	var group sync.WaitGroup
	if l.archive != nil {
		group.Go(func() { l.runSessions(ctx) })
	}
	group.Go(func() {
		for timeutil.Sleep(ctx, pollInterval) == nil {
			l.detachIfLate(ctx)
		}
	})
	for timeutil.Sleep(ctx, pollInterval) == nil && l.getLeadingTerm() == l.term {
		l.measureLag()
	}
	cancel()
	group.Wait()
	l.failures.clearErrors(sessionTask)
	l.storedPosition.Store(nil)
}

func (l *leadership) runSessions(ctx context.Context) {
	needsListing := false
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		s := &session{leadership: l}
		err := s.runUntilFailure(ctx, needsListing)
		l.failures.reportResult(ctx, sessionTask, err)
		l.failures.clearErrors(writeTask, heartbeatTask, maintenanceTask)
		if s.hasCaughtUp.Load() {
			needsListing, delay = errors.Is(err, logarchive.ErrDamaged), minRetryDelay
		}
		_ = timeutil.Sleep(ctx, delay)
	}
}

func (l *leadership) detachIfLate(ctx context.Context) {
	l.eventMutex.Lock()
	defer l.eventMutex.Unlock()
	if !l.isAttached() || !l.measureLag().exceedsTimeout(l.detachTimeout) || l.lag.clock.ReadTime()-l.timeoutStartTime < l.detachTimeout {
		return
	}
	if time.Since(l.eventTime) > maxAttachDelay {
		l.attachDelay = 0
	}
	if l.commitEvent(ctx, fedfencev1.LogArchiveEvent_KIND_DETACHED) == nil { // It fails only at the end of the term.
		l.attachDelay = min(max(2*l.attachDelay, minAttachDelay), maxAttachDelay)
		l.config.Node.Logger.Error("detached the log archive: later writes are only on the replicas' disks",
			"archived_position", l.getArchivedPosition(), "error", l.failures.getError())
	}
}

func (l *leadership) attachIfDue(ctx context.Context) error {
	l.eventMutex.Lock()
	defer l.eventMutex.Unlock()
	if l.isAttached() || time.Since(l.eventTime) < l.attachDelay || l.ledger.GetState().ClusterVersion < statemachine.ArchiveClusterVersion {
		return nil
	}
	err := l.commitEvent(ctx, fedfencev1.LogArchiveEvent_KIND_ATTACHED)
	if err == nil {
		l.config.Node.Logger.Info("attached the log archive", "location", l.archive.String())
	}
	return err
}

func (l *leadership) commitEvent(ctx context.Context, kind fedfencev1.LogArchiveEvent_Kind) error {
	results, err := l.config.Replica.ProposeCommands(ctx, &fedfencev1.Command{
		RequestId: new(protocol.NewID())[:], Actor: eventActor,
		Kind: &fedfencev1.Command_LogArchiveEvent{LogArchiveEvent: &fedfencev1.LogArchiveEvent{Kind: kind, Term: l.term}},
	})
	if err != nil {
		return err
	} else if rejection := results[0].GetRejection(); rejection != nil {
		return fmt.Errorf("commit %v: %s", kind, rejection.GetMessage())
	}
	l.eventTime, l.timeoutStartTime = time.Now(), l.lag.clock.ReadTime()
	return nil
}

// isCurrent reports whether no event has been decided since the ledger had state.
func (l *leadership) isCurrent(state *fedfencev1.LogArchiveState) bool {
	l.eventMutex.Lock()
	defer l.eventMutex.Unlock()
	return l.getLeadingTerm() == l.term && l.ledger.GetState().LogArchive.GetChangePosition() == state.GetChangePosition()
}
