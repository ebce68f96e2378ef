package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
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

// RevokeMandates ends the mandates that name the device, for one study or for protocol.AllStudies, and returns their
// receipts. Each mandate ends for all of its devices, and only the patient can grant it again. Participants stop
// before anything is sent. After an error some mandates may be in force: repeat the call.
func (l *LinkedPatient) RevokeMandates(ctx context.Context, study uint32, options ...CallOption) (receipts []*fedfencev1.Receipt, err error) {
	for isSynced := false; ; isSynced = true {
		writes, err := l.signRevocations(study)
		if err != nil || isSynced && len(writes) == 0 {
			return receipts, err
		}
		for _, write := range writes {
			receipt, err := l.Patient.Send(ctx, write, options...)
			if IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND) ||
				IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION) {
				// The mandate has ended. The next list has the one that superseded it, if any.
				err = l.Patient.updateState(func(state *PatientState) { state.removeUnacknowledged(write) })
			} else if receipt != nil {
				receipts = append(receipts, receipt)
			}
			if err != nil {
				return receipts, err
			}
		}
		if _, err := l.SyncMandates(ctx, options...); err != nil {
			return receipts, err
		}
	}
}

// signRevocations signs a device revocation for each known mandate of study, and returns all that are unacknowledged.
func (l *LinkedPatient) signRevocations(study uint32) ([]*fedfencev1.SignedPayload, error) {
	for _, known := range l.Patient.GetState().Studies {
		mandate, isActive := l.Patient.GetMandate(known.Study)
		if !isActive || study != known.Study && study != protocol.AllStudies {
			continue
		}
		revocation := &protocol.Revocation{Header: mandate.Grant.Header, Study: known.Study, GrantPosition: mandate.Position}
		revocation.Nonce = protocol.NewID()
		write, err := Sign(revocation, l.deviceKey)
		if err != nil {
			return nil, err
		}
		write.SignerKey = l.deviceKey.PublicKey()
		// A storage failure must not prevent a revocation. Send saves again, and reports it.
		_ = l.Patient.updateState(func(state *PatientState) { state.Unacknowledged = append(state.Unacknowledged, write) })
	}
	return l.Patient.GetState().Unacknowledged, nil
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
	signers := l.verifySigners(patientKey, response.GetKeyAuthorizations())
	for _, listed := range response.GetMandates() {
		if patientKey.Fingerprint() != l.pairing.KeyFingerprint {
			return PatientState{}, ErrPairingMismatch
		}
		payload, _ := l.Patient.parseOwnWrite(listed.GetGrant())
		grant, isGrant := payload.(*protocol.Grant)
		if !isGrant || !signers.hasSigned(listed.GetGrant()) || !grant.NamesDevice(deviceKey) {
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

// signerList is the patient key, followed by the keys that it has authorized, directly or through one another.
type signerList []protocol.PublicKey

func (s signerList) hasSigned(signed *fedfencev1.SignedPayload) bool {
	index := 0
	if len(signed.GetSignerKey()) > 0 {
		index = slices.IndexFunc(s, func(key protocol.PublicKey) bool { return bytes.Equal(key, signed.GetSignerKey()) })
	}
	return index >= 0 && s[index].Verify(signed.GetPayload(), signed.GetSignature())
}

// verifySigners omits each key whose authorization is not signed by an earlier signer.
func (l *LinkedPatient) verifySigners(patientKey protocol.PublicKey, authorizations []*fedfencev1.SignedPayload) signerList {
	signers := signerList{patientKey}
	for _, signed := range authorizations {
		// An authorization outlasts a restore, so it may name an earlier cluster ID.
		authorization, ok := parseStoredWrite(signed).(*protocol.KeyAuthorization)
		if ok && authorization.Patient == l.pairing.Patient && signers.hasSigned(signed) {
			signers = append(signers, authorization.Key)
		}
	}
	return signers
}

// absentKey is the patient key of a LinkedPatient.
type absentKey struct{}

func (absentKey) PublicKey() protocol.PublicKey { return nil }

func (absentKey) Sign([]byte) ([]byte, error) {
	return nil, errors.New("a linked device does not hold the patient key: use the portal")
}
