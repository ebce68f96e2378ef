package server

import (
	"context"
	"slices"
	"time"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/barrier"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
)

// timeCommitDelay bounds the rate of the log entries that anyone can cause with reads.
const timeCommitDelay = 50 * time.Millisecond

// timeRefreshTimeout bounds a read's wait for the disks. It is half of the clients' default attempt timeout.
const timeRefreshTimeout = 500 * time.Millisecond

// maxTimeCommitCount entries, which are timeCommitDelay apart, cover the difference between the estimates of a replica and its leader.
const maxTimeCommitCount = 2 + consent.MaxClockOffsetMs/int(timeCommitDelay/time.Millisecond)

// timeRefreshes lets concurrent reads share an entry that advances ledger time.
type timeRefreshes struct{ barrier.Bounded }

// awaitCommit shares a call of proposeTime, unless isCurrent. It returns nil after timeRefreshTimeout, because
// the committed time never decreases either, and readMandates waits for an expiry.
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
	if err := s.awaitBarrier(ctx); err != nil {
		return err
	}
	if !isConfirmed {
		// After a stall or a partition, the barrier's round trip confirms the clock again.
		if estimateMs, isConfirmed = s.replica.GetLedgerTime(); !isConfirmed {
			return nil
		}
	}
	return s.refreshTime(ctx, estimateMs)
}

// estimateTimeMs returns ledger time. While that is stopped, it returns this node's clock if that is later.
func (s *server) estimateTimeMs() int64 {
	estimateMs, isConfirmed := s.replica.EstimateLedgerTime()
	if !isConfirmed {
		return max(estimateMs, s.node.ReadClock().UnixMilli())
	}
	return estimateMs
}

// awaitCommittedTime commits entries until their time is at least timeMs, which estimateTimeMs has reached.
// The first entry needs no confirmed estimate: the leader dates it, and a distant replica cannot tell whether ledger time runs.
// If the estimate stays unconfirmed for timeRefreshTimeout, it returns nil without reaching timeMs.
func (s *server) awaitCommittedTime(ctx context.Context, timeMs int64) error {
	deadline := time.Now().Add(timeRefreshTimeout)
	for commitCount := 0; s.ledger.GetState().TimeMs < timeMs && commitCount < maxTimeCommitCount; {
		var err error
		if _, isConfirmed := s.replica.EstimateLedgerTime(); isConfirmed || commitCount == 0 {
			commitCount++
			err = s.timeCommits.AwaitBarrier(ctx, 0, s.commitTime)
		} else if time.Now().Before(deadline) {
			// After a stall, the next probes confirm the clock again.
			err = timeutil.Sleep(ctx, timeCommitDelay)
		} else {
			break
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readMandates calls read with the committed time. That may lag, so if a mandate which the response
// shows as active has expired meanwhile, it commits the time and reads again. No other read waits for a slow disk.
// While ledger time is stopped, the committed time decides, as it does in the state machine. Revocations,
// recoveries and grants begin with these reads, so an unconfirmed clock must neither fail one nor hide a mandate.
func readMandates[Response any](ctx context.Context, s *server, read func(nowMs int64) (Response, error), listActiveExpiries func(Response) []int64) (Response, error) {
	response, err := read(s.ledger.GetState().TimeMs)
	if err != nil {
		return response, err
	}
	expiriesMs := listActiveExpiries(response)
	if len(expiriesMs) == 0 {
		return response, nil
	}
	estimateMs := s.estimateTimeMs()
	if expiriesMs = slices.DeleteFunc(expiriesMs, func(expiryMs int64) bool { return !consent.IsExpired(expiryMs, estimateMs) }); len(expiriesMs) == 0 {
		return response, nil
	}
	call := limits.GetCall(ctx)
	call.ReleaseSlot()
	if err = s.awaitCommittedTime(ctx, slices.Max(expiriesMs)-consent.MaxClockOffsetMs); err == nil {
		err = call.AcquireSlot(ctx)
	}
	if err != nil {
		return *new(Response), err
	}
	return read(s.ledger.GetState().TimeMs)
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
