package protocol

import (
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// ValidityClusterVersion is the first cluster version that applies a write with a Validity, a NamedRevocation or a DeviceRemoval.
const ValidityClusterVersion = 4

// Validity bounds the ledger states in which a write can apply, so that no rejection must be stored beyond ExpiryMs.
type Validity struct {
	// KeyPosition is that of the enrollment, rotation or authorization of the signing key.
	KeyPosition uint64
	// ClusterVersion is the one that the signer read. Its rules judge the write.
	ClusterVersion uint32
	// ExpiryMs is the ledger time, in Unix milliseconds, from which the write no longer applies.
	ExpiryMs int64
}

// IsSet is false for a payload whose format has no Validity.
func (v Validity) IsSet() bool { return v != Validity{} }

// GetValidity returns the zero value for a payload without a Validity.
func GetValidity(payload Payload) Validity {
	switch payload := payload.(type) {
	case *Grant:
		return payload.Validity
	case *KeyAuthorization:
		return payload.Validity
	case *DeviceLink:
		return payload.Validity
	}
	return Validity{}
}

func (v Validity) validateFields() error {
	if v.KeyPosition == 0 || v.ClusterVersion < ValidityClusterVersion || v.ExpiryMs <= 0 {
		return fmt.Errorf("write has key position %d, cluster version %d and write expiry %d, expected a positive position, at least version %d and a positive time",
			v.KeyPosition, v.ClusterVersion, v.ExpiryMs, ValidityClusterVersion)
	}
	return nil
}

func (v Validity) startPayload(header Header, tag string) ([]byte, error) {
	out := bigEndian.AppendUint32(bigEndian.AppendUint64(header.startPayload(tag), v.KeyPosition), v.ClusterVersion)
	return bigEndian.AppendUint64(out, uint64(v.ExpiryMs)), v.validateFields()
}

// readValidity returns the zero value if the format of tag has no Validity.
func readValidity(in *cryptobyte.String, tag string) (v Validity, err error) {
	if tag != expiringGrantTag && tag != expiringAuthorizationTag && tag != deviceLinkTag {
		return v, nil
	}
	if !in.ReadUint64(&v.KeyPosition) || !in.ReadUint32(&v.ClusterVersion) || !readInt64(in, &v.ExpiryMs) {
		return v, fmt.Errorf("%s payload is truncated in its validity", tag)
	}
	return v, v.validateFields()
}

// GetRequiredClusterVersion returns the first cluster version that accepts the domain tag of payload.
func GetRequiredClusterVersion(payload []byte) uint32 {
	var tag []byte
	readPrefixed((*cryptobyte.String)(&payload), &tag)
	switch string(tag) {
	case expiringGrantTag, expiringAuthorizationTag, deviceLinkTag, deviceRemovalTag, namedRevocationTag:
		return ValidityClusterVersion
	case grantTag:
		return 2
	}
	return 1
}
