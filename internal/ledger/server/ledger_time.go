package server

import (
	"context"
	"time"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/barrier"
)

// timeCommitDelay bounds the rate of the log entries that anyone can cause with reads.
const timeCommitDelay = 50 * time.Millisecond

// timeRefreshTimeout bounds a read's wait for the disks. It is half of the clients' default attempt timeout.
const timeRefreshTimeout = 500 * time.Millisecond

// timeRefreshes lets concurrent reads share an entry that advances ledger time.
type timeRefreshes struct{ barrier.Bounded }

// awaitCommit shares a call of proposeTime, unless isCurrent. It returns nil after timeRefreshTimeout, because
// the committed time never decreases either.
func (r *timeRefreshes) awaitCommit(ctx context.Context, isCurrent func() bool, proposeTime func() error) error {
	return r.AwaitWrite(ctx, timeRefreshTimeout, timeCommitDelay, isCurrent, proposeTime)
}

// reportsLedgerTime is true of the reads that return ledger time, or decide with it whether a mandate has expired.
// They use the time of the last applied entry: a replica's estimate may be ahead of another's, and is lost in a restart.
func reportsLedgerTime(procedure string) bool {
	switch procedure {
	case rpc.StudyServiceGetClusterInfoProcedure, rpc.StudyServiceGetStudyProcedure, rpc.StudyServiceListStudiesProcedure,
		rpc.PatientServiceGetAuditProcedure, rpc.PatientServiceGetKeyPositionProcedure, rpc.ReceiptServiceGetReceiptProcedure, rpc.DeviceServiceListDeviceMandatesProcedure:
		return true
	}
	return false
}

// awaitCurrentTime is awaitBarrier, and refreshTime for the time of the call.
func (s *server) awaitCurrentTime(ctx context.Context) error {
	estimateMs, isConfirmed := s.replica.GetLedgerTime()
	if err := s.awaitBarrier(ctx); err != nil || !isConfirmed {
		return err
	}
	return s.refreshTime(ctx, estimateMs)
}

// refreshTime commits an entry if the last one is more than timeCommitDelay older than estimateMs.
func (s *server) refreshTime(ctx context.Context, estimateMs int64) error {
	if s.isTimeCommitted(estimateMs) {
		return nil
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

func (s *server) awaitNewEntry(ctx context.Context) error {
	if err := s.awaitBarrier(ctx); err != nil {
		return err
	}
	return s.majority.runWhileReachable(ctx, s.replica.CommitTime)
}
