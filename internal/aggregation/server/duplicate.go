package server

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

var errDuplicate = errors.New("another process runs with this aggregator's name, so this one stays idle")

// duplicateState tells whether another process has this aggregator's name, as when a replaced machine starts
// again. Epochs and shares belong to names, so the process that other nodes do not reach must stay idle.
type duplicateState struct {
	// hasLostAddress is set while the peer address leads to another process.
	hasLostAddress atomic.Bool
	isIdle         atomic.Bool
}

// runAddressChecks calls this aggregator's own peer address until ctx ends.
func (s *server) runAddressChecks(ctx context.Context) {
	for failureCount := 0; timeutil.SleepUntilMultiple(ctx, node.ProbeInterval) == nil; {
		if failureCount++; s.checkOwnAddress(ctx, node.ProbeTimeout) == nil {
			failureCount = 0
		} else if failureCount > 1 {
			s.duplicate.hasLostAddress.Store(false)
		}
	}
}

func (s *server) checkOwnAddress(ctx context.Context, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A request without a study returns only the process ID.
	request := new(fedfencev1.ReturnQuotaRequest)
	response, err := s.peers.getClient(view.Peer{PeerAddress: s.config.PeerAddress}).ReturnQuota(ctx, request)
	if err == nil {
		s.duplicate.hasLostAddress.Store(response.GetUsage().GetProcessId() != s.aggregator.ReturnQuota(request).GetUsage().GetProcessId())
	}
	return err
}

// updateDuplicateState reports whether this process must stay idle. It must if it has lost its address, or if the leader lists its name at another.
func (s *server) updateDuplicateState(reply *fedfencev1.HeartbeatResponse) (isIdle bool) {
	isIdle = s.duplicate.hasLostAddress.Load() || slices.ContainsFunc(reply.GetAggregators(), func(other *fedfencev1.AggregatorPresence) bool {
		return other.GetName() == s.config.Name && other.GetPeerAddress() != s.config.PeerAddress && int64(other.GetAgeMs()) < view.FreshnessBound.Milliseconds()
	})
	// A new leader has not yet heard from the other process.
	isIdle = isIdle || s.duplicate.isIdle.Load() && int64(reply.GetLeaderTenureMs()) < view.FreshnessBound.Milliseconds()
	if wasIdle := s.duplicate.isIdle.Swap(isIdle); isIdle && !wasIdle {
		s.config.Logger.Warn(errDuplicate.Error())
	}
	return isIdle
}
