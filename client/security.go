package client

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// RotateSecret commits a rotation that the certificate authority signed, and returns its position. It requires the operator role.
func (c *Client) RotateSecret(ctx context.Context, rotation *fedfencev1.SignedPayload, options ...CallOption) (uint64, error) {
	request := &fedfencev1.RotateSecretRequest{RequestId: newRequestID(), Rotation: rotation}
	response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).RotateSecret, request)
	return response.GetPosition(), err
}

// GetNodeTrust returns the revoked nodes and the latest rotations, or nil if there are none. It requires the operator role.
func (c *Client) GetNodeTrust(ctx context.Context, options ...CallOption) (*fedfencev1.NodeTrust, error) {
	response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).GetNodeTrust, &fedfencev1.GetNodeTrustRequest{})
	return response.GetTrust(), err
}

// ListMemberNames returns the names of all replicas and gateways. It requires the auditor or operator role.
func (c *Client) ListMemberNames(ctx context.Context, options ...CallOption) ([]string, error) {
	response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).ListMemberNames, &fedfencev1.ListMemberNamesRequest{})
	return response.GetNames(), err
}

// ListAccesses returns one page of the access log of one replica or gateway. It requires the auditor or operator role.
func (c *Client) ListAccesses(
	ctx context.Context, serverName string, request *fedfencev1.ListAccessesRequest, options ...CallOption,
) (*fedfencev1.ListAccessesResponse, error) {
	return callLedger(ctx, c, transport.Call{FirstServer: serverName, Pinned: true, ExtraTimeout: slowCallTimeout}, options, (*transport.Services).ListAccesses, request)
}

// ReportBackup tells one replica, for its metrics, that a backup has completed. It requires the auditor role.
func (c *Client) ReportBackup(ctx context.Context, options ...CallOption) error {
	_, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).ReportBackup, &fedfencev1.ReportBackupRequest{})
	return err
}
