package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// LinkedPatient is a device's view of a patient whose key is elsewhere, such as
// in the portal. It is safe for concurrent use.
type LinkedPatient struct {
	// Patient is for Participants. It has the mandates of the last
	// SyncMandates, and cannot grant, revoke or audit.
	Patient *Patient

	pairing   protocol.Pairing
	deviceKey protocol.Signer
	// syncMutex keeps an older list from replacing a newer one.
	syncMutex sync.Mutex
}

// NewLinkedPatient returns the patient of a pairing code, without mandates.
func (c *Client) NewLinkedPatient(pairing protocol.Pairing, deviceKey protocol.Signer) *LinkedPatient {
	return &LinkedPatient{Patient: c.NewPatient(pairing.Patient, absentKey{}), pairing: pairing, deviceKey: deviceKey}
}

// SyncMandates fetches and returns the patient's active mandates that name the
// device, after checking each against the paired key. Participants whose mandate
// has ended stop. Call it at the start, and then about once a minute.
func (l *LinkedPatient) SyncMandates(ctx context.Context, options ...CallOption) ([]Mandate, error) {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	response, err := l.Patient.listDeviceMandates(ctx, l.deviceKey, options)
	if err != nil {
		return nil, err
	}
	// A response that fails verification leaves the device without mandates.
	verified, err := l.verifyMandates(response)
	var mandates []Mandate
	for _, study := range verified.Studies {
		mandate, _ := verified.getMandate(study.Study)
		mandates = append(mandates, mandate)
	}
	return mandates, errors.Join(err, l.Patient.updateState(func(state *PatientState) { state.Studies, state.Terms = verified.Studies, verified.Terms }))
}

func (p *Patient) listDeviceMandates(ctx context.Context, deviceKey protocol.Signer, options []CallOption) (*fedfencev1.ListDeviceMandatesResponse, error) {
	signature, err := deviceKey.Sign(protocol.EncodeMandateRequest(p.client.cluster.ID, p.id, deviceKey.PublicKey()))
	if err != nil {
		return nil, fmt.Errorf("sign mandate request: %w", err)
	}
	request := &fedfencev1.ListDeviceMandatesRequest{PatientId: p.id[:], DeviceKey: deviceKey.PublicKey(), Signature: signature}
	return callLedger(ctx, p.client, p.newCall("ListDeviceMandates"), options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.ListDeviceMandatesResponse, error) {
			return services.device.ListDeviceMandates(ctx, request)
		})
}

// ErrPairingMismatch means that the patient's key is not the one in the pairing code.
var ErrPairingMismatch = errors.New("the patient's key does not match the pairing code: link the device again with the portal's current code")

func (l *LinkedPatient) verifyMandates(response *fedfencev1.ListDeviceMandatesResponse) (verified PatientState, err error) {
	patientKey, deviceKey := protocol.PublicKey(response.GetPatientKey()), l.deviceKey.PublicKey()
	for _, listed := range response.GetMandates() {
		if patientKey.Fingerprint() != l.pairing.KeyFingerprint {
			return PatientState{}, ErrPairingMismatch
		}
		payload, _ := l.Patient.parseOwnWrite(listed.GetGrant())
		grant, isGrant := payload.(*protocol.Grant)
		if !isGrant || !patientKey.Verify(listed.GetGrant().GetPayload(), listed.GetGrant().GetSignature()) ||
			!grant.NamesDevice(deviceKey) {
			return PatientState{}, fmt.Errorf("mandate at position %d is not the paired patient's signed grant for this device", listed.GetPosition())
		}
		terms := StoredTerms{Document: listed.GetSignedTerms().GetDocument(), RoundMs: listed.GetRoundDurationMs()}
		if grant.HasTermsHash() {
			if terms.computeHash() != grant.TermsHash {
				return PatientState{}, fmt.Errorf("mandate at position %d is listed with terms that its grant does not sign", listed.GetPosition())
			}
			verified.Terms = append(verified.Terms, terms)
		}
		verified.Studies = append(verified.Studies, StudyConsent{Study: grant.Study, MandateIndex: listed.GetIndex(), Position: listed.GetPosition(), Grant: listed.GetGrant()})
	}
	return verified, nil
}

// absentKey is the patient key of a LinkedPatient.
type absentKey struct{}

func (absentKey) PublicKey() protocol.PublicKey { return nil }

func (absentKey) Sign([]byte) ([]byte, error) {
	return nil, errors.New("a linked device does not hold the patient key: use the portal")
}
