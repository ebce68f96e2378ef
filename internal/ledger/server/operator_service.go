package server

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
)

type operatorService struct{ *server }

func (s operatorService) GetReplicaStatus(context.Context, *fedfencev1.GetReplicaStatusRequest) (*fedfencev1.GetReplicaStatusResponse, error) {
	return &fedfencev1.GetReplicaStatusResponse{Status: s.history.DescribeHistory(s.getReplicaStatus())}, nil
}

// getReplicaStatus omits the fields of describeHistory.
func (s *server) getReplicaStatus() *fedfencev1.ReplicaStatus {
	status := s.replica.GetStatus()
	status.LogArchive = s.archiver.GetStatus()
	status.SecretGeneration, status.CertificateSerialNumber = s.node.GetSecrets().Generation, s.node.GetCredential().Leaf.SerialNumber.Bytes()
	return status
}

func (s operatorService) GetClusterStatus(ctx context.Context, _ *fedfencev1.GetClusterStatusRequest) (*fedfencev1.GetClusterStatusResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, limits.QuorumTimeout)
	defer cancel()
	status, err := s.sendHeartbeat(ctx, &fedfencev1.HeartbeatRequest{})
	if err == nil && status.GetClockConfirmed() {
		err = s.refreshTime(ctx, status.GetTimeMs())
	}
	if err != nil {
		return nil, err
	}
	return &fedfencev1.GetClusterStatusResponse{
		Position: status.GetPosition(), TimeMs: s.ledger.GetState().TimeMs, EstimatedTimeMs: status.GetTimeMs(), Leader: status.GetLeader(),
		Members: status.GetMembers(), Aggregators: status.GetAggregators(),
	}, nil
}

func (s operatorService) AddMember(ctx context.Context, request *fedfencev1.AddMemberRequest) (*fedfencev1.AddMemberResponse, error) {
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	if s.ledger.GetState().IsNodeRevoked(request.GetName()) {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "node %s is revoked: 'fedfence init add' creates a replacement", request.GetName())
	}
	if err := s.replica.AddMember(ctx, request.GetName(), request.GetAddress(), limits.GetCall(ctx).Credential); err != nil {
		return nil, err
	}
	return &fedfencev1.AddMemberResponse{}, nil
}

func (s operatorService) RemoveMember(ctx context.Context, request *fedfencev1.RemoveMemberRequest) (*fedfencev1.RemoveMemberResponse, error) {
	if !request.GetAcceptHistoryLoss() {
		if err := s.history.CheckRemoval(ctx, request.GetName()); err != nil {
			return nil, err
		}
	}
	if err := s.replica.RemoveMember(ctx, request.GetName(), limits.GetCall(ctx).Credential); err != nil {
		return nil, err
	}
	return &fedfencev1.RemoveMemberResponse{}, nil
}
