package client

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// CreateRecoveryCode authorizes the key of a new recovery code, which the patient must keep apart from this device.
// Earlier codes stay valid, and no mandate ends. It requires cluster version 2.
func (p *Patient) CreateRecoveryCode(ctx context.Context, options ...CallOption) (protocol.RecoveryCode, *fedfencev1.Receipt, error) {
	validity, err := p.FetchValidity(ctx, options...)
	if err != nil {
		return protocol.RecoveryCode{}, nil, err
	}
	header := p.newHeader()
	key, err := protocol.GenerateKey(protocol.P256)
	code := protocol.RecoveryCode{Patient: p.id, KeyGeneration: header.KeyGeneration, Key: key}
	if err != nil {
		return code, nil, err
	}
	receipt, err := sendUntilUnexpired(validity, func(validity protocol.Validity) (*fedfencev1.Receipt, error) {
		write, signErr := p.signPayload(&protocol.KeyAuthorization{Header: header.MarkNonce(validity), Validity: validity, Key: key.PublicKey()})
		if signErr != nil {
			return nil, signErr
		}
		return p.Send(ctx, write, options...)
	})
	return code, receipt, err
}

// RecoverPatient returns a patient who signs with the key of a recovery code. It reads the audit, so that the next
// grants name the current positions, and changes nothing in the ledger. Existing mandates stay with their devices.
func (c *Client) RecoverPatient(ctx context.Context, code protocol.RecoveryCode, options ...CallOption) (*Patient, error) {
	p := &Patient{client: c, stateCluster: c.Cluster().ID, id: code.Patient, key: code.Key, keyGeneration: code.KeyGeneration, usesAuthorizedKey: true, state: PatientState{KeyGeneration: code.KeyGeneration, UsesAuthorizedKey: true}}
	audit, err := p.fetchConsentHistory(ctx, options)
	if err != nil {
		return nil, err
	}
	for _, mandate := range audit.GetMandates() {
		p.state.advanceStudy(StudyConsent{Study: mandate.GetMandate().GetStudyId(), Position: mandate.GetGrantPosition()})
		p.state.storeStudyName(mandate.GetMandate().GetStudyId(), mandate.GetStudyName())
	}
	for _, revocation := range audit.GetRevocations() {
		p.state.recordRevocation(revocation.GetStudyId(), revocation.GetPosition())
	}
	return p, nil
}
