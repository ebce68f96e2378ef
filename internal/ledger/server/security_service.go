package server

import (
	"context"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/accesslog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type securityService struct{ *server }

// RotateSecret needs the certificate authority's signature, because whoever chooses the secret can forge enrollment codes.
func (s securityService) RotateSecret(ctx context.Context, request *fedfencev1.RotateSecretRequest) (*fedfencev1.RotateSecretResponse, error) {
	signed, rotation := request.GetRotation(), new(fedfencev1.RotateSecret)
	if s.node.GetCluster().VerifyAuthoritySignature(append([]byte(pki.RotationDomain), signed.GetPayload()...), signed.GetSignature()) != nil {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "rotation is not signed by the certificate authority of cluster %v", s.cluster)
	}
	if err := proto.Unmarshal(signed.GetPayload(), rotation); err != nil {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "rotation: %v", err)
	}
	record, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_RotateSecret{RotateSecret: rotation},
	})
	return &fedfencev1.RotateSecretResponse{Position: record.GetPosition()}, err
}

func (s securityService) GetNodeTrust(_ context.Context, _ *fedfencev1.GetNodeTrustRequest) (*fedfencev1.GetNodeTrustResponse, error) {
	return &fedfencev1.GetNodeTrustResponse{Trust: s.ledger.GetState().NodeTrust}, nil
}

func (s securityService) ReportBackup(context.Context, *fedfencev1.ReportBackupRequest) (*fedfencev1.ReportBackupResponse, error) {
	s.metrics.backupTime.Set(float64(s.estimateTimeMs()) / 1000)
	return &fedfencev1.ReportBackupResponse{}, nil
}

func (s securityService) ListMemberNames(ctx context.Context, _ *fedfencev1.ListMemberNamesRequest) (*fedfencev1.ListMemberNamesResponse, error) {
	response := new(fedfencev1.ListMemberNamesResponse)
	err := s.awaitBarrier(ctx)
	for _, member := range s.ledger.GetState().Membership.GetMembers() {
		response.Names = append(response.Names, member.GetName())
	}
	return response, err
}

func (s securityService) ListAccesses(ctx context.Context, request *fedfencev1.ListAccessesRequest) (*fedfencev1.ListAccessesResponse, error) {
	log, callerRole := s.accessLogs[pki.Role(request.GetRole())], getCaller(ctx).Role
	if log == nil {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument,
			"role is %.40q, expected one of %v", request.GetRole(), slices.Sorted(maps.Keys(s.accessLogs)))
	}
	if request.GetPatientId() != "" {
		if err := requireRole("a search by patient_id", callerRole, pki.RoleAuditor); err != nil {
			return nil, err
		}
	}
	page, err := log.ReadPage(request)
	if errors.Is(err, accesslog.ErrInvalidPageToken) {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "%v", err)
	}
	if err != nil {
		return nil, err
	}
	if callerRole != pki.RoleAuditor {
		for _, access := range page.GetAccesses() {
			access.PatientId = ""
		}
	}
	return page, s.recordAccess(ctx, &fedfencev1.Access{Resource: protocol.ResourceAccessLog})
}
