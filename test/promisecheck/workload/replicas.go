package workload

import (
	"context"
	"slices"
	"time"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// listReplicas returns the voters and the gateways.
func (r *run) listReplicas() []protocol.Server {
	return slices.Concat(r.cluster.Ledgers, r.cluster.Gateways)
}

// listTrustedReplicas omits the revoked nodes.
func (r *run) listTrustedReplicas(ctx context.Context) []protocol.Server {
	trust, err := r.operator.GetNodeTrust(ctx)
	r.reportFailure("list the revoked nodes", err)
	return slices.DeleteFunc(r.listReplicas(), func(server protocol.Server) bool {
		return slices.ContainsFunc(trust.GetRevocations(), func(revoked *v1.NodeRevocation) bool { return revoked.GetName() == server.Name })
	})
}

// waitForHistory returns the status of a replica once it has all models and segments, or its last status before the timeout.
func (r *run) waitForHistory(ctx context.Context, server string) (last *v1.ReplicaStatus) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	isUploading := func() bool { return r.trace.HasObjectStore && last.GetUploadedSegmentCount() < last.GetSegmentCount() }
	for (last == nil || last.GetModelsMissing() || last.GetMissingSegmentCount() > 0 || isUploading()) && sleepUnlessCanceled(ctx, 100*time.Millisecond) {
		if status, err := r.operator.GetReplicaStatus(ctx, server); err == nil {
			last = status
		}
	}
	return last
}

// readAccessLog returns the entries that a replica has for auditors.
func (r *run) readAccessLog(ctx context.Context, caller *client.Client, server string) (accesses []*v1.Access) {
	for request := (&v1.ListAccessesRequest{Role: "auditor"}); ; {
		page, err := caller.ListAccesses(ctx, server, request)
		r.reportFailure("read the access log of "+server, err)
		accesses = append(accesses, page.GetAccesses()...)
		if request.PageToken = page.GetNextPageToken(); len(request.GetPageToken()) == 0 {
			return accesses
		}
	}
}

func (r *run) recordReplicaState(ctx context.Context, server string) {
	trace.AppendEvent(r.trace, &r.trace.Replicas, trace.Replica{
		Name: server, ReadTime: r.trace.GetElapsedTime(), Status: r.waitForHistory(ctx, server),
		Accesses: r.readAccessLog(ctx, r.auditor, server), OperatorAccesses: r.readAccessLog(ctx, r.operator, server),
	})
}
