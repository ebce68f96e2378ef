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
	c, publicKey := l.Patient.client, l.deviceKey.PublicKey()
	signature, err := l.deviceKey.Sign(protocol.EncodeMandateRequest(c.cluster.ID, l.pairing.Patient, publicKey))
	if err != nil {
		return nil, fmt.Errorf("sign mandate request: %w", err)
	}
	request := &fedfencev1.ListDeviceMandatesRequest{PatientId: l.pairing.Patient[:], DeviceKey: publicKey, Signature: signature}
	response, err := callLedger(ctx, c, l.Patient.newCall("ListDeviceMandates"), options,
		func(ctx context.Context, services *controlServices) (*fedfencev1.ListDeviceMandatesResponse, error) {
			return services.device.ListDeviceMandates(ctx, request)
		})
	if err != nil {
		return nil, err
	}
	mandates, studies, err := l.verifyMandates(response)
	// A response that fails verification leaves the device without mandates.
	return mandates, errors.Join(err, l.Patient.updateState(func(state *PatientState) { state.Studies = studies }))
}

// ErrPairingMismatch means that the patient's key is not the one in the pairing code.
var ErrPairingMismatch = errors.New("the patient's key does not match the pairing code: link the device again with the portal's current code")

func (l *LinkedPatient) verifyMandates(response *fedfencev1.ListDeviceMandatesResponse) (mandates []Mandate, studies []StudyConsent, err error) {
	patientKey, deviceKey := protocol.PublicKey(response.GetPatientKey()), l.deviceKey.PublicKey()
	for _, listed := range response.GetMandates() {
		if patientKey.Fingerprint() != l.pairing.KeyFingerprint {
			return nil, nil, ErrPairingMismatch
		}
		payload, _ := l.Patient.parseOwnWrite(listed.GetGrant())
		grant, isGrant := payload.(*protocol.Grant)
		if !isGrant || !patientKey.Verify(listed.GetGrant().GetPayload(), listed.GetGrant().GetSignature()) ||
			!grant.NamesDevice(deviceKey) {
			return nil, nil, fmt.Errorf("mandate at position %d is not the paired patient's signed grant for this device", listed.GetPosition())
		}
		mandates = append(mandates, Mandate{Index: listed.GetIndex(), Position: listed.GetPosition(), Grant: grant})
		studies = append(studies, StudyConsent{Study: grant.Study, MandateIndex: listed.GetIndex(), Position: listed.GetPosition(), Grant: listed.GetGrant()})
	}
	return mandates, studies, nil
}

// absentKey is the patient key of a LinkedPatient.
type absentKey struct{}

func (absentKey) PublicKey() protocol.PublicKey { return nil }

func (absentKey) Sign([]byte) ([]byte, error) {
	return nil, errors.New("a linked device does not hold the patient key: use the portal")
}
