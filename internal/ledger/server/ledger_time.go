package server

import (
	"context"
	"time"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
)

// timeCommitDelay bounds the rate of the log entries that anyone can cause with reads.
const timeCommitDelay = 50 * time.Millisecond

// timeRefreshes lets concurrent reads share an entry that advances ledger time.
type timeRefreshes struct {
	sharedBarrier
	// lastStartTime belongs to the running barrier.
	lastStartTime time.Time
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
	return s.timeRefreshes.awaitBarrier(ctx, 0, func() error {
		if estimateMs, _ := s.replica.GetLedgerTime(); s.isTimeCommitted(estimateMs) {
			return nil
		}
		time.Sleep(time.Until(s.timeRefreshes.lastStartTime.Add(timeCommitDelay)))
		s.timeRefreshes.lastStartTime = time.Now()
		return s.proposeTime()
	})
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
