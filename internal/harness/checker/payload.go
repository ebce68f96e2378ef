package checker

import (
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// consentPayload is the part of a signed grant or revocation that the invariants depend on.
type consentPayload struct {
	cluster       protocol.ClusterID
	patient       protocol.PatientID
	keyGeneration uint32
	study         uint32
	// studyName replaces study in revocation format 2.
	studyName string
	// The remaining fields are set for a grant.
	previousPosition uint64
	// termsHash is zero in grant format 1.
	termsHash  protocol.Hash
	scopeIndex uint32
	expiryMs   uint64
	// keyPosition and writeExpiryMs are 0 below grant format 3.
	keyPosition, writeExpiryMs uint64
}

// computeFingerprint shortens a write ID. Fingerprints are compared at one
// position or among few writes, so 64 bits make a collision negligible.
func computeFingerprint(id protocol.Hash) uint64 { return binary.BigEndian.Uint64(id[:]) }

func readString(in *cryptobyte.String, out *string) bool {
	var value cryptobyte.String
	ok := in.ReadUint8LengthPrefixed(&value)
	*out = string(value)
	return ok
}

// readHeader returns the domain tag, or "" for a truncated header.
func readHeader(in *cryptobyte.String, payload *consentPayload) (tag string) {
	const nonceSize = 16
	if readString(in, &tag) && in.CopyBytes(payload.cluster[:]) && in.Skip(nonceSize) && in.CopyBytes(payload.patient[:]) && in.ReadUint32(&payload.keyGeneration) {
		return tag
	}
	return ""
}

func parseRevocation(in cryptobyte.String) (payload consentPayload, ok bool) {
	switch readHeader(&in, &payload) {
	case "fedfence/revocation/1":
		ok = in.ReadUint32(&payload.study)
	case "fedfence/revocation/2":
		ok = readString(&in, &payload.studyName)
	}
	return payload, ok && in.Empty()
}

// scopeTable interns scopes by their encoding, so that mandates share them and refer to them by index.
type scopeTable struct {
	scopes  []*fedfencev1.Scope
	indexes map[string]uint32
	// lastEncoding is the scope that was read last.
	lastEncoding string
}

// parseGrant ignores the device keys.
func (t *scopeTable) parseGrant(in cryptobyte.String) (payload consentPayload, ok bool) {
	const clusterVersionSize = 4
	termsHash := payload.termsHash[:]
	switch readHeader(&in, &payload) {
	case "fedfence/grant/1":
		ok, termsHash = true, nil
	case "fedfence/grant/2":
		ok = true
	case "fedfence/grant/3":
		ok = in.ReadUint64(&payload.keyPosition) && in.Skip(clusterVersionSize) && in.ReadUint64(&payload.writeExpiryMs)
	}
	ok = ok && in.ReadUint32(&payload.study) && in.ReadUint64(&payload.previousPosition) && in.CopyBytes(termsHash)
	ok = ok && t.readScope(&in, &payload.scopeIndex) && in.ReadUint64(&payload.expiryMs)
	return payload, ok
}

func (t *scopeTable) readScope(in *cryptobyte.String, index *uint32) bool {
	// The encoding is self-delimiting, so a known encoding that is a prefix of the input is this scope.
	if last := t.lastEncoding; last != "" && len(*in) >= len(last) && string((*in)[:len(last)]) == last {
		*index = t.indexes[last]
		return in.Skip(len(last))
	}
	start, scope := *in, new(fedfencev1.Scope)
	var fieldCount uint8
	if !readString(in, &scope.Purpose) || !in.ReadUint8(&fieldCount) {
		return false
	}
	scope.Fields = make([]string, fieldCount)
	for i := range scope.Fields {
		if !readString(in, &scope.Fields[i]) {
			return false
		}
	}
	if !in.ReadUint64(&scope.Compensation) || !readString(in, &scope.Currency) {
		return false
	}
	t.lastEncoding = string(start[:len(start)-len(*in)])
	var isKnown bool
	if *index, isKnown = t.indexes[t.lastEncoding]; !isKnown {
		*index = uint32(len(t.scopes))
		t.indexes[t.lastEncoding], t.scopes = *index, append(t.scopes, scope)
	}
	return true
}

// isPermitted reports whether a mandate's scope allows what a round's terms ask for.
func isPermitted(granted, requested *fedfencev1.Scope) bool {
	return granted.GetPurpose() == requested.GetPurpose() &&
		granted.GetCurrency() == requested.GetCurrency() &&
		granted.GetCompensation() <= requested.GetCompensation() &&
		!slices.ContainsFunc(requested.GetFields(), func(field string) bool { return !slices.Contains(granted.GetFields(), field) })
}
