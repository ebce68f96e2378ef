package server

import (
	"context"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/health"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
)

const (
	// readinessInterval bounds the rate of the barriers that overlapping requests for /readyz cause.
	readinessInterval = 50 * time.Millisecond
	// readinessTimeout lets a replica without a majority answer before a probe's usual timeout of 5 s.
	readinessTimeout = 4 * time.Second
)

func (s *server) checkReadiness() error {
	if s.draining.Err() != nil {
		return rpcerror.ErrDraining
	}
	if err := health.CheckConsentService(s.replica.GetStatus()); err != nil {
		return err
	}
	return s.readinessChecks.AwaitBarrier(context.Background(), readinessInterval, s.confirmHealth)
}

// confirmHealth ignores a fault of the clocks or the disk space that affects the whole cluster.
// Consent writes still commit then, and a load balancer would otherwise send them to no replica.
func (s *server) confirmHealth() error {
	ctx, cancel := context.WithTimeout(s.draining, readinessTimeout)
	defer cancel()
	leaderView, err := s.replica.SendHeartbeat(ctx, new(fedfencev1.HeartbeatRequest))
	if err != nil {
		return health.ErrUnconfirmed
	}
	status := s.replica.GetStatus()
	status.ClockConfirmed = status.GetClockConfirmed() || !leaderView.GetClockConfirmed()
	status.DiskReserved = status.GetDiskReserved() && s.replica.CheckMajorityDiskSpace() == nil
	return health.CheckReplica(status)
}
