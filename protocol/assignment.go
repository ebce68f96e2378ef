package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"golang.org/x/crypto/cryptobyte"
)

// MACSize is the size of a token or a ticket.
const MACSize = 16

// MAC is an authenticator that only aggregators can compute.
type MAC = [MACSize]byte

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

// Append appends the encoding of t. It hashes Model.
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

// parseTask checks the model against its hash. Model aliases encoded.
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
