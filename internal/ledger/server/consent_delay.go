package server

import (
	"context"
	"time"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/machine"
	"github.com/vuong-health-commons/fedfence/internal/base/poller"
)

// minReportedDelay keeps the streams of WatchLoad silent while the replica keeps up.
const minReportedDelay = 10 * time.Millisecond

// delayReport has its delay once ready is closed.
type delayReport struct {
	ready chan struct{}
	delay time.Duration
}

func newDelayReport() *delayReport { return &delayReport{ready: make(chan struct{})} }

// reportLoad measures the queues for cores and links that a consent write passes. The duration of
// the handler would include elections, holds, throttling and the disk, which fewer devices cannot shorten.
func (s *server) reportLoad(load poller.Load) {
	delay := max(load.StartDelay, load.InputDelay)
	if linkDelay := s.replica.GetQueueDelay(); linkDelay > max(delay, minReportedDelay) && s.hasLeader() {
		delay = linkDelay
	}
	if s.metrics.queueSeconds.Set(delay.Seconds()); delay >= minReportedDelay {
		report := s.nextDelayReport.Swap(newDelayReport())
		report.delay = delay
		close(report.ready)
	}
}

func (s roundService) WatchLoad(ctx context.Context, _ *fedfencev1.WatchLoadRequest, stream *connect.ServerStream[fedfencev1.WatchLoadResponse]) error {
	cores := machine.ReadCoreSet()
	err := stream.Send(&fedfencev1.WatchLoadResponse{BootId: cores.BootID, CoreIndexes: cores.Indexes})
	for err == nil {
		report := s.nextDelayReport.Load()
		select {
		case <-report.ready:
			err = stream.Send(&fedfencev1.WatchLoadResponse{ConsentDelayMs: uint32(report.delay.Milliseconds())})
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}
