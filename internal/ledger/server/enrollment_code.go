package server

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	enrollmentCodeVersion = 1
	// The first byte has the version in its low enrollmentVersionBits, and the secret tag in the others.
	enrollmentVersionBits = 4
	secretTagCount        = 1 << (8 - enrollmentVersionBits)
	// enrollmentBodySize is the size of the version, the expiry and the patient ID.
	enrollmentBodySize = 1 + 4 + len(protocol.ID{})
	// enrollmentMACSize allows a forgery once in 2^72 online attempts, and makes the text 48 characters long.
	enrollmentMACSize    = 9
	enrollmentGroupWidth = 6
)

// enrollmentCode is the right to create one key generation of one patient. The
// generation is in the MAC and not in the text, so the code is invalid once
// that generation exists, whoever created it.
type enrollmentCode struct {
	registrar     string
	expirySeconds uint32
	patient       protocol.PatientID
	mac           []byte
	// secretTag is the generation of the ledger's secret modulo secretTagCount, or 0 before cluster version 3.
	secretTag byte
	// closureCount is that of the patient's account at the code's issue. It is in the MAC, and not in the text.
	closureCount uint32
	// secretGeneration is at most that of the secret which verified the MAC.
	secretGeneration uint32
}

func (c enrollmentCode) encodeBody() []byte {
	return append(binary.BigEndian.AppendUint32([]byte{c.secretTag<<enrollmentVersionBits | enrollmentCodeVersion}, c.expirySeconds), c.patient[:]...)
}

func (c enrollmentCode) computeMAC(key [32]byte, keyGeneration uint32) []byte {
	if c.closureCount > 0 {
		key = sha256.Sum256(binary.BigEndian.AppendUint32(key[:], c.closureCount))
	}
	mac := hmac.New(sha256.New, key[:])
	mac.Write(append(binary.BigEndian.AppendUint32(c.encodeBody(), keyGeneration), c.registrar...))
	return mac.Sum(nil)[:enrollmentMACSize]
}

func (c enrollmentCode) isForGeneration(key [32]byte, keyGeneration uint32) bool {
	return hmac.Equal(c.mac, c.computeMAC(key, keyGeneration))
}

// namesEarlierSecret cannot check the MAC, because nodes discard earlier secrets.
func (c enrollmentCode) namesEarlierSecret(secretGeneration uint32) bool {
	return uint32(c.secretTag) < secretGeneration && uint32(c.secretTag) != secretGeneration%secretTagCount
}

func (c enrollmentCode) getExpiryMs() int64 { return int64(c.expirySeconds) * 1000 }

// formatText returns the registrar's name, a colon, and groups of Base32 digits.
func (c enrollmentCode) formatText() string {
	return c.registrar + ":" + protocol.FormatBase32(append(c.encodeBody(), c.mac...), enrollmentGroupWidth)
}

// parseEnrollmentCode does not check the MAC.
func parseEnrollmentCode(text string) (enrollmentCode, error) {
	registrar, data, err := protocol.SplitEnrollmentCode(text)
	if err != nil || data[0]%(1<<enrollmentVersionBits) != enrollmentCodeVersion {
		return enrollmentCode{}, cmp.Or(err, errors.New("code is malformed: its first digits name an unknown format version"))
	}
	return enrollmentCode{
		registrar: registrar, expirySeconds: binary.BigEndian.Uint32(data[1:]), patient: protocol.ID(data[5:]),
		mac: data[enrollmentBodySize:], secretTag: data[0] >> enrollmentVersionBits,
	}, nil
}
