package ledger

import (
	"bytes"
	"errors"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// maxSerialNumberBytes is the limit of RFC 5280.
const maxSerialNumberBytes = 20

func validateRevokeCredential(revoke *fedfencev1.RevokeCredential) error {
	if serial := revoke.GetSerialNumber(); len(serial) == 0 || len(serial) > maxSerialNumberBytes || serial[0] == 0 {
		return fmt.Errorf("serial_number is %.40x, expected 1 to %d bytes without leading zeros", serial, maxSerialNumberBytes)
	}
	return validateText("holder", revoke.GetHolder(), 1, maxActorBytes)
}

func getCredentialKey(serialNumber []byte) key {
	return credentialTable.newKey().addBytes(serialNumber)
}

// IsCredentialRevoked reports whether the certificate with serialNumber is revoked.
func (l *Ledger) IsCredentialRevoked(serialNumber []byte) (bool, error) {
	return readStore(l, func(s *store) (bool, error) {
		err := readRow(s.db, getCredentialKey(serialNumber), func([]byte) error { return nil })
		if errors.Is(err, ErrNotFound) {
			return false, nil
		}
		return err == nil, err
	})
}

// ListRevokedCredentials returns the serial numbers of the revoked certificates
// of holder, or of all holders if that is empty.
func (l *Ledger) ListRevokedCredentials(holder string) ([][]byte, error) {
	return readStore(l, func(s *store) (serialNumbers [][]byte, err error) {
		err = scanPrefix(s.db, credentialTable.newKey(), func(k key, value []byte) error {
			if holder == "" || holder == string(value) {
				serialNumbers = append(serialNumbers, bytes.Clone(k[1:]))
			}
			return nil
		})
		return serialNumbers, err
	})
}
