package protocol

import (
	"encoding/binary"

	"golang.org/x/crypto/cryptobyte"
)

var bigEndian = binary.BigEndian

// Domain tags. The last element is the format version.
const (
	termsTag            = "fedfence/terms/1"
	scopeGrantTag       = "fedfence/grant/1"
	grantTag            = "fedfence/grant/2"
	expiringGrantTag    = "fedfence/grant/3"
	namedRevocationTag  = "fedfence/revocation/2"
	deviceLinkTag       = "fedfence/device-link/1"
	deviceRemovalTag    = "fedfence/device-removal/1"
	revocationTag       = "fedfence/revocation/1"
	deviceRevocationTag = "fedfence/device-revocation/1"
	auditRequestTag     = "fedfence/audit-request/1"
)

// startSigned returns the bytes with which every signed message begins.
func startSigned(tag string, cluster ClusterID) []byte {
	return append(appendPrefixed(make([]byte, 0, 256), tag), cluster[:]...)
}

// appendPrefixed appends a length byte and value, which must have at most 255 bytes.
func appendPrefixed[T ~string | ~[]byte](out []byte, value T) []byte {
	return append(append(out, byte(len(value))), value...)
}

// readPrefixed reads a length byte and a value, which aliases the input.
func readPrefixed[T ~[]byte](in *cryptobyte.String, out *T) bool {
	var value cryptobyte.String
	ok := in.ReadUint8LengthPrefixed(&value)
	*out = T(value)
	return ok
}

func readString(in *cryptobyte.String, out *string) bool {
	var value []byte
	ok := readPrefixed(in, &value)
	*out = string(value)
	return ok
}

func readInt64(in *cryptobyte.String, out *int64) bool {
	var value uint64
	ok := in.ReadUint64(&value)
	*out = int64(value)
	return ok
}

// readLong reads a 32-bit length and a value, which aliases the input.
func readLong(in *cryptobyte.String, out *[]byte) bool {
	var size uint32
	return in.ReadUint32(&size) && in.ReadBytes(out, int(size))
}

func appendBool(out []byte, value bool) []byte {
	if value {
		return append(out, 1)
	}
	return append(out, 0)
}

func readBool(in *cryptobyte.String, out *bool) bool {
	var value uint8
	ok := in.ReadUint8(&value)
	*out = value == 1
	return ok && value <= 1
}
