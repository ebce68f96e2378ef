package protocol

import (
	"bytes"
	"errors"
)

const (
	keyAuthorizationTag      = "fedfence/key-authorization/1"
	expiringAuthorizationTag = "fedfence/key-authorization/2"
	// MaxAuthorizedKeyCount bounds a patient's key authorizations in one key generation.
	MaxAuthorizedKeyCount = 32
)

// KeyAuthorization lets another key sign whatever the patient key can, until the next key rotation.
// Nothing else ends it, so the holder of a stolen key cannot take away the patient's means to revoke.
type KeyAuthorization struct {
	Header
	// Validity selects format 2. The zero value selects format 1.
	Validity Validity
	Key      PublicKey
}

// Marshal implements Payload.
func (a *KeyAuthorization) Marshal() ([]byte, error) {
	out, err := a.startPayload(keyAuthorizationTag), a.Key.Validate()
	if err == nil && a.Validity.IsSet() {
		out, err = a.Validity.startPayload(a.Header, expiringAuthorizationTag)
	}
	if err != nil {
		return nil, err
	}
	return appendPrefixed(out, a.Key), nil
}

var errDeviceRevocation = errors.New("device revocation has study 0 or grant position 0, expected those of one mandate")

// GetDisabledKey returns a public key whose private key nobody knows: an Ed25519 point whose encoding is ASCII text.
// A rotation to it disables all of a patient's keys.
func GetDisabledKey() PublicKey { return PublicKey("\x01fedfence/disabled-patient-key/01") }

// IsDisabled reports whether k is the key of GetDisabledKey.
func (k PublicKey) IsDisabled() bool { return bytes.Equal(k, GetDisabledKey()) }
