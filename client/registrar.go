package client

import (
	"context"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// EnrollPatient binds a patient to a key. Repeating it with the same key
// returns the original receipt. It requires the registrar role.
func (c *Client) EnrollPatient(ctx context.Context, id protocol.PatientID, key protocol.PublicKey, options ...CallOption) (*fedfencev1.Receipt, error) {
	outcomes, err := c.EnrollPatients(ctx, []*fedfencev1.Enroll{{PatientId: id[:], PublicKey: key}}, options...)
	if err != nil {
		return nil, err
	}
	if rejection := outcomes[0].GetRejection(); rejection != nil {
		return nil, &RejectionError{Rejection: rejection}
	}
	return outcomes[0].GetReceipt(), nil
}

// RevokePatient ends all mandates of a patient who cannot sign. It requires the registrar role.
func (c *Client) RevokePatient(ctx context.Context, id protocol.PatientID, options ...CallOption) (*fedfencev1.Receipt, error) {
	return c.revokePatient(ctx, &fedfencev1.RevokePatientRequest{RequestId: newRequestID(), PatientId: id[:]}, options)
}

// CloseAccount ends all mandates of a patient, and makes the ledger reject every later grant. It
// cannot be undone. The patient's keys still read the audit. It requires the registrar role.
func (c *Client) CloseAccount(ctx context.Context, id protocol.PatientID, options ...CallOption) (*fedfencev1.Receipt, error) {
	// A replica of cluster version 1 would ignore closes_account, and acknowledge a plain revocation.
	info, err := c.GetClusterInfo(ctx, options...)
	if err != nil {
		return nil, err
	}
	if version := info.GetClusterVersion(); version < 2 {
		return nil, &RejectionError{Rejection: &fedfencev1.Rejection{
			Reason: fedfencev1.RejectionReason_REJECTION_REASON_CLUSTER_VERSION, Message: fmt.Sprintf("the cluster version is %d, and a closure needs 2: upgrade every replica", version),
		}}
	}
	request := &fedfencev1.RevokePatientRequest{RequestId: newRequestID(), PatientId: id[:], ClosesAccount: true}
	return sendWithValidity(info, request, func(copied *fedfencev1.RevokePatientRequest) (*fedfencev1.Receipt, error) {
		return c.revokePatient(ctx, copied, options)
	})
}

func (c *Client) revokePatient(ctx context.Context, request *fedfencev1.RevokePatientRequest, options []CallOption) (*fedfencev1.Receipt, error) {
	response, err := callLedger(ctx, c, transport.Call{IsConsentWrite: true}, options, (*transport.Services).RevokePatient, request)
	return response.GetReceipt(), err
}

// RotatePatientKey replaces a patient's key and ends all mandates. It requires the registrar role.
func (c *Client) RotatePatientKey(ctx context.Context, id protocol.PatientID, key protocol.PublicKey, options ...CallOption) (*fedfencev1.RotatePatientKeyResponse, error) {
	request := &fedfencev1.RotatePatientKeyRequest{RequestId: newRequestID(), PatientId: id[:], PublicKey: key}
	return callCommand(ctx, c, transport.Call{IsConsentWrite: true}, options, (*transport.Services).RotatePatientKey, request)
}

// DisablePatientKey ends all mandates, and disables the patient's keys, recovery codes and unused enrollment codes.
// The patient continues with a code that IssueEnrollmentCode returns afterwards. It requires the registrar role.
func (c *Client) DisablePatientKey(ctx context.Context, id protocol.PatientID, options ...CallOption) (*fedfencev1.Receipt, error) {
	response, err := c.RotatePatientKey(ctx, id, protocol.GetDisabledKey(), options...)
	return response.GetReceipt(), err
}

// ReservePatientID enrolls an ID without a usable key, which cancels its first enrollment code.
// It does nothing for an enrolled patient. It requires the registrar role.
func (c *Client) ReservePatientID(ctx context.Context, id protocol.PatientID, options ...CallOption) error {
	if _, err := c.EnrollPatient(ctx, id, protocol.GetDisabledKey(), options...); !IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_ALREADY_EXISTS) {
		return err
	}
	return nil
}

// ReconcileAccounts states that the caller has repeated the key replacements and closures that a restore lost.
// It returns the names of the registrars for whom grants still wait. It requires the registrar role.
func (c *Client) ReconcileAccounts(ctx context.Context, options ...CallOption) ([]string, error) {
	response, err := callLedger(ctx, c, transport.Call{}, options, (*transport.Services).ReconcileAccounts, &fedfencev1.ReconcileAccountsRequest{RequestId: newRequestID()})
	return response.GetRemainingRegistrars(), err
}

// newRequestID returns the ID that makes all attempts of one call the same command.
func newRequestID() []byte {
	id := protocol.NewID()
	return id[:]
}
