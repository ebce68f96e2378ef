package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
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
	// isUnlinked is set while checkPairingLocked fails. Patient.mutex guards it.
	isUnlinked bool
}

// ErrDeviceUnlinked means that the device file is unreadable, or no longer has the patient and the key of a LinkedPatient.
var ErrDeviceUnlinked = errors.New("the device is no longer linked to this patient")

// checkPairingLocked cancels all turns if it returns ErrDeviceUnlinked. It keeps the state, which revocations need.
func (l *LinkedPatient) checkPairingLocked() (err error) {
	if key, ok := l.deviceKey.(interface {
		CheckPairing(protocol.PatientID) error
	}); ok {
		err = key.CheckPairing(l.pairing.Patient)
	}
	if err != nil {
		err = fmt.Errorf("%w: %w", ErrDeviceUnlinked, err)
		for _, watcher := range l.Patient.watchers {
			watcher.cancel(err)
		}
		if !l.isUnlinked {
			l.Patient.announceChangeLocked()
		}
	}
	l.isUnlinked = err != nil
	return err
}

func (l *LinkedPatient) checkPairing() error {
	l.Patient.mutex.Lock()
	defer l.Patient.mutex.Unlock()
	return l.checkPairingLocked()
}

// NewLinkedPatient returns the patient of a pairing code, with the mandates that the device has stored.
// If the device has an identity.Device, pass its DeviceKey, which tells whether an earlier release paired it,
// and whether it is still linked to the patient.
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
func (l *LinkedPatient) SyncMandates(ctx context.Context, options ...CallOption) ([]Mandate, error) {
	_, err := l.fetchMandates(ctx, options)
	storageErr := l.Patient.saveState(jsonfile.LockTimeout)
	l.Patient.pruneSamples()
	if err := cmp.Or(l.checkPairing(), err); err != nil {
		return nil, err
	}
	return l.Patient.ListMandates(), storageErr
}

// fetchMandates adopts the ledger's list in memory. It returns the response also if that fails verification.
func (l *LinkedPatient) fetchMandates(ctx context.Context, options []CallOption) (*fedfencev1.ListDeviceMandatesResponse, error) {
	select {
	case l.syncSlot <- struct{}{}:
		defer func() { <-l.syncSlot }()
	case <-ctx.Done():
		return nil, &UnavailableError{Operation: "ListDeviceMandates", Cause: context.Cause(ctx)}
	}
	response, err := callCurrentCluster(l.Patient.client, func() (*fedfencev1.ListDeviceMandatesResponse, error) {
		return l.Patient.listDeviceMandates(ctx, l.deviceKey, options)
	})
	if err != nil {
		return nil, err
	}
	// A response that fails verification leaves the device without mandates.
	listed, err := l.verifyMandates(response)
	// A restored cluster lists a revoked mandate until the revocation has been sent again.
	requests := l.Patient.GetState().RevocationRequests
	listed.Studies = slices.DeleteFunc(listed.Studies, func(known StudyConsent) bool {
		return slices.ContainsFunc(requests, func(request RevocationRequest) bool {
			return l.hasEndedMandate(request, known.Grant, known.Position, listed.findStudyName(known.Study))
		})
	})
	l.Patient.applyUpdate(func(state *PatientState) {
		previous := state.Studies
		state.Studies, state.Terms = slices.Clone(listed.Studies), slices.Clone(listed.Terms)
		for _, known := range previous {
			// The receipt of a revocation may have overtaken the list.
			if known.Grant == nil {
				state.advanceStudy(known)
			}
		}
		for name, study := range listed.StudyIDs {
			state.storeStudyName(study, name)
		}
	})
	return response, err
}

func (l *LinkedPatient) hasEndedMandate(request RevocationRequest, write *fedfencev1.SignedPayload, position uint64, studyName string) bool {
	grant, isGrant := parseStoredWrite(write).(*protocol.Grant)
	return isGrant && request.hasEndedGrant(grant, position, studyName, l.Patient.client.Cluster())
}

// RevokeMandates ends the mandates that name the device, for one study or for protocol.AllStudies, and returns their
// receipts. Each mandate ends for all of its devices, and only the patient can grant it again. Participants stop
// before anything is sent. After an error some mandates may be in force, until a later call or session finishes the work.
// With ErrDeviceUnlinked, the call has affected no mandate of the patient that the device file now names.
func (l *LinkedPatient) RevokeMandates(ctx context.Context, study uint32, options ...CallOption) ([]*fedfencev1.Receipt, error) {
	return l.revokeStudy(ctx, RevocationRequest{Study: study}, options)
}

