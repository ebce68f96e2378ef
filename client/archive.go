package client

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// GetArchiveKey returns the public key that encrypts backups, as PEM. It requires the auditor role.
func (c *Client) GetArchiveKey(ctx context.Context, options ...CallOption) ([]byte, error) {
	response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).GetArchiveKey, &fedfencev1.GetArchiveKeyRequest{})
	return response.GetPublicKey(), err
}

// ReportReplay records that a replay of the log archive through position gave treeHash.
// The ledger rejects a hash other than its own. It requires the operator role.
func (c *Client) ReportReplay(ctx context.Context, position uint64, treeHash []byte, options ...CallOption) error {
	request := &fedfencev1.ReportReplayRequest{RequestId: newRequestID(), Position: position, TreeHash: treeHash}
	_, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).ReportReplay, request)
	return err
}
