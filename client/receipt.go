package client

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// GetReceipt returns the proof of the patient's grant or revocation at position:
// a c2sp.org/tlog-proof file, which "fedfence verify" checks offline.
func (p *Patient) GetReceipt(ctx context.Context, position uint64, options ...CallOption) (*fedfencev1.GetReceiptResponse, error) {
	return sendAuditRequest(p, func(signed *fedfencev1.SignedPayload) (*fedfencev1.GetReceiptResponse, error) {
		return p.client.requestReceipt(ctx, p.newCall("GetReceipt"), options, &fedfencev1.GetReceiptRequest{
			Subject: &fedfencev1.GetReceiptRequest_SignedRequest{SignedRequest: signed}, Position: position,
		})
	})
}

// GetPatientReceipt is Patient.GetReceipt for any patient. It requires the registrar or auditor role.
func (c *Client) GetPatientReceipt(ctx context.Context, id protocol.PatientID, position uint64, options ...CallOption) (*fedfencev1.GetReceiptResponse, error) {
	return c.requestReceipt(ctx, transport.Call{}, options, &fedfencev1.GetReceiptRequest{
		Subject: &fedfencev1.GetReceiptRequest_PatientId{PatientId: id[:]}, Position: position,
	})
}

func (c *Client) requestReceipt(ctx context.Context, call transport.Call, options []CallOption, request *fedfencev1.GetReceiptRequest) (*fedfencev1.GetReceiptResponse, error) {
	call.ExtraTimeout, call.IsAudit = slowCallTimeout, true
	return callLedger(ctx, c, call, options, (*transport.Services).GetReceipt, request)
}

// GetVersionReceipt returns the proof of a version, or of the HeadVersion, as a c2sp.org/tlog-proof file.
func (c *Client) GetVersionReceipt(ctx context.Context, study uint32, number uint64, options ...CallOption) (string, error) {
	request := &fedfencev1.GetVersionReceiptRequest{StudyId: study, Number: encodeVersionNumber(number)}
	response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).GetVersionReceipt, request)
	return response.GetReceipt(), err
}

// GetCheckpoint returns the ledger's signed checkpoint and, unless earlierSize
// is 0, the proof that it extends the tree of that size. It needs no credential.
func (c *Client) GetCheckpoint(ctx context.Context, earlierSize uint64, options ...CallOption) (*fedfencev1.GetCheckpointResponse, error) {
	return callLedger(ctx, c, transport.Call{}, options, (*transport.Services).GetCheckpoint, &fedfencev1.GetCheckpointRequest{EarlierSize: earlierSize})
}
