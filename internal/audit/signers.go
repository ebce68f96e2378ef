package audit

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

type authorizedKey struct {
	Fingerprint protocol.ID
	Position    uint64
}

// checkSigner returns an error unless the signer of the entry's payload may sign it, and was registered at the position that it names.
func (s *state) checkSigner(patient *patientState, entry Entry) error {
	signerKey := protocol.PublicKey(entry.getSignedPayload().GetSignerKey())
	keyPosition := protocol.GetValidity(entry.Payload).KeyPosition
	if len(signerKey) == 0 {
		if keyPosition != 0 {
			return compareField("key position", keyPosition, patient.KeyPosition)
		}
		return nil
	}
	revocation, isRevocation := entry.Payload.(*protocol.Revocation)
	if !isRevocation || !revocation.IsByDevice() {
		if !slices.ContainsFunc(patient.AuthorizedKeys, func(key authorizedKey) bool {
			return key.Fingerprint == signerKey.Fingerprint() && (keyPosition == 0 || keyPosition == key.Position)
		}) {
			return fmt.Errorf("signer_key is not authorized in key generation %d", patient.KeyGeneration)
		}
		return nil
	}
	last := patient.getConsent(revocation.Study)
	isSuspended := s.FormatVersion >= archiveFormatVersion && last.WasGranted && patient.RevokeAllPosition == s.RestorePosition &&
		last.Position < s.RestorePosition && s.Studies[last.Study-1].Mandates[last.MandateIndex].GrantPosition == last.Position
	if !last.IsActive && !isSuspended || last.Position != revocation.GrantPosition {
		return fmt.Errorf("device revocation names position %d, which is not that of the active mandate", revocation.GrantPosition)
	}
	if !slices.Contains(last.DeviceFingerprints, signerKey.Fingerprint()) {
		return errors.New("signer_key is not a device key of the revoked mandate")
	}
	return nil
}

// getSigningKey returns the key that must have signed the payload of an applied entry.
func (s *state) getSigningKey(entry Entry) protocol.PublicKey {
	if signerKey := entry.getSignedPayload().GetSignerKey(); len(signerKey) > 0 {
		return signerKey
	}
	return s.Patients[entry.Patient].Key
}

func listFingerprints(keys []protocol.PublicKey) []protocol.ID {
	fingerprints := make([]protocol.ID, len(keys))
	for i, key := range keys {
		fingerprints[i] = key.Fingerprint()
	}
	return fingerprints
}
