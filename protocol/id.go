package protocol

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
)

// ID is a 16-byte identifier. Its text form is lower-case hexadecimal.
type ID [16]byte

// ClusterID identifies one exchange, so that its signatures are invalid in every other.
type ClusterID = ID

// PatientID is the pseudonym under which the registrar enrolled a patient.
type PatientID = ID

// NewID returns a random ID.
func NewID() ID {
	var id ID
	rand.Read(id[:])
	return id
}

// IDFromBytes returns the ID with the given 16 bytes.
func IDFromBytes(data []byte) (ID, error) {
	if len(data) != len(ID{}) {
		return ID{}, fmt.Errorf("ID has %d bytes, expected %d", len(data), len(ID{}))
	}
	return ID(data), nil
}

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) error {
	data, err := hex.AppendDecode(nil, text)
	if err != nil {
		return fmt.Errorf("ID is not hexadecimal: %w", err)
	}
	*id, err = IDFromBytes(data)
	return err
}

// Hash is a SHA-256 digest.
type Hash = [sha256.Size]byte
