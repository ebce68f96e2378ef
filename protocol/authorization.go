package protocol

import (
	"bytes"
	"errors"
)

const (
	keyAuthorizationTag = "fedfence/key-authorization/1"
	// MaxAuthorizedKeyCount bounds a patient's key authorizations in one key generation.
	MaxAuthorizedKeyCount = 32
)

// KeyAuthorization lets another key sign whatever the patient key can, until the next key rotation.
// Nothing else ends it, so the holder of a stolen key cannot take away the patient's means to revoke.
type KeyAuthorization struct {
	Header
	Key PublicKey
}

// Marshal implements Payload.
func (a *KeyAuthorization) Marshal() ([]byte, error) {
	if err := a.Key.Validate(); err != nil {
		return nil, err
	}
	return appendPrefixed(a.startPayload(keyAuthorizationTag), a.Key), nil
}

var errDeviceRevocation = errors.New("device revocation has study 0 or grant position 0, expected those of one mandate")

// GetDisabledKey returns a public key whose private key nobody knows: an Ed25519 point whose encoding is ASCII text.
// A rotation to it disables all of a patient's keys.
func GetDisabledKey() PublicKey { return PublicKey("\x01fedfence/disabled-patient-key/01") }

// IsDisabled reports whether k is the key of GetDisabledKey.
func (k PublicKey) IsDisabled() bool { return bytes.Equal(k, GetDisabledKey()) }
