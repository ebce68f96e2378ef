package operator

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/health"
)

// describeMissingHistory returns "" if the replica has its copy of every model and segment, and its object store works.
func describeMissingHistory(status *fedfencev1.ReplicaStatus) string {
	switch {
	case status.GetDataDamaged():
		return "its log or state has a damaged file: it rejoins empty once the other voters are a majority. A single replica needs a restore"
	case status.GetLostModelCount() > 0 || status.GetLostSegmentCount() > 0:
		return fmt.Sprintf("%d models and %d segments are lost: run 'fedfence backup repair'", status.GetLostModelCount(), status.GetLostSegmentCount())
	case status.GetMissingModelCount() > 0 || status.GetMissingSegmentCount() > 0:
		if status.GetDiskReserved() {
			return fmt.Sprintf("only the reserve for consent writes is free: add disk space to copy %d models and %d segments", status.GetMissingModelCount(), status.GetMissingSegmentCount())
		}
		return fmt.Sprintf("disk not yet recovered: copying %d models and %d segments", status.GetMissingModelCount(), status.GetMissingSegmentCount())
	case status.GetFilesUnchecked():
		return "checking the files of its history"
	case status.GetModelsMissing():
		return "disk not yet recovered: copying models"
	case status.GetObjectStoreFailing():
		return "cannot upload or check objects: see the replica's log"
	case status.GetAcceptedLossCount() > 0:
		return fmt.Sprintf("the loss of %d models and segments was accepted", status.GetAcceptedLossCount())
	}
	return ""
}

// confirmedStatus is the result of fetchConfirmedStatus.
type confirmedStatus struct {
	*fedfencev1.ReplicaStatus
	// isConfirmed is set if the replica had applied every acknowledged write.
	isConfirmed bool
}

// fetchConfirmedStatus is getReplicaStatus, and checkHistory for a replica that can commit.
// That also gives a replica which lacks history the time in which a healthy one fetches the latest models.
func fetchConfirmedStatus(ctx context.Context, exchange *client.Client, name string, check fileCheck) (confirmedStatus, error) {
	status, err := getReplicaStatus(ctx, exchange, name)
	if health.CheckCommits(status) != nil {
		return confirmedStatus{status, false}, err
	}
	checked := checkHistory(ctx, exchange, name, check)
	return confirmedStatus{cmp.Or(checked, status), checked != nil}, nil
}

func (s confirmedStatus) checkHealth() error {
	if !s.isConfirmed {
		return cmp.Or(health.CheckCommits(s.ReplicaStatus), health.ErrUnconfirmed)
	}
	return health.CheckReplica(s.ReplicaStatus)
}

// describeFault describes why the replica is unhealthy, or else its missing history.
func (s confirmedStatus) describeFault() string {
	historyText, err := describeMissingHistory(s.ReplicaStatus), s.checkHealth()
	// The history's description names the disk reserve too, and shows the progress of a learner.
	if err == nil || historyText != "" && s.isConfirmed && s.GetModelsMissing() {
		return historyText
	}
	return err.Error()
}

// fileCheck makes replicas check their files after startTime, and waits for that until deadline. The zero value accepts any earlier check.
type fileCheck struct{ startTime, deadline time.Time }

func newFileCheck(cmd *cobra.Command) (fileCheck, error) {
	timeout, err := command.GetRetryTimeout(cmd)
	return fileCheck{time.Now(), time.Now().Add(timeout)}, err
}

// checkHistory returns the status of a replica after it has applied every acknowledged write, or nil if it cannot confirm that.
func checkHistory(ctx context.Context, exchange *client.Client, name string, check fileCheck) *fedfencev1.ReplicaStatus {
	for {
		var attemptErr error
		status, _ := exchange.CheckHistory(ctx, name, check.startTime, client.MaxAttempts(1), client.Observe(func(attempt client.Attempt) { attemptErr = attempt.Err }))
		// An earlier release does not know the procedure.
		if connect.CodeOf(attemptErr) == connect.CodeUnimplemented && completesRead(ctx, exchange, name) {
			status, _ = getReplicaStatus(ctx, exchange, name)
		}
		if !status.GetFilesUnchecked() || time.Now().After(check.deadline) {
			return status
		}
	}
}
