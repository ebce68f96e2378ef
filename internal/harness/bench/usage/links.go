package usage

import (
	"context"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

// RecordLinkUsage records the bytes that the servers of senderSite send to those of receiverSite in the timed phase.
func RecordLinkUsage(ctx context.Context, phase history.TimedPhase, servers *localcluster.Cluster, senderSite, receiverSite string, recorder *history.Recorder) error {
	if err := history.WaitUntil(ctx, phase.Start); err != nil {
		return err
	}
	initialCount := servers.CountLinkBytes(senderSite, receiverSite)
	if err := history.WaitUntil(ctx, phase.End); err != nil {
		return err
	}
	recorder.RecordEvent(&history.LinkUsage{SenderSite: senderSite, ReceiverSite: receiverSite, ByteCount: servers.CountLinkBytes(senderSite, receiverSite) - initialCount})
	return nil
}
