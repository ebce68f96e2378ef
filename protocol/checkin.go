package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"golang.org/x/crypto/cryptobyte"
)

// CheckInPath takes a POST of a CheckIn.
const CheckInPath = "/v2/check-in"

// MACSize is the size of a token or a ticket.
const MACSize = 16

// MAC is an authenticator that only aggregators can compute.
type MAC = [MACSize]byte

// CheckIn is a SessionCheckIn of an always-on device with one study, which is due.
type CheckIn struct {
	Study   uint32
	Mandate uint32
	Key     PublicKey
	// Proof is the signature of SignedBytes, or the token of an earlier Assignment to Key.
	Proof []byte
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
	return appendPrefixed(append(out, c.TermsHash[:]...), c.AppointmentProof)
}

// ParseCheckIn parses a request body of CheckInPath. The result aliases body.
func ParseCheckIn(body []byte) (c CheckIn, err error) {
	in := cryptobyte.String(body)
	switch {
	case !in.ReadUint32(&c.Study) || !in.ReadUint32(&c.Mandate) || !readPrefixed(&in, &c.Key) || !readPrefixed(&in, &c.Proof),
		!in.CopyBytes(c.TermsHash[:]) || !readPrefixed(&in, &c.AppointmentProof):
		return c, fmt.Errorf("check-in of %d bytes is truncated", len(body))
	case !in.Empty():
		return c, fmt.Errorf("check-in has %d trailing bytes", len(in))
	}
	return c, validateKeyProof(c.Key, c.Proof)
}

// Assignment is the reply to the check-in of a selected device.
type Assignment struct {
	// Ticket proves the selection to any aggregator, also after its restart.
	Ticket MAC
	// Token replaces the signature in this key's later check-ins, for every study.
	Token MAC
	// TimeMs is ledger time at the reply. Devices measure from it, not from their own clock.
	TimeMs      int64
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
	TermsHash       Hash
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
	// Model is a safetensors file. It lacks the optimizer's state, and so may not match ParentModelHash.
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
	out = a.Appointment.Append(bigEndian.AppendUint64(out, uint64(a.TimeMs)))
	return append(bigEndian.AppendUint32(out, uint32(len(a.Terms))), a.Terms...)
}

// Append appends the rest of the response body. It hashes Model.
func (t *Task) Append(out []byte) []byte {
	out = append(bigEndian.AppendUint64(append(out, t.TermsHash[:]...), t.Charge), t.MaxScaleExponent)
	out = bigEndian.AppendUint64(append(out, byte(t.CountClippedValues()-int(t.ParameterCount))), math.Float64bits(t.LearningRate))
	out = append(bigEndian.AppendUint32(appendPrefixed(out, t.QueryKind), uint32(len(t.QueryDefinition))), t.QueryDefinition...)
	modelHash := sha256.Sum256(t.Model)
	out = bigEndian.AppendUint64(append(out, modelHash[:]...), t.Round)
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
// hash. Model and Terms alias body.
func ParseAssignment(body []byte) (*Assignment, error) {
	a, in := new(Assignment), cryptobyte.String(body)
	if !in.CopyBytes(a.Ticket[:]) || !in.CopyBytes(a.Token[:]) || !readInt64(&in, &a.TimeMs) ||
		!readAppointment(&in, &a.Appointment) || !readLong(&in, &a.Terms) {
		return nil, fmt.Errorf("assignment of %d bytes is truncated", len(body))
	}
	return a, a.parseTask(in)
}

func (t *Task) parseTask(encoded []byte) error {
	in := cryptobyte.String(encoded)
	var clipNormBits uint64
	var modelHash Hash
	if !in.CopyBytes(t.TermsHash[:]) || !in.ReadUint64(&t.Charge) || !in.ReadUint8(&t.MaxScaleExponent) || !t.readComputation(&in) || !in.CopyBytes(modelHash[:]) ||
		!in.ReadUint64(&t.Round) || !readInt64(&in, &t.CloseTimeMs) || !in.ReadUint32(&t.TermsVersion) ||
		!readScope(&in, &t.Scope) || !in.ReadUint64(&t.ParentVersion) || !in.CopyBytes(t.ParentModelHash[:]) ||
		!in.ReadUint32(&t.ParameterCount) || !in.ReadUint64(&clipNormBits) || !in.ReadUint32(&t.MaxWeight) {
		return fmt.Errorf("assignment is truncated in its task of %d bytes", len(encoded))
	}
	t.ClipNorm, t.Model = math.Float64frombits(clipNormBits), in
	if sha256.Sum256(t.Model) != modelHash {
		return errors.New("model in the assignment does not match its hash")
	}
	return t.Scope.Validate()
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
