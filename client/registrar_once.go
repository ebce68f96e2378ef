package client

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// DisablePatientKeyOnce is DisablePatientKey with the caller's requestID. If the same registrar
// has used that before, the call changes nothing and returns the original receipt.
func (c *Client) DisablePatientKeyOnce(ctx context.Context, id protocol.PatientID, requestID protocol.ID, options ...CallOption) (*fedfencev1.Receipt, error) {
	request := &fedfencev1.RotatePatientKeyRequest{RequestId: requestID[:], PatientId: id[:], PublicKey: protocol.GetDisabledKey()}
	response, err := callLedger(ctx, c, call{isConsentWrite: true}, options, (*controlServices).RotatePatientKey, request)
	return response.GetReceipt(), err
}
