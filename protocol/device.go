package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"golang.org/x/crypto/cryptobyte"
)

// Paths of the device API. Both take POST requests.
const (
	CheckInPath = "/v1/check-in"
	UploadPath  = "/v1/upload"
)

// MACSize is the size of a token or a ticket.
const MACSize = 16

// MAC is an authenticator that only aggregators can compute.
type MAC = [MACSize]byte

// CheckIn asks for a place in the cohort of a study's open round.
type CheckIn struct {
	Study   uint32
	Mandate uint32
	Key     PublicKey
	// Proof is the signature of SignedBytes, or the token of an earlier Assignment to Key.
	Proof []byte
}

// SignedBytes returns the message that proves possession of Key.
func (c *CheckIn) SignedBytes(cluster ClusterID) []byte {
	return c.appendIdentity(startSigned(checkInTag, cluster))
}

func (c *CheckIn) appendIdentity(out []byte) []byte {
	out = bigEndian.AppendUint32(out, c.Study)
	out = bigEndian.AppendUint32(out, c.Mandate)
	return appendPrefixed(out, c.Key)
}

// Append appends the request body.
func (c *CheckIn) Append(out []byte) []byte {
	return appendPrefixed(c.appendIdentity(out), c.Proof)
}

// ParseCheckIn parses a request body. The result aliases body.
func ParseCheckIn(body []byte) (CheckIn, error) {
	var c CheckIn
	in := cryptobyte.String(body)
	switch {
	case !in.ReadUint32(&c.Study) || !in.ReadUint32(&c.Mandate) || !readPrefixed(&in, &c.Key) || !readPrefixed(&in, &c.Proof):
		return c, fmt.Errorf("check-in of %d bytes is truncated", len(body))
	case !in.Empty():
		return c, fmt.Errorf("check-in has %d trailing bytes", len(in))
	case c.Key.Algorithm() == 0:
		return c, errKeyFormat
	case len(c.Proof) != MACSize && len(c.Proof) != SignatureSize:
		return c, fmt.Errorf("check-in proof has %d bytes, expected a token of %d or a signature of %d", len(c.Proof), MACSize, SignatureSize)
	}
	return c, nil
}

// Assignment is the reply to the check-in of a selected device.
type Assignment struct {
	// Ticket proves the selection to any aggregator, also after its restart.
	Ticket MAC
	// Token replaces the signature in this key's later check-ins, for every study.
	Token MAC
	// TimeMs is ledger time at the reply. Devices measure from it, not from their own clock.
	TimeMs int64
	Task
}

// Task is the part of an Assignment that is the same for a whole cohort.
type Task struct {
	Round uint64
	// CloseTimeMs is the upload deadline in ledger time.
	CloseTimeMs     int64
	TermsVersion    uint32
	Scope           Scope
	ParentVersion   uint64
	ParentModelHash Hash
	ParameterCount  uint32
	ClipNorm        float64
	MaxWeight       uint32
	// Model is a safetensors file.
	Model []byte
}

// AppendPrefix appends the part of the response body that precedes the Task.
func (a *Assignment) AppendPrefix(out []byte) []byte {
	out = append(append(out, a.Ticket[:]...), a.Token[:]...)
	return bigEndian.AppendUint64(out, uint64(a.TimeMs))
}

// Append appends the rest of the response body.
func (t *Task) Append(out []byte) []byte {
	out = bigEndian.AppendUint64(out, t.Round)
	out = bigEndian.AppendUint64(out, uint64(t.CloseTimeMs))
	out = bigEndian.AppendUint32(out, t.TermsVersion)
	out = t.Scope.Append(out)
	out = bigEndian.AppendUint64(out, t.ParentVersion)
	out = append(out, t.ParentModelHash[:]...)
	out = bigEndian.AppendUint32(out, t.ParameterCount)
	out = bigEndian.AppendUint64(out, math.Float64bits(t.ClipNorm))
	out = bigEndian.AppendUint32(out, t.MaxWeight)
	return append(out, t.Model...)
}

// ParseAssignment parses a response body and checks the model against its
// hash. Model aliases body.
func ParseAssignment(body []byte) (*Assignment, error) {
	a := new(Assignment)
	in := cryptobyte.String(body)
	var clipNormBits uint64
	if !in.CopyBytes(a.Ticket[:]) || !in.CopyBytes(a.Token[:]) || !readInt64(&in, &a.TimeMs) ||
		!in.ReadUint64(&a.Round) || !readInt64(&in, &a.CloseTimeMs) || !in.ReadUint32(&a.TermsVersion) ||
		!readScope(&in, &a.Scope) || !in.ReadUint64(&a.ParentVersion) || !in.CopyBytes(a.ParentModelHash[:]) ||
		!in.ReadUint32(&a.ParameterCount) || !in.ReadUint64(&clipNormBits) || !in.ReadUint32(&a.MaxWeight) {
		return nil, fmt.Errorf("assignment of %d bytes is truncated", len(body))
	}
	a.ClipNorm, a.Model = math.Float64frombits(clipNormBits), in
	if sha256.Sum256(a.Model) != a.ParentModelHash {
		return nil, errors.New("model in the assignment does not match its hash")
	}
	return a, a.Scope.Validate()
}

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
	// Payload holds the quantized update: one little-endian int16 per parameter.
	Payload []byte
}

// MaxUploadHeaderSize bounds the bytes that precede the payload.
const MaxUploadHeaderSize = 256

func (u *Upload) appendSignedFields(out []byte) []byte {
	out = bigEndian.AppendUint32(out, u.Study)
	out = bigEndian.AppendUint64(out, u.Round)
	out = append(out, u.ParentModelHash[:]...)
	out = bigEndian.AppendUint32(out, u.TermsVersion)
	out = bigEndian.AppendUint32(out, u.Mandate)
	return bigEndian.AppendUint32(out, u.Weight)
}

// SignedBytes returns the message that Signature signs. It hashes Payload.
func (u *Upload) SignedBytes(cluster ClusterID) []byte {
	payloadHash := sha256.Sum256(u.Payload)
	return append(u.appendSignedFields(startSigned(updateTag, cluster)), payloadHash[:]...)
}

// Append appends the request body.
func (u *Upload) Append(out []byte) []byte {
	out = appendPrefixed(u.appendSignedFields(out), u.Key)
	out = append(append(out, u.Ticket[:]...), u.Signature[:]...)
	return append(out, u.Payload...)
}

// ParseUpload parses a request body. Key and Payload alias body.
func ParseUpload(body []byte) (Upload, error) {
	var u Upload
	in := cryptobyte.String(body)
	if !in.ReadUint32(&u.Study) || !in.ReadUint64(&u.Round) || !in.CopyBytes(u.ParentModelHash[:]) ||
		!in.ReadUint32(&u.TermsVersion) || !in.ReadUint32(&u.Mandate) || !in.ReadUint32(&u.Weight) ||
		!readPrefixed(&in, &u.Key) || !in.CopyBytes(u.Ticket[:]) || !in.CopyBytes(u.Signature[:]) {
		return u, fmt.Errorf("upload of %d bytes is truncated in its header", len(body))
	}
	if u.Key.Algorithm() == 0 {
		return u, errKeyFormat
	}
	u.Payload = in
	return u, nil
}
