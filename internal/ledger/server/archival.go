package server

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/ledger/accesslog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/archiving"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
)

func (s *server) openArchiver(ctx context.Context) (*archiving.Archiver, error) {
	logs := make(map[string]*accesslog.Log)
	for role, log := range s.accessLogs {
		logs[string(role)] = log.Log
	}
	return archiving.Open(ctx, archiving.Config{
		Node: s.node, Replica: s.replica, AccessLogs: logs, RunWithSegments: s.history.RunWithSegments, CommitAsCaller: s.commitAsCaller,
		ReadCandidate: s.models.ReadCandidate,
		ReadModel: func(ctx context.Context, studyID uint32, version uint64) (model []byte, err error) {
			err = s.history.RunWithSegments(ctx, func() (err error) {
				model, _, err = s.models.ReadModel(ctx, studyID, version)
				return err
			})
			if connect.CodeOf(s.translateError(rpc.StudyServiceGetModelProcedure, err)) == connect.CodeDataLoss {
				return nil, errors.Join(logarchive.ErrLost, err)
			}
			return model, err
		},
	})
}

// awaitArchival delays a response, or the rejection that replaces it, until the log archive
// has every record that it may reflect. It is the only such wait: handlers and Raft run ahead.
func (s *server) awaitArchival(ctx context.Context, procedure string, response any) error {
	call := limits.GetCall(ctx)
	position := call.ArchivePosition
	if state := s.ledger.GetState(); state.LogArchive.GetAttached() {
		position = max(position, findRevealedPosition(procedure, call, response, state.Position))
	}
	if position <= s.replica.GetArchivedPosition() {
		return nil
	}
	call.ReleaseSlot()
	return s.majority.runWhileReachable(ctx, func(ctx context.Context) error { return s.replica.AwaitArchival(ctx, position) })
}

// findRevealedPosition returns the last record of the local ledger that a response may reflect, or 0 for none.
// The results of the call's commands are counted apart.
func findRevealedPosition(procedure string, call *limits.Call, response any, appliedPosition uint64) uint64 {
	switch response := response.(type) {
	case *fedfencev1.HeartbeatResponse:
		return response.GetPosition()
	case *fedfencev1.FollowResponse:
		// An aggregator uses the mandates of the other messages only at a position that follows.
		if len(response.GetStudies()) == 0 {
			return min(response.GetPosition(), appliedPosition)
		}
	}
	switch procedure {
	case rpc.PatientServiceWriteProcedure, rpc.PatientServiceWriteBatchProcedure, rpc.RoundServiceCommitProcedure,
		rpc.RoundServiceHoldProcedure, rpc.RoundServiceStageModelProcedure, rpc.RoundServiceWatchLoadProcedure,
		rpc.ModelTransferServiceStageInitialModelProcedure, rpc.OperatorServiceGetClusterStatusProcedure:
		return 0
	}
	if call.ServedWhileRecovering {
		return 0
	}
	return appliedPosition
}

// hasFixedPosition reports whether all messages of a stream reflect a position that was applied before the first.
func hasFixedPosition(procedure string) bool {
	return procedure == rpc.AuditorServiceExportRecordsProcedure || procedure == rpc.AuditorServiceExportSnapshotProcedure
}