// RevokeMandatesByName is RevokeMandates for the study with the given name or decimal ID. It stores the revocation before any lookup.
func (l *LinkedPatient) RevokeMandatesByName(ctx context.Context, nameOrID string, options ...CallOption) ([]*fedfencev1.Receipt, error) {
	target, err := parseRevokedStudy(nameOrID)
	if err != nil {
		return nil, err
	}
	receipts, err := l.revokeStudy(ctx, target, options)
	if err == nil && len(receipts) == 0 && target.Study != 0 {
		// The ID may be mistyped.
		_, err = l.Patient.client.GetStudy(ctx, target.Study, options...)
	}
	return receipts, err
}

func (l *LinkedPatient) revokeStudy(ctx context.Context, target RevocationRequest, options []CallOption) ([]*fedfencev1.Receipt, error) {
	defer l.Patient.pruneSamples()
	defer l.Patient.trackRevocationCall()()
	request := l.Patient.addRevocation(target)
	l.Patient.saveBeforeSending()
	receipts, err := l.sendRevocations(ctx, request, options)
	if err == nil {
		_, err = l.Patient.sendOutbox(ctx, options)
	}
	switch storageErr := l.Patient.saveState(revocationStorageTimeout); {
	case err != nil:
		err = errors.Join(err, storageErr)
	case storageErr != nil && l.isStoredAsPending(request):
		err = fmt.Errorf("the mandates have ended, but the revocation is still stored as pending, and could end a later one: %w", storageErr)
	}
	// A deleted device file names no other patient.
	if pairingErr := l.checkPairing(); pairingErr != nil && !errors.Is(pairingErr, os.ErrNotExist) {
		err = errors.Join(err, pairingErr)
	}
	return receipts, err
}

// isStoredAsPending reports whether a new process would send request.
func (l *LinkedPatient) isStoredAsPending(request RevocationRequest) bool {
	stored, _, _ := l.Patient.listStoredRequests() // An unreadable request is not sent.
	return findRequest(PatientState{RevocationRequests: stored}.listRevocations(), request.Nonce) >= 0
}

// sendRevocations also ends the mandates of which the device learns only from the ledger, except
// those that were granted after one of the request's receipts, or after its answer before a restore. It records the answers in memory.
func (l *LinkedPatient) sendRevocations(ctx context.Context, request RevocationRequest, options []CallOption) (receipts []*fedfencev1.Receipt, err error) {
	if err := l.Patient.lookUpStudy(ctx, &request, options); err != nil {
		if GetRejection(err) != nil {
			l.Patient.recordAnswer(request, nil)
		}
		return nil, err
	}
	var rejectionErr error
	nonce, positionLimit := request.Nonce, uint64(math.MaxUint64)
	for unsent := request.Mandates; ; {
		writes, err := l.signRevocations(&request, unsent)
		if err != nil {
			return receipts, err
		}
		for i, mandate := range unsent {
			switch receipt, err := l.sendRevocation(ctx, writes[i], mandate, options); {
			case err == nil:
				receipts, positionLimit = append(receipts, receipt), min(positionLimit, receipt.GetPosition())
			case GetRejection(err) == nil:
				return receipts, err
			case !IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND) && !IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION):
				// Those two mean that the mandate has ended. The next list has the one that superseded it, if any.
				rejectionErr = cmp.Or(rejectionErr, err)
			}
		}
		// A revocation needs no trust in the list, so an outdated pairing does not prevent it.
		response, err := l.fetchMandates(ctx, options)
		if response == nil {
			return receipts, err
		}
		if cluster := l.Patient.client.Cluster().ID; cluster != request.Cluster {
			request.bindCluster(cluster)
			later, err := l.sendRevocations(ctx, request, options)
			return append(receipts, later...), err
		}
		var active []RevokedMandate
		// The portal offers to renew a suspended mandate until it is revoked.
		for _, listed := range slices.Concat(response.GetMandates(), response.GetSuspendedMandates()) {
			isCovered := request.isPending() || l.hasEndedMandate(request, listed.GetGrant(), listed.GetPosition(), listed.GetStudyName())
			if isCovered && listed.GetPosition() < positionLimit {
				active = appendRevokedMandate(active, request.Study, listed.GetGrant(), listed.GetPosition())
			}
		}
		if len(active) == 0 {
			l.Patient.recordAnswer(request, nil)
			// A study has one active mandate, so a receipt completes its revocation under any key.
			if request.isPending() && l.hasReplacedSigner(request, rejectionErr) && (len(receipts) == 0 || request.isForAllStudies()) {
				return receipts, fmt.Errorf("revoke %s: %w", request.describeStudy(), ErrDeviceKeyReplaced)
			}
			return receipts, nil
		}
		if l.Patient.GetState().isAnswered(nonce) {
			// Another call has finished the request. The list may have a mandate that the patient granted after that.
			return receipts, nil
		}
		if unsent = slices.DeleteFunc(active, func(mandate RevokedMandate) bool { return slices.Contains(request.Mandates, mandate) }); len(unsent) == 0 {
			return receipts, cmp.Or(rejectionErr, errors.New("the ledger still lists a mandate whose revocation it has answered"))
		}
		request.Mandates = slices.Concat(request.Mandates, unsent)
		l.Patient.applyRequest(request)
	}
}

