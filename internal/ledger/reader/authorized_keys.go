package reader

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// readKeyAuthorizations returns the signed authorizations of one key generation, oldest first.
func readKeyAuthorizations(reader pebble.Reader, patient protocol.PatientID, generation uint32) ([]*fedfencev1.SignedPayload, error) {
	keys, err := schema.ListAuthorizedKeys(reader, schema.GetAuthorizedKeyPrefix(patient).AddUint32(generation))
	authorizations := make([]*fedfencev1.SignedPayload, len(keys))
	for i, authorized := range keys {
		record, readErr := schema.ReadRecord(reader, authorized.Position)
		authorizations[i], err = record.GetCommand().GetKeyAuthorization(), errors.Join(err, readErr)
	}
	return authorizations, err
}

// findKeyAuthorization returns ErrNotFound unless the record at position is a key authorization of the patient.
func findKeyAuthorization(reader pebble.Reader, patient protocol.PatientID, position uint64) error {
	keys, err := schema.ListAuthorizedKeys(reader, schema.GetAuthorizedKeyPrefix(patient))
	if !slices.ContainsFunc(keys, func(k *fedfencev1.AuthorizedKey) bool { return k.Position == position }) {
		return cmp.Or(err, schema.ErrNotFound)
	}
	return err
}

// addKeys adds the patient key and the authorized keys to the first page of an audit.
func (a *audit) addKeys() (err error) {
	a.response.PatientKey = a.reader.Patient.Key
	if a.response.KeyPosition, err = schema.ReadKeyPosition(a.reader, a.patient, a.reader.Patient.KeyGeneration); err != nil {
		return err
	}
	a.response.AuthorizedKeys, err = schema.ListAuthorizedKeys(a.reader, schema.GetAuthorizedKeyPrefix(a.patient))
	return err
}
