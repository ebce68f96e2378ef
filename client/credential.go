package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// RevokeCredential makes the ledger refuse the certificate with serialNumber,
// whose holder is ROLE/NAME. An empty serialNumber revokes every certificate
// of holder. It requires the operator role.
func (c *Client) RevokeCredential(ctx context.Context, serialNumber []byte, holder string, options ...CallOption) error {
	requestID := newRequestID()
	_, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).RevokeCredential, &fedfencev1.RevokeCredentialRequest{RequestId: requestID, SerialNumber: serialNumber, Holder: holder})
	return err
}

// RegisterCredential records a newly issued certificate. It is then valid although its holder
// was revoked by name before, and keeps a researcher's studies running. It requires the operator role.
func (c *Client) RegisterCredential(ctx context.Context, credential *fedfencev1.Credential, options ...CallOption) error {
	request := &fedfencev1.RegisterCredentialRequest{RequestId: newRequestID(), Credential: credential}
	_, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).RegisterCredential, request)
	return err
}

// ListRevokedCredentials returns the serial numbers of the revoked certificates that the
// ledger knows. GetRevocationList covers the others too. It requires the operator role.
func (c *Client) ListRevokedCredentials(ctx context.Context, options ...CallOption) ([][]byte, error) {
	list, err := c.GetRevocationList(ctx, options...)
	return list.GetSerialNumbers(), err
}

// GetRevocationList returns the revoked serial numbers and holders. It requires the operator role.
func (c *Client) GetRevocationList(ctx context.Context, options ...CallOption) (*fedfencev1.ListRevokedCredentialsResponse, error) {
	for list := new(fedfencev1.ListRevokedCredentialsResponse); ; {
		page, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).ListRevokedCredentials, &fedfencev1.ListRevokedCredentialsRequest{FirstSerialNumber: list.NextSerialNumber})
		if err != nil {
			return nil, err
		}
		list.NextSerialNumber = nil
		if proto.Merge(list, page); len(list.NextSerialNumber) == 0 {
			return list, nil
		}
	}
}
