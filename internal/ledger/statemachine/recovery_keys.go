package statemachine

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The key of a recovery code is an authorized key: it signs for its patient until the next key rotation.
// Such keys are only in the database, so they cost no memory, and the patient key's writes never read them.

func getAuthorizedKeyPrefix(patient protocol.PatientID) key {
	return authorizedKeyTable.newKey().addBytes(patient[:])
}

// listAuthorizedKeys returns the rows of authorizedKeyTable that begin with a prefix of one patient, oldest first.
func listAuthorizedKeys(reader pebble.Reader, prefix key) (keys []*fedfencev1.AuthorizedKey, err error) {
	err = scanPrefix(reader, prefix, func(_ key, value []byte) error {
		keys = append(keys, new(fedfencev1.AuthorizedKey))
		return parseMessage(authorizedKeyTable, value, keys[len(keys)-1])
	})
	return keys, err
}

// checkAuthorizedKeyCount counts the authorizations in the database, and those of the current entry, which it lacks.
func (t *transaction) checkAuthorizedKeyCount(c *command) (*fedfencev1.Rejection, error) {
	prefix := getAuthorizedKeyPrefix(c.patient).addUint32(c.keyGeneration)
	stored, err := listAuthorizedKeys(t.store.db, prefix)
	if err != nil || len(stored)+t.authorizationCounts[string(prefix)] < protocol.MaxAuthorizedKeyCount {
		return nil, err
	}
	return newRejection(reasonAlreadyExists, "key generation %d has reached the limit of %d authorized keys: use an existing recovery code",
		c.keyGeneration, protocol.MaxAuthorizedKeyCount), nil
}

func (t *transaction) authorizeKey(c *command) {
	prefix := getAuthorizedKeyPrefix(c.patient).addUint32(c.keyGeneration)
	if t.authorizationCounts == nil {
		t.authorizationCounts = make(map[string]int)
	}
	t.authorizationCounts[string(prefix)]++
	t.setMessage(prefix.addUint64(t.Position),
		&fedfencev1.AuthorizedKey{PublicKey: c.authorizedKey, KeyGeneration: c.keyGeneration, Position: t.Position, TimeMs: t.TimeMs})
}

// GetSigningKey returns the key that must have signed payload, or ErrNotFound. That is signerKey if it is set and
// may sign payload, and the patient key if it is empty. No later record changes a successful result.
func (l *Ledger) GetSigningKey(payload protocol.Payload, signerKey protocol.PublicKey) (protocol.PublicKey, error) {
	header := payload.GetHeader()
	revocation, isRevocation := payload.(*protocol.Revocation)
	isByDevice := isRevocation && revocation.IsByDevice()
	if len(signerKey) == 0 && !isByDevice {
		return l.GetPatientKey(header.Patient, header.KeyGeneration)
	}
	return readStore(l, func(s *store) (protocol.PublicKey, error) {
		if isByDevice {
			return signerKey, findGrantedDevice(s.db, revocation, signerKey)
		}
		keys, err := listAuthorizedKeys(s.db, getAuthorizedKeyPrefix(header.Patient).addUint32(header.KeyGeneration))
		if !slices.ContainsFunc(keys, func(k *fedfencev1.AuthorizedKey) bool { return bytes.Equal(k.PublicKey, signerKey) }) {
			return nil, cmp.Or(err, ErrNotFound)
		}
		return signerKey, err
	})
}

// readKeyAuthorizations returns the signed authorizations of one key generation, oldest first.
func readKeyAuthorizations(reader pebble.Reader, patient protocol.PatientID, generation uint32) ([]*fedfencev1.SignedPayload, error) {
	keys, err := listAuthorizedKeys(reader, getAuthorizedKeyPrefix(patient).addUint32(generation))
	authorizations := make([]*fedfencev1.SignedPayload, len(keys))
	for i, authorized := range keys {
		record, readErr := readRecord(reader, authorized.Position)
		authorizations[i], err = record.GetCommand().GetKeyAuthorization(), errors.Join(err, readErr)
	}
	return authorizations, err
}

// findKeyAuthorization returns ErrNotFound unless the record at position is a key authorization of the patient.
func findKeyAuthorization(reader pebble.Reader, patient protocol.PatientID, position uint64) error {
	keys, err := listAuthorizedKeys(reader, getAuthorizedKeyPrefix(patient))
	if !slices.ContainsFunc(keys, func(k *fedfencev1.AuthorizedKey) bool { return k.Position == position }) {
		return cmp.Or(err, ErrNotFound)
	}
	return err
}

// addKeys adds the patient key and the authorized keys to the first page of an audit.
func (a *audit) addKeys() (err error) {
	if a.response.PatientKey, err = readPatientKey(a.reader, a.patient, a.response.KeyGeneration); err == nil {
		a.response.AuthorizedKeys, err = listAuthorizedKeys(a.reader, getAuthorizedKeyPrefix(a.patient))
	}
	return err
}