// ErrDeviceKeyReplaced is the final answer to a pending revocation that an earlier device key made and did not complete.
// The ledger lists only the current key's mandates. One call or session returns it, so show it to the patient.
var ErrDeviceKeyReplaced = errors.New("the device key was replaced before the ledger acknowledged a revocation, so a mandate may still be active: revoke it in the portal")

// hasReplacedSigner takes the first rejection of the request's writes, which is the only evidence for a request of an earlier release.
func (l *LinkedPatient) hasReplacedSigner(request RevocationRequest, rejectionErr error) bool {
	if request.SignerFingerprint == (protocol.ID{}) {
		return IsRejection(rejectionErr, fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE)
	}
	return request.SignerFingerprint != l.deviceKey.PublicKey().Fingerprint()
}

// signRevocations returns the write for each of mandates. It takes the intact ones that request has, and adds the others to it.
func (l *LinkedPatient) signRevocations(request *RevocationRequest, mandates []RevokedMandate) (writes []*fedfencev1.SignedPayload, err error) {
	signedCount := len(request.SignedWrites)
	for _, mandate := range mandates {
		index := slices.IndexFunc(request.SignedWrites, func(write *fedfencev1.SignedPayload) bool {
			signed, ok := parseStoredWrite(write).(*protocol.Revocation)
			return ok && signed.GrantPosition == mandate.Position && protocol.PublicKey(write.GetSignerKey()).Verify(write.GetPayload(), write.GetSignature())
		})
		if index >= 0 {
			writes = append(writes, request.SignedWrites[index])
			continue
		}
		revocation := &protocol.Revocation{Header: l.Patient.newHeader(), Study: mandate.Study, GrantPosition: mandate.Position}
		revocation.Nonce, revocation.KeyGeneration = request.Nonce, mandate.KeyGeneration
		write, err := Sign(revocation, l.deviceKey)
		if err != nil {
			return nil, err
		}
		write.SignerKey = l.deviceKey.PublicKey()
		writes, request.SignedWrites = append(writes, write), append(slices.Clip(request.SignedWrites), write)
	}
	if len(request.SignedWrites) > signedCount && request.isPending() {
		l.Patient.applyRequest(*request)
	}
	return writes, nil
}

func (l *LinkedPatient) sendRevocation(ctx context.Context, write *fedfencev1.SignedPayload, mandate RevokedMandate, options []CallOption) (*fedfencev1.Receipt, error) {
	receipt, err := l.Patient.commitWrite(ctx, write, options)
	if err == nil {
		l.Patient.applyUpdate(func(state *PatientState) { state.recordRevocation(mandate.Study, receipt.GetPosition()) })
	}
	return receipt, err
}

// listRevokedMandates returns the known mandates of one study, or of protocol.AllStudies, also if their revocation is pending.
func (s PatientState) listRevokedMandates(study uint32) (mandates []RevokedMandate) {
	for _, known := range s.Studies {
		mandates = appendRevokedMandate(mandates, study, known.Grant, known.Position)
	}
	return mandates
}

// appendRevokedMandate appends write if it is a grant that a revocation of study ends.
func appendRevokedMandate(mandates []RevokedMandate, study uint32, write *fedfencev1.SignedPayload, position uint64) []RevokedMandate {
	if grant, ok := parseStoredWrite(write).(*protocol.Grant); ok && (study == grant.Study || study == protocol.AllStudies) {
		return append(mandates, RevokedMandate{grant.Study, position, grant.KeyGeneration})
	}
	return mandates
}

func (p *Patient) listDeviceMandates(ctx context.Context, deviceKey protocol.Signer, options []CallOption) (*fedfencev1.ListDeviceMandatesResponse, error) {
	signature, err := deviceKey.Sign(protocol.EncodeMandateRequest(p.client.Cluster().ID, p.id, deviceKey.PublicKey()))
	if err != nil {
		return nil, fmt.Errorf("sign mandate request: %w", err)
	}
	request := &fedfencev1.ListDeviceMandatesRequest{PatientId: p.id[:], DeviceKey: deviceKey.PublicKey(), Signature: signature, ReadsValidity: true}
	stored, documents := p.GetState().Terms, make(map[string][]byte)
	for _, terms := range stored[:min(len(stored), protocol.MaxSessionStudyCount)] {
		hash := terms.computeHash()
		request.KnownTermsHashes, documents[string(hash[:])] = append(request.KnownTermsHashes, hash[:]), terms.Document
	}
	response, err := callLedger(ctx, p.client, p.newCall("ListDeviceMandates"), options, (*transport.Services).ListDeviceMandates, request)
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
		verified.storeStudyName(grant.Study, listed.GetStudyName())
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

func (absentKey) Sign([]byte) ([]byte, error) { return nil, errKeyAbsent }

var errKeyAbsent = errors.New("a linked device does not hold the patient key: use the portal")
