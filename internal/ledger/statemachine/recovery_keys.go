package statemachine

import (
	"bytes"
	"cmp"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The key of a recovery code is an authorized key: it signs for its patient until the next key rotation.
// Such keys are only in the database, so they cost no memory, and the patient key's writes never read them.

// checkAuthorizedKeyCount counts the authorizations in the database, and those of the current entry, which it lacks.
func (t *transaction) checkAuthorizedKeyCount(c *command) (*fedfencev1.Rejection, error) {
	prefix := schema.GetAuthorizedKeyPrefix(c.patient).AddUint32(c.keyGeneration)
	stored, err := schema.ListAuthorizedKeys(t.store.db, prefix)
	if err != nil || len(stored)+t.authorizationCounts[string(prefix)] < protocol.MaxAuthorizedKeyCount {
		return nil, err
	}
	return newRejection(reasonAlreadyExists, "key generation %d has reached the limit of %d authorized keys: use an existing recovery code",
		c.keyGeneration, protocol.MaxAuthorizedKeyCount), nil
}

func (t *transaction) authorizeKey(c *command) {
	prefix := schema.GetAuthorizedKeyPrefix(c.patient).AddUint32(c.keyGeneration)
	if t.authorizationCounts == nil {
		t.authorizationCounts = make(map[string]int)
	}
	t.authorizationCounts[string(prefix)]++
	t.setMessage(prefix.AddUint64(t.Position),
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
		_, err := findAuthorization(s, header, signerKey)
		return signerKey, err
	})
}

// CheckKeyPosition returns ErrNotFound unless the record at position registered the key that GetSigningKey returns.
func (l *Ledger) CheckKeyPosition(header protocol.Header, signerKey protocol.PublicKey, position uint64) error {
	isRegistered, err := readStore(l, func(s *store) (bool, error) {
		if len(signerKey) == 0 {
			keyPosition, err := schema.ReadKeyPosition(s.db, header.Patient, header.KeyGeneration)
			return keyPosition == position, err
		}
		keys, err := schema.ListAuthorizedKeys(s.db, schema.GetAuthorizedKeyPrefix(header.Patient).AddUint32(header.KeyGeneration).AddUint64(position))
		return len(keys) == 1 && bytes.Equal(keys[0].PublicKey, signerKey), err
	})
	if !isRegistered {
		return cmp.Or(err, schema.ErrNotFound)
	}
	return err
}

// GetKeyPosition returns a position that CheckKeyPosition accepts, or ErrNotFound.
func (l *Ledger) GetKeyPosition(header protocol.Header, signerKey protocol.PublicKey) (uint64, error) {
	return readStore(l, func(s *store) (uint64, error) {
		if len(signerKey) == 0 {
			return schema.ReadKeyPosition(s.db, header.Patient, header.KeyGeneration)
		}
		return findAuthorization(s, header, signerKey)
	})
}

func findAuthorization(s *store, header protocol.Header, signerKey protocol.PublicKey) (position uint64, err error) {
	keys, err := schema.ListAuthorizedKeys(s.db, schema.GetAuthorizedKeyPrefix(header.Patient).AddUint32(header.KeyGeneration))
	index := slices.IndexFunc(keys, func(k *fedfencev1.AuthorizedKey) bool { return bytes.Equal(k.PublicKey, signerKey) })
	if index < 0 {
		return 0, cmp.Or(err, schema.ErrNotFound)
	}
	return keys[index].Position, err
}
