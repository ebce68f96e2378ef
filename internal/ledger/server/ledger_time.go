package server

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
)

// timeCommitDelay bounds the rate of the log entries that anyone can cause with reads.
const timeCommitDelay = 50 * time.Millisecond

// timeRefreshTimeout bounds a read's wait for the disks. It is half of the clients' default attempt timeout.
const timeRefreshTimeout = 500 * time.Millisecond

// timeRefreshes lets concurrent reads share an entry that advances ledger time.
type timeRefreshes struct {
	sharedBarrier
	// lastStartTime belongs to the running barrier.
	lastStartTime time.Time
	// pendingDeadline is timeRefreshTimeout after the proposal of the pending entry, or nil.
	pendingDeadline atomic.Pointer[time.Time]
}

// awaitCommit shares a call of proposeTime, unless isCurrent. It returns nil after timeRefreshTimeout, because
// the committed time never decreases either. After pendingDeadline it does so at once, so reads do not fill their lane.
func (r *timeRefreshes) awaitCommit(ctx context.Context, isCurrent func() bool, proposeTime func() error) error {
	deadline := cmp.Or(r.pendingDeadline.Load(), new(time.Now().Add(timeRefreshTimeout)))
	waitContext, cancel := context.WithDeadline(ctx, *deadline)
	defer cancel()
	err := r.awaitBarrier(waitContext, 0, func() error {
		if isCurrent() {
			return nil
		}
		time.Sleep(time.Until(r.lastStartTime.Add(timeCommitDelay)))
		r.lastStartTime = time.Now()
		r.pendingDeadline.Store(new(r.lastStartTime.Add(timeRefreshTimeout)))
		defer r.pendingDeadline.Store(nil)
		return proposeTime()
	})
	if waitContext.Err() != nil {
		return ctx.Err()
	}
	return err
}

// reportsLedgerTime is true of the reads that return ledger time, or decide with it whether a mandate has expired.
// They use the time of the last applied entry: a replica's estimate may be ahead of another's, and is lost in a restart.
func reportsLedgerTime(procedure string) bool {
	switch procedure {
	case rpc.StudyServiceGetClusterInfoProcedure, rpc.StudyServiceGetStudyProcedure, rpc.StudyServiceListStudiesProcedure,
		rpc.PatientServiceGetAuditProcedure, rpc.ReceiptServiceGetReceiptProcedure, rpc.DeviceServiceListDeviceMandatesProcedure:
		return true
	}
	return false
}

// awaitCurrentTime is awaitBarrier, and commits an entry if the last one is more than timeCommitDelay older than the call.
func (s *server) awaitCurrentTime(ctx context.Context) error {
	estimateMs, isConfirmed := s.replica.GetLedgerTime()
	if err := s.awaitBarrier(ctx); err != nil || !isConfirmed || s.isTimeCommitted(estimateMs) {
		return err
	}
	isCurrent := func() bool {
		estimateMs, _ := s.replica.GetLedgerTime()
		return s.isTimeCommitted(estimateMs)
	}
	return s.timeRefreshes.awaitCommit(ctx, isCurrent, s.proposeTime)
}

func (s *server) isTimeCommitted(estimateMs int64) bool {
	return estimateMs-s.ledger.GetState().TimeMs <= timeCommitDelay.Milliseconds()
}

func (s *server) commitTime() error {
	time.Sleep(timeCommitDelay)
	return s.proposeTime()
}

func (s *server) proposeTime() error {
	// Closing the replica ends the call.
	return s.majority.runWhileReachable(context.Background(), s.replica.CommitTime)
}
