package client

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// IssueEnrollmentCode returns a one-time code with which a new patient enrolls,
// or, if patient is not nil, with which that patient replaces their key. It
// requires the registrar role.
func (c *Client) IssueEnrollmentCode(ctx context.Context, patient *protocol.PatientID, lifetime time.Duration, options ...CallOption) (*fedfencev1.IssueEnrollmentCodeResponse, error) {
	request := &fedfencev1.IssueEnrollmentCodeRequest{LifetimeMs: lifetime.Milliseconds()}
	if patient != nil {
		request.PatientId = patient[:]
	}
	return callLedger(ctx, c, transport.Call{}, options, (*transport.Services).IssueEnrollmentCode, request)
}

// IssueEnrollmentCodes returns a one-time code for each of up to 1,000 patients, and "" for one who
// is enrolled. A new patient's ID comes from protocol.NewInvitedID. It requires the registrar role.
func (c *Client) IssueEnrollmentCodes(
	ctx context.Context, patients []protocol.PatientID, lifetime time.Duration, options ...CallOption,
) (*fedfencev1.IssueEnrollmentCodesResponse, error) {
	request := &fedfencev1.IssueEnrollmentCodesRequest{LifetimeMs: lifetime.Milliseconds()}
	for _, patient := range patients {
		request.PatientIds = append(request.PatientIds, patient[:])
	}
	return callLedger(ctx, c, transport.Call{}, options, (*transport.Services).IssueEnrollmentCodes, request)
}

// CancelInvitations ends the unused first codes of up to 1,000 patients, and ignores those who are enrolled.
// readPosition is that of a preceding response of IssueEnrollmentCodes. A patient whose latest cancellation follows it is ignored,
// so a code that IssueEnrollmentCodes returns after a successful call works, even if an earlier call arrives late.
// It requires the registrar role and cluster version 4.
func (c *Client) CancelInvitations(ctx context.Context, patients []protocol.PatientID, readPosition uint64, options ...CallOption) error {
	request := &fedfencev1.CancelInvitationsRequest{RequestId: newRequestID(), ReadPosition: &readPosition}
	for _, patient := range patients {
		request.PatientIds = append(request.PatientIds, patient[:])
	}
	_, err := callCommand(ctx, c, transport.Call{}, options, (*transport.Services).CancelInvitations, request)
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return fmt.Errorf("cancelling earlier codes needs cluster version 4, so upgrade every replica: %w", err)
	}
	return err
}

// RedeemEnrollmentCode registers key as the patient key that code allows. Store
// the private key first. Repeating the call with the same key changes nothing.
func (c *Client) RedeemEnrollmentCode(ctx context.Context, code string, key protocol.PublicKey, options ...CallOption) (*fedfencev1.RedeemEnrollmentCodeResponse, error) {
	if _, _, err := protocol.SplitEnrollmentCode(code); err != nil {
		return nil, fmt.Errorf("%w. It was not sent, because it may be part of a recovery code, which is secret", err)
	}
	return callLedger(ctx, c, transport.Call{}, options, (*transport.Services).RedeemEnrollmentCode, &fedfencev1.RedeemEnrollmentCodeRequest{Code: code, PublicKey: key})
}
