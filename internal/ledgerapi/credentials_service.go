package ledgerapi

import (
	"context"
	"slices"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/pki"
)

func (s operatorService) RevokeCredential(ctx context.Context, request *fedfencev1.RevokeCredentialRequest) (*fedfencev1.RevokeCredentialResponse, error) {
	if role, _, _ := strings.Cut(request.GetHolder(), "/"); !slices.Contains(pki.ClientRoles, pki.Role(role)) {
		return nil, rejectRequest(reasonInvalidArgument, "holder is %.80q, expected ROLE/NAME with a role in %v", request.GetHolder(), pki.ClientRoles)
	}
	_, err := s.commitAsCaller(ctx, &fedfencev1.Command{RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_RevokeCredential{
		RevokeCredential: &fedfencev1.RevokeCredential{SerialNumber: request.GetSerialNumber(), Holder: request.GetHolder()},
	}})
	if err != nil {
		return nil, err
	}
	return &fedfencev1.RevokeCredentialResponse{}, nil
}

func (s operatorService) ListRevokedCredentials(ctx context.Context, _ *fedfencev1.ListRevokedCredentialsRequest) (*fedfencev1.ListRevokedCredentialsResponse, error) {
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	serialNumbers, err := s.ledger.ListRevokedCredentials("")
	if err != nil {
		return nil, err
	}
	return &fedfencev1.ListRevokedCredentialsResponse{SerialNumbers: serialNumbers}, nil
}

func (s operatorService) RegisterCredential(ctx context.Context, request *fedfencev1.RegisterCredentialRequest) (*fedfencev1.RegisterCredentialResponse, error) {
	_, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_RegisterCredential{RegisterCredential: request.GetCredential()},
	})
	return &fedfencev1.RegisterCredentialResponse{}, err
}
