package witness

import (
	"context"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// reportInterval is the longest time between two reports to a ledger server, and between two reads of the server list.
const reportInterval = time.Second

// reportToLedger runs reportToServer for each replica and gateway, because any of them may issue a receipt.
func (r *replica) reportToLedger(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	cancelsByServer := make(map[protocol.Server]context.CancelFunc)
	for ctx.Err() == nil {
		previous := cancelsByServer
		cancelsByServer = make(map[protocol.Server]context.CancelFunc)
		for _, server := range r.exchange.ListServers().Ledgers {
			if cancelsByServer[server] = previous[server]; cancelsByServer[server] == nil {
				serverCtx, cancel := context.WithCancel(ctx)
				cancelsByServer[server] = cancel
				group.Go(func() { r.reportToServer(serverCtx, server.Name) })
			}
			delete(previous, server)
		}
		for _, cancel := range previous {
			cancel()
		}
		_ = timeutil.Sleep(ctx, reportInterval)
	}
}

// reportToServer sends each change to one server, and compares that server's tree with the log.
func (r *replica) reportToServer(ctx context.Context, serverName string) {
	var knownSize uint64
	for wasFailing := false; ctx.Err() == nil; {
		report, changed := r.buildReport(knownSize)
		response, err := r.exchange.ReportWitness(ctx, serverName, report, client.MaxAttempts(1))
		if err != nil && !wasFailing && ctx.Err() == nil {
			r.Logger.Warn("cannot report to a ledger server", "server", serverName, "error", err)
		}
		delay := reportInterval
		if wasFailing = err != nil; wasFailing {
			changed, delay = nil, reconnectInterval
		} else if tree, err := r.openCheckpoint(response.GetCheckpoint()); err == nil && r.store != nil {
			if _, err := r.compareTree(tree, serverName, response.GetCheckpoint()); err != nil {
				r.Logger.Error("cannot read the tree", "error", err)
			}
		}
		// A server that has restarted gets the retained cosignatures at once.
		hasForgotten := err == nil && response.GetKnownSize() < knownSize
		if knownSize = response.GetKnownSize(); hasForgotten {
			continue
		}
		select {
		case <-changed:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

func (r *replica) buildReport(knownSize uint64) (report *fedfencev1.ReportWitnessRequest, changed <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report = &fedfencev1.ReportWitnessRequest{
		Status: &fedfencev1.WitnessReplicaStatus{Name: r.Replica, State: r.state, Detail: r.detail, TreeSize: r.committed.Size}, ReplicaList: r.list.Signed,
	}
	for _, signed := range r.cosignatures {
		if signed.size > knownSize {
			report.CosignedCheckpoints = append(report.CosignedCheckpoints, signed.note)
		}
	}
	return report, r.changed
}
