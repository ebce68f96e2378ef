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
	// The remaining fields are set for a grant.
	previousPosition uint64
	// termsHash is zero in grant format 1.
	termsHash  protocol.Hash
	scopeIndex uint32
	expiryMs   uint64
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

func readHeader(in *cryptobyte.String, expectedTag string, payload *consentPayload) bool {
	const nonceSize = 16
	var tag cryptobyte.String
	return in.ReadUint8LengthPrefixed(&tag) && string(tag) == expectedTag && in.CopyBytes(payload.cluster[:]) && in.Skip(nonceSize) &&
		in.CopyBytes(payload.patient[:]) && in.ReadUint32(&payload.keyGeneration) && in.ReadUint32(&payload.study)
}

func parseRevocation(in cryptobyte.String) (payload consentPayload, ok bool) {
	ok = readHeader(&in, "fedfence/revocation/1", &payload) && in.Empty()
	return payload, ok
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
	start := in
	if ok = readHeader(&in, "fedfence/grant/1", &payload) && in.ReadUint64(&payload.previousPosition); !ok {
		in = start
		ok = readHeader(&in, "fedfence/grant/2", &payload) && in.ReadUint64(&payload.previousPosition) && in.CopyBytes(payload.termsHash[:])
	}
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
