package protocol

import (
	"crypto/sha256"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// Paths of an upload in each version of the device API. They take POST requests.
const (
	UploadPath   = "/v1/upload"
	UploadPathV2 = "/v2/upload"
)

const (
	updateTag      = "fedfence/update/1"
	updateTagV2    = "fedfence/update/2"
	queryTagPrefix = "fedfence/query/"
)

// Upload carries one signed update.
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

	// V2 selects the body of UploadPathV2 and its signed message, which add ScaleExponent.
	V2 bool
	// ScaleExponent divides the quantization step of Payload by that power of two.
	ScaleExponent uint8
	// QueryKind is that of the Task. It is signed, and absent from the body: the signature
	// of a device that has trained is therefore invalid in the round of a query.
	QueryKind string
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
	if u.V2 {
		out = append(out, u.ScaleExponent)
	}
	return out
}

// SignedBytes returns the message that Signature signs. It hashes Payload.
func (u *Upload) SignedBytes(cluster ClusterID) []byte {
	return u.EncodeSignedMessage(cluster, sha256.Sum256(u.Payload))
}

// EncodeSignedMessage is SignedBytes for a payload with the given SHA-256. It ignores Payload.
func (u *Upload) EncodeSignedMessage(cluster ClusterID, payloadHash Hash) []byte {
	tag := updateTag
	if u.QueryKind != "" {
		tag = queryTagPrefix + u.QueryKind
	} else if u.V2 {
		tag = updateTagV2
	}
	return append(u.appendSignedFields(startSigned(tag, cluster)), payloadHash[:]...)
}

// Append appends the request body.
func (u *Upload) Append(out []byte) []byte {
	out = appendPrefixed(u.appendSignedFields(out), u.Key)
	out = append(append(out, u.Ticket[:]...), u.Signature[:]...)
	return append(out, u.Payload...)
}

// ParseUpload parses a request body of UploadPath. Key and Payload alias body.
func ParseUpload(body []byte) (Upload, error) { return parseUpload(body, false) }

// ParseUploadV2 is ParseUpload for UploadPathV2.
func ParseUploadV2(body []byte) (Upload, error) { return parseUpload(body, true) }

func parseUpload(body []byte, v2 bool) (Upload, error) {
	u := Upload{V2: v2}
	in := cryptobyte.String(body)
	if !in.ReadUint32(&u.Study) || !in.ReadUint64(&u.Round) || !in.CopyBytes(u.ParentModelHash[:]) ||
		!in.ReadUint32(&u.TermsVersion) || !in.ReadUint32(&u.Mandate) || !in.ReadUint32(&u.Weight) || (v2 && !in.ReadUint8(&u.ScaleExponent)) ||
		!readPrefixed(&in, &u.Key) || !in.CopyBytes(u.Ticket[:]) || !in.CopyBytes(u.Signature[:]) {
		return u, fmt.Errorf("upload of %d bytes is truncated in its header", len(body))
	}
	if u.Key.Algorithm() == 0 {
		return u, errKeyFormat
	}
	u.Payload = in
	return u, nil
}
