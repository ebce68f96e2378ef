package server

import (
	"context"
	"slices"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func validateHolder(holder string) error {
	role, name, _ := strings.Cut(holder, "/")
	if identity := (pki.Identity{Role: pki.Role(role), Name: name}); !slices.Contains(pki.ClientRoles, identity.Role) || identity.ValidateFields() != nil {
		return rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "holder is %.80q, expected ROLE/NAME with a role in %v and a name that a credential can have", holder, pki.ClientRoles)
	}
	return nil
}

func (s operatorService) RevokeCredential(ctx context.Context, request *fedfencev1.RevokeCredentialRequest) (*fedfencev1.RevokeCredentialResponse, error) {
	if err := validateHolder(request.GetHolder()); err != nil {
		return nil, err
	}
	if len(request.GetSerialNumber()) == 0 && request.GetHolder() == getCaller(ctx).String() {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "holder is %q, which is the caller, who could then register no new credential: use another operator's", request.GetHolder())
	}
	_, err := s.commitAsCaller(ctx, &fedfencev1.Command{RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_RevokeCredential{
		RevokeCredential: &fedfencev1.RevokeCredential{SerialNumber: request.GetSerialNumber(), Holder: request.GetHolder()},
	}})
	if err != nil {
		return nil, err
	}
	return &fedfencev1.RevokeCredentialResponse{}, nil
}

func (s operatorService) ListRevokedCredentials(_ context.Context, request *fedfencev1.ListRevokedCredentialsRequest) (*fedfencev1.ListRevokedCredentialsResponse, error) {
	const pageLength = 10_000
	return s.ledger.ListRevokedCredentials(request.GetFirstSerialNumber(), pageLength), nil
}

func (s operatorService) RegisterCredential(ctx context.Context, request *fedfencev1.RegisterCredentialRequest) (*fedfencev1.RegisterCredentialResponse, error) {
	if err := validateHolder(request.GetCredential().GetHolder()); err != nil {
		return nil, err
	}
	_, err := s.commitAsCaller(ctx, &fedfencev1.Command{
		RequestId: request.GetRequestId(), Kind: &fedfencev1.Command_RegisterCredential{RegisterCredential: request.GetCredential()},
	})
	return &fedfencev1.RegisterCredentialResponse{}, err
}
