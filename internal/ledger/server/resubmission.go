package server

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

const (
	minResubmissionDelay = 100 * time.Millisecond
	maxResubmissionDelay = 30 * time.Second
)

// resubmitSavedRevocations submits the revocations that the replica had at its start, and that the majority lacks.
func (s *server) resubmitSavedRevocations(ctx context.Context) {
	for delay := minResubmissionDelay; ; delay = min(2*delay, maxResubmissionDelay) {
		err := s.replica.DrainSavedRevocations(func(records []*fedfencev1.Record, isCommitted bool) error {
			return s.resubmitRevocations(ctx, records, isCommitted)
		})
		if err == nil || timeutil.Sleep(ctx, delay) != nil {
			return
		}
		s.logger.Warn("resubmitting revocations failed and will be retried", "error", err)
	}
}

func (s *server) resubmitRevocations(ctx context.Context, records []*fedfencev1.Record, isCommitted bool) error {
	// The barrier waits until the replica serves.
	if err := s.replica.ReadBarrier(ctx); err != nil {
		return err
	}
	var acceptedCount, rejectedCount atomic.Int64
	err := runInRecordOrder(records, func(record *fedfencev1.Record) error {
		if isNeeded, err := s.ledger.NeedsResubmission(record, isCommitted); !isNeeded {
			return err
		}
		rejection, err := s.submitRevocation(ctx, record.GetCommand())
		if rejection != nil {
			rejectedCount.Add(1)
			s.logger.Error("the majority rejected a revocation from this replica's earlier log", "earlier_position", record.GetPosition(), "error", rejection)
		} else if err == nil {
			acceptedCount.Add(1)
		}
		return err
	})
	if acceptedCount.Load()+rejectedCount.Load() > 0 {
		s.logger.Warn("resubmitted revocations that the majority lacked", "accepted_count", acceptedCount.Load(), "rejected_count", rejectedCount.Load())
	}
	return err
}

// runInRecordOrder runs consecutive signed writes concurrently. Any other command may change a key or
// a credential, so it runs alone, and only if the earlier records have succeeded.
func runInRecordOrder(records []*fedfencev1.Record, run func(*fedfencev1.Record) error) error {
	var signedWrites errgroup.Group
	signedWrites.SetLimit(maxRelayCount)
	for _, record := range records {
		if statemachine.GetSignedWrite(record.GetCommand()) != nil {
			signedWrites.Go(func() error { return run(record) })
		} else if err := signedWrites.Wait(); err != nil {
			return err
		} else if err := run(record); err != nil {
			return err
		}
	}
	return signedWrites.Wait()
}

// submitRevocation returns a final rejection, or an error after which the call must be repeated.
// A signed write is authenticated again, because the majority may know other keys of its patient.
func (s *server) submitRevocation(ctx context.Context, command *fedfencev1.Command) (rejection, err error) {
	ctx, cancel := context.WithTimeout(ctx, limits.LongTimeout)
	defer cancel()
	if signed := statemachine.GetSignedWrite(command); signed != nil {
		_, err := s.relayToEachMember(ctx, &fedfencev1.WriteRequest{Write: signed}, s.replica.GetStatus().GetLeader())
		if errors.Is(err, rpcerror.ErrRecovering) {
			return nil, err
		}
		return err, nil
	}
	results, err := s.replica.ProposeCommands(ctx, command)
	switch {
	case err != nil || results[0].GetRejection() == nil:
		return nil, err
	case results[0].GetRejection().GetIsRetryable():
		return nil, rpcerror.WrapRejection(results[0].GetRejection())
	}
	return rpcerror.WrapRejection(results[0].GetRejection()), nil
}
