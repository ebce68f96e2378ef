package protocol

import (
	"encoding/hex"
	"fmt"
	"strings"
)

const (
	mandateRequestTag    = "fedfence/mandate-request/1"
	pairingFormatVersion = 1
	pairingSize          = 1 + 2*len(ID{})
)

// Pairing tells a device whose mandates it may act on. The patient carries its
// text form, the pairing code, from the portal to the device.
type Pairing struct {
	Patient PatientID
	// KeyFingerprint is the Fingerprint of the patient key.
	KeyFingerprint ID
}

// MarshalText implements encoding.TextMarshaler.
func (p Pairing) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%02x%s%s", pairingFormatVersion, p.Patient, p.KeyFingerprint), nil
}

// UnmarshalText implements encoding.TextUnmarshaler. It ignores case, white space and hyphens.
func (p *Pairing) UnmarshalText(text []byte) error {
	digits := strings.Join(strings.Fields(strings.ReplaceAll(string(text), "-", " ")), "")
	data, err := hex.DecodeString(digits)
	if err != nil || len(data) != pairingSize || data[0] != pairingFormatVersion {
		return fmt.Errorf("pairing code is malformed, expected %d hexadecimal digits that begin with %02x", 2*pairingSize, pairingFormatVersion)
	}
	p.Patient, p.KeyFingerprint = ID(data[1:]), ID(data[1+len(ID{}):])
	return nil
}

// EncodeMandateRequest returns the bytes that a device signs to list the
// patient's mandates that name it. deviceKey must have a known algorithm.
func EncodeMandateRequest(cluster ClusterID, patient PatientID, deviceKey PublicKey) []byte {
	return appendPrefixed(append(startSigned(mandateRequestTag, cluster), patient[:]...), deviceKey)
}
