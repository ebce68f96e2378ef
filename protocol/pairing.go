package protocol

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	mandateRequestTag = "fedfence/mandate-request/1"
	// Format 1 has no checksum. Device files store it.
	storedPairingVersion = 1
	pairingCodeVersion   = 2
	pairingSize          = 1 + 2*len(ID{})
)

// Pairing tells a device whose mandates it may act on. The patient carries its
// text form, the pairing code, from the portal to the device.
type Pairing struct {
	Patient PatientID
	// KeyFingerprint is the Fingerprint of the patient key.
	KeyFingerprint ID
}

func (p Pairing) encodeBody(version byte) []byte {
	return slices.Concat([]byte{version}, p.Patient[:], p.KeyFingerprint[:])
}

// FormatCode returns the pairing code for a person to copy, which has a checksum.
func (p Pairing) FormatCode() string {
	return hex.EncodeToString(appendChecksum(p.encodeBody(pairingCodeVersion)))
}

// MarshalText implements encoding.TextMarshaler with format 1, which every release reads.
func (p Pairing) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, p.encodeBody(storedPairingVersion)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler for both formats. It ignores case, white space and hyphens.
func (p *Pairing) UnmarshalText(text []byte) error {
	digits := strings.Join(strings.Fields(strings.ReplaceAll(string(text), "-", " ")), "")
	data, err := hex.DecodeString(digits)
	isStored := len(data) == pairingSize && data[0] == storedPairingVersion
	isCode := len(data) == pairingSize+checksumSize && data[0] == pairingCodeVersion
	if err != nil || !isStored && !isCode {
		return fmt.Errorf("pairing code is malformed, expected %d hexadecimal digits that begin with %02x",
			2*(pairingSize+checksumSize), pairingCodeVersion)
	}
	if isCode && !hasChecksum(data) {
		return errors.New("pairing code is mistyped: its checksum does not match")
	}
	p.Patient, p.KeyFingerprint = ID(data[1:]), ID(data[1+len(ID{}):])
	return nil
}

// FormatDeviceKey returns the text that a patient enters in the portal: the key and its checksum in hexadecimal.
func FormatDeviceKey(key PublicKey) string { return hex.EncodeToString(appendChecksum(key)) }

// ParseDeviceKey reverses FormatDeviceKey. It ignores case and white space.
func ParseDeviceKey(text string) (PublicKey, error) {
	data, err := hex.DecodeString(strings.Join(strings.Fields(text), ""))
	key := PublicKey(data[:max(0, len(data)-checksumSize)])
	if err != nil || key.Algorithm() == 0 || !hasChecksum(data) {
		return nil, errors.New("device key is malformed or mistyped, expected the hexadecimal digits of a public key and its checksum")
	}
	return key, nil
}

// EncodeMandateRequest returns the bytes that a device signs to list the
// patient's mandates that name it. deviceKey must have a known algorithm.
func EncodeMandateRequest(cluster ClusterID, patient PatientID, deviceKey PublicKey) []byte {
	return appendPrefixed(append(startSigned(mandateRequestTag, cluster), patient[:]...), deviceKey)
}
