package protocol

import (
	"crypto/sha256"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"lukechampine.com/blake3"
)

// UploadPath takes a POST of an Upload.
const UploadPath = "/v2/upload"

const (
	updateTag      = "fedfence/update/2"
	queryTagPrefix = "fedfence/query/"
	// blake3Flag shares a byte with the scale exponent. It is signed, so a hash of one kind never passes as the other.
	blake3Flag = 0x80
)

// Upload carries one update. It needs no Signature on a connection that Key has authenticated.
type Upload struct {
	Study           uint32
	Round           uint64
	ParentModelHash Hash
	TermsVersion    uint32
	Mandate         uint32
	Weight          uint32
	Key             PublicKey
	Ticket          MAC
	Signature       [SignatureSize]byte
	// Payload holds the quantized update: one little-endian int16 per parameter, or their compact encoding.
	Payload []byte
	// ScaleExponent divides the quantization step of Payload by that power of two.
	ScaleExponent uint8
	// QueryKind is that of the Task. It is signed, or else hashed into the place of the signature, and ParseUpload does
	// not set it. The upload of a device that has trained is therefore invalid in the round of a query.
	QueryKind string
	// UsesBLAKE3 replaces SHA-256 as the signed hash of Payload, which is faster for a large one. It requires EncodingBLAKE3.
	UsesBLAKE3 bool
	// ConnectionDevice is that of SessionCheckIn.
	ConnectionDevice ID
}

// IsSigned reports whether Signature is set. No valid signature starts with 32 zero bytes.
func (u *Upload) IsSigned() bool { return Hash(u.Signature[:]) != Hash{} }

// encodeAbsentSignature returns zeros, which for a query end with the SHA-256 of its kind.
func (u *Upload) encodeAbsentSignature() (field [SignatureSize]byte) {
	if u.QueryKind != "" {
		*(*Hash)(field[len(Hash{}):]) = sha256.Sum256([]byte(u.QueryKind))
	}
	return field
}

// MaxUploadHeaderSize bounds the bytes that precede the payload.
const MaxUploadHeaderSize = 256

func (u *Upload) appendSignedFields(out []byte) []byte {
	out = bigEndian.AppendUint32(out, u.Study)
	out = bigEndian.AppendUint64(out, u.Round)
	out = append(out, u.ParentModelHash[:]...)
	out = bigEndian.AppendUint32(out, u.TermsVersion)
	out = bigEndian.AppendUint32(out, u.Mandate)
	out = bigEndian.AppendUint32(out, u.Weight)
	if u.UsesBLAKE3 {
		return append(out, u.ScaleExponent|blake3Flag)
	}
	return append(out, u.ScaleExponent)
}

// SignedBytes returns the message that Signature signs. It hashes Payload.
func (u *Upload) SignedBytes(cluster ClusterID) []byte {
	return u.EncodeSignedMessage(cluster, u.HashPayload([][]byte{u.Payload}))
}

// IsAuthentic reports whether Key has signed the upload, or else has authenticated its connection. payloadParts replace Payload.
func (u *Upload) IsAuthentic(cluster ClusterID, payloadParts [][]byte, verify func(SignedMessage) bool) bool {
	if !u.IsSigned() {
		return u.ConnectionDevice == u.Key.Fingerprint() && u.Signature == u.encodeAbsentSignature()
	}
	return verify(SignedMessage{Key: u.Key, Message: u.EncodeSignedMessage(cluster, u.HashPayload(payloadParts)), Signature: u.Signature[:]})
}

// HashPayload returns the hash to sign for the concatenation of parts. It ignores Payload.
func (u *Upload) HashPayload(parts [][]byte) Hash {
	digest := sha256.New()
	if u.UsesBLAKE3 {
		digest = blake3.New(len(Hash{}), nil)
	}
	for _, part := range parts {
		digest.Write(part)
	}
	return Hash(digest.Sum(nil))
}

// EncodeSignedMessage is SignedBytes for a payload with the given result of HashPayload. It ignores Payload.
func (u *Upload) EncodeSignedMessage(cluster ClusterID, payloadHash Hash) []byte {
	tag := updateTag
	if u.QueryKind != "" {
		tag = queryTagPrefix + u.QueryKind
	}
	return append(u.appendSignedFields(startSigned(tag, cluster)), payloadHash[:]...)
}

// Append appends the request body.
func (u *Upload) Append(out []byte) []byte {
	out = appendPrefixed(u.appendSignedFields(out), u.Key)
	signature := u.Signature
	if signature == [SignatureSize]byte{} {
		signature = u.encodeAbsentSignature()
	}
	out = append(append(out, u.Ticket[:]...), signature[:]...)
	return append(out, u.Payload...)
}

// ParseUpload parses a request body of UploadPath. Key and Payload alias body.
func ParseUpload(body []byte) (u Upload, err error) {
	in := cryptobyte.String(body)
	if !in.ReadUint32(&u.Study) || !in.ReadUint64(&u.Round) || !in.CopyBytes(u.ParentModelHash[:]) ||
		!in.ReadUint32(&u.TermsVersion) || !in.ReadUint32(&u.Mandate) || !in.ReadUint32(&u.Weight) || !in.ReadUint8(&u.ScaleExponent) ||
		!readPrefixed(&in, &u.Key) || !in.CopyBytes(u.Ticket[:]) || !in.CopyBytes(u.Signature[:]) {
		return u, fmt.Errorf("upload of %d bytes is truncated in its header", len(body))
	}
	if u.Key.Algorithm() == 0 {
		return u, errKeyFormat
	}
	u.Payload, u.UsesBLAKE3, u.ScaleExponent = in, u.ScaleExponent&blake3Flag != 0, u.ScaleExponent&^blake3Flag
	return u, nil
}
