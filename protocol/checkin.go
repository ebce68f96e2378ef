package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"golang.org/x/crypto/cryptobyte"
)

// Paths of a check-in in each version of the device API. They take POST requests.
const (
	CheckInPath   = "/v1/check-in"
	CheckInPathV2 = "/v2/check-in"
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

	// V2 selects the body of CheckInPathV2, which adds the remaining fields.
	V2 bool
	// TermsHash names terms that the device holds, so that the Assignment can omit them.
	TermsHash Hash
	// AppointmentProof is the Proof of the device's latest Appointment for the study, if any.
	AppointmentProof []byte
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
	out = appendPrefixed(c.appendIdentity(out), c.Proof)
	if c.V2 {
		out = appendPrefixed(append(out, c.TermsHash[:]...), c.AppointmentProof)
	}
	return out
}

// ParseCheckIn parses a request body of CheckInPath. The result aliases body.
func ParseCheckIn(body []byte) (CheckIn, error) { return parseCheckIn(body, false) }

// ParseCheckInV2 parses a request body of CheckInPathV2. The result aliases body.
func ParseCheckInV2(body []byte) (CheckIn, error) { return parseCheckIn(body, true) }

func parseCheckIn(body []byte, v2 bool) (CheckIn, error) {
	c := CheckIn{V2: v2}
	in := cryptobyte.String(body)
	switch {
	case !in.ReadUint32(&c.Study) || !in.ReadUint32(&c.Mandate) || !readPrefixed(&in, &c.Key) || !readPrefixed(&in, &c.Proof),
		v2 && (!in.CopyBytes(c.TermsHash[:]) || !readPrefixed(&in, &c.AppointmentProof)):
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
	// Appointment and Terms exist only in version 2.
	Appointment Appointment
	// Terms is the encoding of the round's terms, or empty if the check-in named their hash.
	Terms []byte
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
	// The fields from TermsHash to QueryDefinition exist only in version 2.
	TermsHash Hash
	// Charge is the privacy cost of a contribution, which determines the noise. It is 0 in a study without privacy.
	Charge uint64
	// MaxScaleExponent bounds the ScaleExponent of an Upload.
	MaxScaleExponent uint8
	// HasClippingIndicator adds a value to the payload, after those of the parameters.
	HasClippingIndicator bool
	// LearningRate, if positive, replaces that of the model or the training code.
	LearningRate float64
	// QueryKind is empty in a training round. Otherwise the device answers QueryDefinition with
	// ParameterCount values, or uploads nothing if it does not know the kind.
	QueryKind       string
	QueryDefinition []byte
	// Model is a safetensors file. In version 2 it lacks the optimizer's state, and so may not match ParentModelHash.
	Model []byte
}

// CountClippedValues returns the number of values in a payload to which the norm bound applies.
func (t *Task) CountClippedValues() int {
	if t.HasClippingIndicator {
		return int(t.ParameterCount) + 1
	}
	return int(t.ParameterCount)
}

// AppendPrefix appends the part of the response body that precedes the Task.
func (a *Assignment) AppendPrefix(out []byte) []byte {
	out = append(append(out, a.Ticket[:]...), a.Token[:]...)
	return bigEndian.AppendUint64(out, uint64(a.TimeMs))
}

// AppendPrefixV2 is AppendPrefix for version 2.
func (a *Assignment) AppendPrefixV2(out []byte) []byte {
	out = a.Appointment.Append(a.AppendPrefix(out))
	return append(bigEndian.AppendUint32(out, uint32(len(a.Terms))), a.Terms...)
}

// AppendV2 is Append for version 2. It hashes Model.
func (t *Task) AppendV2(out []byte) []byte {
	out = append(bigEndian.AppendUint64(append(out, t.TermsHash[:]...), t.Charge), t.MaxScaleExponent)
	out = bigEndian.AppendUint64(append(out, byte(t.CountClippedValues()-int(t.ParameterCount))), math.Float64bits(t.LearningRate))
	out = append(bigEndian.AppendUint32(appendPrefixed(out, t.QueryKind), uint32(len(t.QueryDefinition))), t.QueryDefinition...)
	modelHash := sha256.Sum256(t.Model)
	return t.Append(append(out, modelHash[:]...))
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
func ParseAssignment(body []byte) (*Assignment, error) { return parseAssignment(body, false) }

// ParseAssignmentV2 parses a response body of version 2. Model and Terms alias body.
func ParseAssignmentV2(body []byte) (*Assignment, error) { return parseAssignment(body, true) }

func (a *Assignment) readV2Fields(in *cryptobyte.String, modelHash *Hash) bool {
	var termsSize uint32
	return readAppointment(in, &a.Appointment) && in.ReadUint32(&termsSize) && in.ReadBytes(&a.Terms, int(termsSize)) &&
		in.CopyBytes(a.TermsHash[:]) && in.ReadUint64(&a.Charge) && in.ReadUint8(&a.MaxScaleExponent) &&
		a.readComputation(in) && in.CopyBytes(modelHash[:])
}

// readComputation reads the fields from HasClippingIndicator to QueryDefinition.
func (t *Task) readComputation(in *cryptobyte.String) bool {
	var indicatorCount uint8
	var kind []byte
	var rateBits uint64
	var definitionSize uint32
	ok := in.ReadUint8(&indicatorCount) && in.ReadUint64(&rateBits) && readPrefixed(in, &kind) && in.ReadUint32(&definitionSize) &&
		(definitionSize == 0 || in.ReadBytes(&t.QueryDefinition, int(definitionSize)))
	t.HasClippingIndicator, t.LearningRate, t.QueryKind = indicatorCount == 1, math.Float64frombits(rateBits), string(kind)
	return ok && indicatorCount <= 1
}

func parseAssignment(body []byte, v2 bool) (*Assignment, error) {
	a := new(Assignment)
	in := cryptobyte.String(body)
	var clipNormBits uint64
	var modelHash Hash
	if !in.CopyBytes(a.Ticket[:]) || !in.CopyBytes(a.Token[:]) || !readInt64(&in, &a.TimeMs) || (v2 && !a.readV2Fields(&in, &modelHash)) ||
		!in.ReadUint64(&a.Round) || !readInt64(&in, &a.CloseTimeMs) || !in.ReadUint32(&a.TermsVersion) ||
		!readScope(&in, &a.Scope) || !in.ReadUint64(&a.ParentVersion) || !in.CopyBytes(a.ParentModelHash[:]) ||
		!in.ReadUint32(&a.ParameterCount) || !in.ReadUint64(&clipNormBits) || !in.ReadUint32(&a.MaxWeight) {
		return nil, fmt.Errorf("assignment of %d bytes is truncated", len(body))
	}
	a.ClipNorm, a.Model = math.Float64frombits(clipNormBits), in
	if !v2 {
		modelHash = a.ParentModelHash
	}
	if sha256.Sum256(a.Model) != modelHash {
		return nil, errors.New("model in the assignment does not match its hash")
	}
	return a, a.Scope.Validate()
}
