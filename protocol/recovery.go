package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"
)

const (
	recoveryKeyTag        = "fedfence/recovery-key/1"
	recoveryFormatVersion = 1
	recoveryCodeSize      = 1 + len(PatientID{}) + 4 + len(ID{}) + checksumSize
	recoveryGroupWidth    = 4
)

// RecoveryCode is a secret that a patient keeps outside the browser or identity file. Once its key is authorized,
// whoever has the code can act as the patient. It names no cluster, so it stays valid across a restore.
type RecoveryCode struct {
	Patient       PatientID
	KeyGeneration uint32
	// Secret must be random.
	Secret ID
}

func (c RecoveryCode) encodeBody() []byte {
	body := append([]byte{recoveryFormatVersion}, c.Patient[:]...)
	return append(bigEndian.AppendUint32(body, c.KeyGeneration), c.Secret[:]...)
}

// DeriveKey returns the code's P-256 key. It fails for one in 2^32 secrets, whose hash is not a valid scalar.
func (c RecoveryCode) DeriveKey() (*PrivateKey, error) {
	return NewPrivateKey(P256, sha256.Sum256(append(appendPrefixed(nil, recoveryKeyTag), c.encodeBody()...)))
}

// FormatCode returns the text that the patient writes down.
func (c RecoveryCode) FormatCode() string {
	return FormatBase32(appendChecksum(c.encodeBody()), recoveryGroupWidth)
}

// ParseRecoveryCode reverses FormatCode. Its errors never quote the text.
func ParseRecoveryCode(text string) (RecoveryCode, error) {
	data, err := ParseBase32(text)
	switch {
	case err != nil || len(data) != recoveryCodeSize:
		return RecoveryCode{}, fmt.Errorf("recovery code is malformed, expected %d letters and digits", recoveryCodeSize*8/5)
	case !hasChecksum(data):
		return RecoveryCode{}, errors.New("recovery code is mistyped: its checksum does not match")
	case data[0] != recoveryFormatVersion:
		return RecoveryCode{}, fmt.Errorf("recovery code has format version %d, expected %d", data[0], recoveryFormatVersion)
	}
	rest := data[1+len(PatientID{}):]
	return RecoveryCode{Patient: PatientID(data[1:]), KeyGeneration: bigEndian.Uint32(rest), Secret: ID(rest[4:])}, nil
}
