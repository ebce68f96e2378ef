package protocol

import (
	"errors"
	"fmt"
	"math"

	"golang.org/x/crypto/cryptobyte"
)

// SessionPath takes a POST of a SessionCheckIn, which the body of an Upload may follow.
const SessionPath = "/v3/session"

const sessionTag = "fedfence/session/1"

const (
	// AlwaysOn is the StayMs of a device that keeps every appointment.
	AlwaysOn = math.MaxUint32
	// MaxSessionStudyCount bounds the studies of one SessionCheckIn.
	MaxSessionStudyCount = 200
	// SessionLengthSize is the size of the length with which a SessionCheckIn begins.
	SessionLengthSize = 2
)

// Encodings is a set of optional encodings of models and updates, one bit each. Unknown bits are ignored.
type Encodings uint8

const (
	// EncodingCompactUpdates is the compact payload of a private study, with 8 bits per value.
	EncodingCompactUpdates Encodings = 1 << iota
	// EncodingRoundedModels is a private study's model with I8 or F16 in place of F32, at any size,
	// and any study's model with narrow constants. See tensor.HasNarrowConstants.
	EncodingRoundedModels
	// EncodingBLAKE3 is Upload.UsesBLAKE3.
	EncodingBLAKE3

	// FollowsRedirect is no encoding. A check-in with it may get a refusal with Refusal.Aggregator.
	FollowsRedirect Encodings = 1 << 7

	// AllEncodings are those that this release supports.
	AllEncodings = EncodingCompactUpdates | EncodingRoundedModels | EncodingBLAKE3
)

// TermsPrefix is the start of the hash of a study's terms.
type TermsPrefix = [8]byte

// SessionCheckIn asks for a turn in each of a device's studies.
type SessionCheckIn struct {
	Key PublicKey
	// Proof is the signature of SignedBytes, or the token of an earlier reply to Key. It is empty on a connection that Key has authenticated.
	Proof []byte
	// ConnectionDevice is not encoded. A server sets it to the fingerprint of the key that has authenticated the connection, if any.
	ConnectionDevice ID
	// StayMs is the rest of the device's execution window, or AlwaysOn.
	StayMs uint32
	// Encodings are those that the device supports.
	Encodings Encodings
	// Studies is in strictly ascending order of study IDs.
	Studies []StudyCheckIn
}

// StudyCheckIn names a study in which the device can start a turn now.
type StudyCheckIn struct {
	Study, Mandate uint32
	// IsDue is set if the time of the study's appointment has come, or if the device has none.
	IsDue bool
	// WorkMs is the time from the assignment to the upload in the device's latest turn, or 0 if it is unknown.
	WorkMs uint32
	// Terms names terms that the device holds, so that an Assignment can omit them.
	Terms TermsPrefix
	// AppointmentProof is the Proof of the device's latest Appointment for the study, if any.
	AppointmentProof []byte
}

// SignedBytes returns the message that proves possession of Key.
func (c *SessionCheckIn) SignedBytes(cluster ClusterID) []byte {
	return appendPrefixed(startSigned(sessionTag, cluster), c.Key)
}

// Append appends the encoding. Studies must have at most MaxSessionStudyCount elements.
func (c *SessionCheckIn) Append(out []byte) []byte {
	start := len(out)
	out = appendPrefixed(appendPrefixed(bigEndian.AppendUint16(out, 0), c.Key), c.Proof)
	out = append(bigEndian.AppendUint32(out, c.StayMs), byte(c.Encodings), byte(len(c.Studies)))
	for _, s := range c.Studies {
		out = appendBool(bigEndian.AppendUint32(bigEndian.AppendUint32(out, s.Study), s.Mandate), s.IsDue)
		out = appendPrefixed(append(bigEndian.AppendUint32(out, s.WorkMs), s.Terms[:]...), s.AppointmentProof)
	}
	bigEndian.PutUint16(out[start:], uint16(len(out)-start-SessionLengthSize))
	return out
}

// GetSessionCheckInSize returns the size of the SessionCheckIn that begins with the SessionLengthSize bytes of prefix.
func GetSessionCheckInSize(prefix []byte) int {
	return SessionLengthSize + int(bigEndian.Uint16(prefix))
}

// ParseSessionCheckIn parses a request body of SessionPath. upload is the rest of body, and may be empty. Both alias body.
func ParseSessionCheckIn(body []byte) (c SessionCheckIn, upload []byte, err error) {
	var in cryptobyte.String
	var studyCount uint8
	rest := cryptobyte.String(body)
	ok := rest.ReadUint16LengthPrefixed(&in) && readPrefixed(&in, &c.Key) && readPrefixed(&in, &c.Proof) &&
		in.ReadUint32(&c.StayMs) && in.ReadUint8((*uint8)(&c.Encodings)) && in.ReadUint8(&studyCount)
	if studyCount > MaxSessionStudyCount {
		return c, nil, fmt.Errorf("check-in names %d studies, above the limit of %d", studyCount, MaxSessionStudyCount)
	}
	c.Studies = make([]StudyCheckIn, studyCount)
	for i := range c.Studies {
		s := &c.Studies[i]
		ok = ok && in.ReadUint32(&s.Study) && in.ReadUint32(&s.Mandate) && readBool(&in, &s.IsDue) &&
			in.ReadUint32(&s.WorkMs) && in.CopyBytes(s.Terms[:]) && readPrefixed(&in, &s.AppointmentProof)
		if ok && i > 0 && s.Study <= c.Studies[i-1].Study {
			return c, nil, fmt.Errorf("check-in names study %d after study %d, expected ascending IDs", s.Study, c.Studies[i-1].Study)
		}
	}
	if !ok || !in.Empty() {
		return c, nil, errors.New("check-in is truncated, has trailing bytes, or has a flag other than 0 and 1")
	}
	return c, rest, validateKeyProof(c.Key, c.Proof)
}

func validateKeyProof(key PublicKey, proof []byte) error {
	switch {
	case key.Algorithm() == 0:
		return errKeyFormat
	case len(proof) != 0 && len(proof) != MACSize && len(proof) != SignatureSize:
		return fmt.Errorf("check-in proof has %d bytes, expected none, a token of %d or a signature of %d", len(proof), MACSize, SignatureSize)
	}
	return nil
}
