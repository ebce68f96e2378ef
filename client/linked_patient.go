package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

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
	// syncSlot keeps an older list from replacing a newer one.
	syncSlot chan struct{}
}

// NewLinkedPatient returns the patient of a pairing code, with the mandates that the device has stored.
func (c *Client) NewLinkedPatient(pairing protocol.Pairing, deviceKey protocol.Signer) *LinkedPatient {
	l := &LinkedPatient{Patient: c.NewPatient(pairing.Patient, absentKey{}), pairing: pairing, deviceKey: deviceKey, syncSlot: make(chan struct{}, 1)}
	l.Patient.linked = l
	// Each change of the state reports the error again.
	_ = l.Patient.setDefaultStatePath(deviceKey.PublicKey())
	return l
}

// SyncMandates fetches and returns the patient's active mandates that name the device, after
// checking each against the paired key. Participants follow the new list at once. Sessions
// call it when needed, so call it only when the patient asks, such as by opening the app.
func (l *LinkedPatient) SyncMandates(ctx context.Context, options ...CallOption) (mandates []Mandate, err error) {
	select {
	case l.syncSlot <- struct{}{}:
		defer func() { <-l.syncSlot }()
	case <-ctx.Done():
		return nil, &UnavailableError{Operation: "ListDeviceMandates", Cause: context.Cause(ctx)}
	}
	response, err := l.Patient.listDeviceMandates(ctx, l.deviceKey, options)
	if err != nil {
		return nil, err
	}
	// A response that fails verification leaves the device without mandates.
	verified, err := l.verifyMandates(response)
	storageErr := l.Patient.updateState(func(state *PatientState) {
		for _, known := range state.Studies {
			// The receipt of a revocation may have overtaken the list.
			if known.Grant == nil {
				verified.advanceStudy(known)
			}
		}
		state.Studies, state.Terms = verified.Studies, verified.Terms
		mandates = state.listMandates()
	})
	return mandates, cmp.Or(err, storageErr)
}

// RevokeMandates ends the mandates that name the device, for one study or for protocol.AllStudies, and returns their
// receipts. Each mandate ends for all of its devices, and only the patient can grant it again. Participants stop
// before anything is sent. After an error some mandates may be in force, until a later call or session finishes the work.
func (l *LinkedPatient) RevokeMandates(ctx context.Context, study uint32, options ...CallOption) ([]*fedfencev1.Receipt, error) {
	storageErr := l.Patient.updateState(func(state *PatientState) { state.addRevokingStudy(study) })
	receipts, err := l.finishRevocations(ctx, options)
	if err != nil {
		// A storage failure matters only if the work is unfinished.
		err = errors.Join(err, storageErr)
	}
	return receipts, err
}

// finishRevocations also ends the mandates of which the device learns only from the ledger.
func (l *LinkedPatient) finishRevocations(ctx context.Context, options []CallOption) (receipts []*fedfencev1.Receipt, err error) {
	studies := l.Patient.GetState().RevokingStudies
	// If the storage fails, an acknowledged write remains in it.
	isAnswered := map[string]bool{}
	for isSynced := false; ; isSynced = true {
		writes, err := l.signRevocations(studies)
		if err != nil {
			return receipts, err
		}
		writes = slices.DeleteFunc(writes, func(write *fedfencev1.SignedPayload) bool { return isAnswered[string(write.GetPayload())] })
		if isSynced && len(writes) == 0 {
			// The ledger has everything, so a storage failure only makes a later session repeat the work.
			_ = l.Patient.updateState(func(state *PatientState) {
				state.RevokingStudies = slices.DeleteFunc(state.RevokingStudies, func(study uint32) bool { return slices.Contains(studies, study) })
			})
			return receipts, nil
		}
		for _, write := range writes {
			switch receipt, err := l.Patient.Send(ctx, write, options...); {
			case receipt != nil:
				receipts = append(receipts, receipt)
			case IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND),
				IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION):
				// The mandate has ended. The next list has the one that superseded it, if any.
				_ = l.Patient.updateState(func(state *PatientState) { state.removeUnacknowledged(write) })
			default:
				return receipts, err
			}
			isAnswered[string(write.GetPayload())] = true
		}
		if _, err := l.SyncMandates(ctx, options...); err != nil && !errors.As(err, new(*storageError)) {
			return receipts, err
		}
	}
}

// signRevocations signs a device revocation for each known mandate of studies that has none, and returns all that are unacknowledged.
func (l *LinkedPatient) signRevocations(studies []uint32) ([]*fedfencev1.SignedPayload, error) {
	state := l.Patient.GetState()
	state.RevokingStudies = nil
	for _, mandate := range state.listMandates() {
		if !slices.ContainsFunc(studies, func(study uint32) bool { return overlapsStudy(study, mandate.Grant.Study) }) {
			continue
		}
		revocation := &protocol.Revocation{Header: mandate.Grant.Header, Study: mandate.Grant.Study, GrantPosition: mandate.Position}
		revocation.Nonce = protocol.NewID()
		write, err := Sign(revocation, l.deviceKey)
		if err != nil {
			return nil, err
		}
		write.SignerKey = l.deviceKey.PublicKey()
		_ = l.Patient.updateState(func(state *PatientState) { state.Unacknowledged = append(state.Unacknowledged, write) })
	}
	return l.Patient.GetState().Unacknowledged, nil
}

// sendPendingRevocations continues the revocations that an error or the end of a process interrupted.
func (p *Patient) sendPendingRevocations(ctx context.Context) (err error) {
	if p.linked != nil {
		_, err = p.linked.finishRevocations(ctx, nil)
		return err
	}
	for _, write := range p.GetState().listUnacknowledgedRevocations(protocol.AllStudies) {
		_, sendErr := p.Send(ctx, write)
		err = errors.Join(err, sendErr)
	}
	return err
}

func (p *Patient) listDeviceMandates(ctx context.Context, deviceKey protocol.Signer, options []CallOption) (*fedfencev1.ListDeviceMandatesResponse, error) {
	signature, err := deviceKey.Sign(protocol.EncodeMandateRequest(p.client.cluster.ID, p.id, deviceKey.PublicKey()))
	if err != nil {
		return nil, fmt.Errorf("sign mandate request: %w", err)
	}
	request := &fedfencev1.ListDeviceMandatesRequest{PatientId: p.id[:], DeviceKey: deviceKey.PublicKey(), Signature: signature}
	stored, documents := p.GetState().Terms, make(map[string][]byte)
	for _, terms := range stored[:min(len(stored), protocol.MaxSessionStudyCount)] {
		hash := terms.computeHash()
		request.KnownTermsHashes, documents[string(hash[:])] = append(request.KnownTermsHashes, hash[:]), terms.Document
	}
	response, err := callLedger(ctx, p.client, p.newCall("ListDeviceMandates"), options, (*controlServices).ListDeviceMandates, request)
	for _, listed := range response.GetMandates() {
		if terms := listed.GetSignedTerms(); terms != nil && len(terms.Document) == 0 {
			terms.Document = documents[string(terms.Hash)]
		}
	}
	return response, err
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
