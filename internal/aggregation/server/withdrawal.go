package server

import (
	"context"
	"time"
)

// operationTimeout is for how long an operation that uploads and collections depend on may block. The view then
// becomes stale within view.FreshnessBound, and a successor still publishes within 10 s of the fault.
const operationTimeout = 2 * time.Second

// updateWithdrawal reports whether an operation is blocked. The aggregator then confirms no view, so it refuses devices, and the
// others replace it like a dead one. It does not exit: a disk that all aggregators share can stall, and they keep their updates.
// Only runHeartbeats calls it.
func (s *server) updateWithdrawal() (isWithdrawn bool) {
	err := s.watchdog.CheckOperations()
	if err != nil && !s.isWithdrawn {
		s.config.Logger.Error("the aggregator is out of service until the operation returns", "error", err)
	} else if err == nil && s.isWithdrawn {
		s.config.Logger.Info("the blocked operation has returned")
	}
	s.isWithdrawn = err != nil
	return s.isWithdrawn
}

// watchUncanceledCall counts a call as an operation from the end of ctx until finish. The collection of the own share ignores its context.
func (s *server) watchUncanceledCall(ctx context.Context, name string) (finish func()) {
	finished := make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		defer s.watchdog.StartOperation(name)()
		<-finished
	})
	return func() { stop(); close(finished) }
}
