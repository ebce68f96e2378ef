package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

const (
	recoveryFormatVersion = 1
	// recoveryKeySize is that of a P-256 scalar and both coordinates of its public point.
	recoveryKeySize    = 3 * 32
	recoveryCodeSize   = 1 + len(PatientID{}) + 4 + recoveryKeySize + checksumSize
	recoveryGroupWidth = 4
)

// RecoveryCode is a secret that a patient keeps outside the browser or identity file. Once its key is authorized,
// whoever has the code can act as the patient. It names no cluster, so it stays valid across a restore.
type RecoveryCode struct {
	Patient       PatientID
	KeyGeneration uint32
	// Key must have the algorithm P256.
	Key *PrivateKey
}

// encodeBody includes the public point, because Safari imports no private key without it.
func (c RecoveryCode) encodeBody() []byte {
	scalar, coordinates := c.Key.Seed(), c.Key.PublicKey()[2:]
	return slices.Concat([]byte{recoveryFormatVersion}, c.Patient[:], bigEndian.AppendUint32(nil, c.KeyGeneration), scalar[:], coordinates)
}

// FormatCode returns the text that the patient keeps.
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
	code := RecoveryCode{Patient: PatientID(data[1:]), KeyGeneration: bigEndian.Uint32(rest)}
	if code.Key, err = NewPrivateKey(P256, [32]byte(rest[4:])); err != nil || !bytes.HasPrefix(data, code.encodeBody()) {
		return RecoveryCode{}, errors.New("recovery code does not hold a P-256 key pair")
	}
	return code, nil
}
