package operator

import (
	"context"
	"fmt"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// describeMissingHistory returns "" if the replica has its copy of every model and segment, and its object store works.
func describeMissingHistory(status *fedfencev1.ReplicaStatus) string {
	switch {
	case status.GetLostModelCount() > 0 || status.GetLostSegmentCount() > 0:
		return fmt.Sprintf("%d models and %d segments are lost: run 'fedfence backup repair'", status.GetLostModelCount(), status.GetLostSegmentCount())
	case status.GetMissingModelCount() > 0 || status.GetMissingSegmentCount() > 0:
		return fmt.Sprintf("disk not yet recovered: copying %d older models and %d segments", status.GetMissingModelCount(), status.GetMissingSegmentCount())
	case status.GetModelsMissing():
		return "disk not yet recovered: copying models"
	case status.GetObjectStoreFailing():
		return "cannot upload or check objects: see the replica's log"
	case status.GetAcceptedLossCount() > 0:
		return fmt.Sprintf("the loss of %d models and segments was accepted", status.GetAcceptedLossCount())
	}
	return ""
}

// getSettledStatus is getReplicaStatus. It asks a replica that lacks history again, after
// the one maintenance pass in which a healthy one fetches the latest models.
func getSettledStatus(ctx context.Context, exchange *client.Client, name string) (*fedfencev1.ReplicaStatus, error) {
	const settleDelay = 1200 * time.Millisecond
	status, err := getReplicaStatus(ctx, exchange, name)
	if status.GetServing() && status.GetModelsMissing() && timeutil.Sleep(ctx, settleDelay) == nil {
		return getReplicaStatus(ctx, exchange, name)
	}
	return status, err
}
